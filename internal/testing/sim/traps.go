package sim

import (
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/storage/simfs"
)

// Traps set up the coincidences that the protocol's rules are there for, and that chance alone seldom brings about.
var trapFaults = []fault{
	cutOneLink, stallCallers, hinderMessages, hinderMessages, hinderMessages, starveLog, outliveAcknowledger,
	outliveAcknowledger, supplant, supplant, rollBackInOutage,
	dieBeforeSync, needLaggard,
}

// A hindrance delays or loses one kind of message.
type hindrance struct {
	from, to *machine // nil for all
	kind     byte
	delay    time.Duration // zero loses it
}

// hinder takes the hindered items out of a frame.
func (n *network) hinder(from *machine, to cluster.NodeID, frame []byte) (rest []byte) {
	if len(n.hindered)+len(n.muted) == 0 {
		return frame
	}
	head, items := splitFrame(frame)
	rest = head
	for item := range items {
		switch delay, hindered := n.hindranceOf(from, to, item.kind); {
		case item.kind == beatMessage && slices.Contains(n.muted, item.shard):
		case !hindered:
			rest = append(rest, item.encoded...)
		case delay > 0:
			n.deliver(from, to, slices.Concat(head, item.encoded), delay)
		}
	}
	return rest
}

func (n *network) hindranceOf(from *machine, to cluster.NodeID, kind byte) (delay time.Duration, hindered bool) {
	for _, h := range n.hindered {
		if h.kind == kind && (h.from == nil || h.from == from) && (h.to == nil || h.to.id == to) {
			return h.delay, true
		}
	}
	return 0, false
}

// keepUnlogged leaves an event with the replicas that its coordinator reached, so that it isn't logged unless one of them leads.
func (n *network) keepUnlogged() (undo func()) {
	pushes, fetches := n.hinderKind(hindrance{kind: pushMessage}), n.hinderKind(hindrance{kind: fetchMessage})
	return func() { pushes(); fetches() }
}

// keepUnloggedOr loses the messages of a kind instead, by some chance.
func (n *network) keepUnloggedOr(kind byte, chance float64) (undo func()) {
	if n.w.chance(chance) {
		return n.hinderKind(hindrance{kind: kind})
	}
	return n.keepUnlogged()
}

func (n *network) hinderKind(h hindrance) (undo func()) {
	n.w.note("messages of kind %d are held for %v, or lost if that is 0", h.kind, h.delay)
	n.hindered = append(n.hindered, h)
	return func() {
		n.hindered = slices.DeleteFunc(n.hindered, func(other hindrance) bool { return other == h })
	}
}

func hinderMessages(m *machine) func() {
	w := m.w
	kind := pick(w, raftMessage, raftMessage, beatMessage, pushMessage, proposalMessage, proposalMessage,
		offerMessage, ballotMessage, grantMessage, noticeMessage, noticeMessage, queryMessage, fetchMessage, fetchedMessage)
	if w.Doors && w.chance(0.2) {
		kind = pick(w, doorRequest, doorReply)
	}
	return w.network.hinderKind(hindrance{
		pick(w, m, nil), pick(w, nil, nil, pick(w, w.machines...)), kind, pick(w, 0, w.upTo(4*time.Second)),
	})
}

// starveLog keeps the events that a leader lacks pending on its followers, while a node loses its disk, perhaps twice.
func starveLog(m *machine) func() {
	w := m.w
	undos := []func(){w.network.keepUnlogged()}
	if w.chance(0.5) {
		undos = append(undos, w.network.hinderKind(hindrance{pick(w, w.machines...), nil, proposalMessage, w.upTo(2 * time.Second)}))
	}
	over := false
	for range pick(w, 1, 2, 2) {
		victim := pick(w, m, m, pick(w, w.machines...))
		w.After(w.upTo(2*time.Second), func() {
			if !over {
				spoilDisk(victim)()
				w.traffic.readAllSoon()
			}
		})
	}
	return func() {
		over = true
		for _, undo := range undos {
			undo()
		}
	}
}

// readAllSoon reads the newest keys a few times over the next second, in which a replica rejoins.
func (tr *traffic) readAllSoon() {
	g := tr.ledger.someGroup()
	for range 8 {
		key := tr.rng.IntN(keysPerField)
		tr.After(time.Duration(tr.rng.Int64N(int64(time.Second))), func() { tr.readFromSome(g, [keyFields]int{key, key}) })
	}
}

// stallCallers holds up every caller's frames to or from a node. Replies can then arrive after their sender has died.
func stallCallers(m *machine) func() {
	w := m.w
	until, replies := w.Now()+w.upTo(4*time.Second), w.chance(0.5)
	w.note("n%d: callers' frames are held until %v (replies: %v)", m.id, until, replies)
	for _, c := range w.callers {
		switch conn := c.connections[m.id-1]; {
		case conn == nil:
		case replies:
			conn.returnAt = max(conn.returnAt, until)
		default:
			conn.sentAt = max(conn.sentAt, until)
		}
	}
	return func() {}
}

// outliveAcknowledger has a node store an event and lose its disk, and lets the rest of a majority get the event only
// once that node has rejoined.
func outliveAcknowledger(m *machine) func() {
	w, c := m.w, pick(m.w, m.w.callers...)
	c.avoids = ^uint64(0) &^ (1 << m.id)
	until := w.Now() + 200*time.Millisecond + w.upTo(time.Second)
	for range w.Seats / 2 {
		late := pick(w, w.machines...)
		if conn := c.connections[late.id-1]; conn != nil && late != m {
			conn.sentAt, c.avoids = max(conn.sentAt, until), c.avoids&^(1<<late.id)
		}
	}
	for range 3 {
		w.traffic.write(c)
	}
	w.After(3*time.Millisecond, func() {
		c.avoids |= 1 << m.id
		spoilDisk(m)()
	})
	w.After(until-w.Now()+10*time.Millisecond, func() { c.avoids = 0 })
	return func() {}
}

// dieBeforeSync sends one copy twice to a bare majority, of which one node is killed before its disk has taken it.
func dieBeforeSync(m *machine) func() {
	w, c := m.w, pick(m.w, m.w.callers...)
	hangDisk(m)
	for range w.Seats / 2 {
		c.avoids |= 1 << pick(w, w.machines...).id
	}
	r, b, head := w.traffic.compose(c.setClock())
	again := *r
	w.traffic.submit(c, r, b, head, nil)
	c.coordinator.Flush()
	w.traffic.submit(c, &again, b, head, nil)
	w.After(2*time.Millisecond, func() {
		c.avoids = 0
		kill(m)()
		w.traffic.readAllSoon()
	})
	return w.network.keepUnloggedOr(raftMessage, 0.5)
}

// supplant moves a node's seats at the moment when it stops hearing from its peers. Callers still reach it.
func supplant(m *machine) func() {
	w := m.w
	if !w.Moves {
		return cutOneLink(m)
	}
	w.operator.changeMap(func(next *cluster.Map) {
		for id := range next.Shards {
			s, heir := &next.Shards[id], pick(w, w.machines...).id
			if seat := slices.Index(s.Seats, m.id); seat >= 0 && s.Move == nil && !slices.Contains(s.Seats, heir) {
				s.Move = &cluster.Move{Seat: seat, To: heir}
			}
		}
	})
	w.traffic.readAllSoon()
	if w.chance(0.5) {
		return cutLinks(m, "cut off as its seats move", w.chance(0.5), true, w.machines)
	}
	return w.network.hinderKind(hindrance{kind: beatMessage, delay: w.upTo(300 * time.Millisecond)})
}

// needLaggard keeps the log from a node until it has stepped aside. Another node then fails, and the log comes in a trickle.
func needLaggard(m *machine) func() {
	w, over := m.w, false
	undos := []func(){w.network.hinderKind(hindrance{to: m, kind: raftMessage})}
	w.After(700*time.Millisecond, func() {
		if !over {
			undos[0]()
			trickle := w.network.hinderKind(hindrance{to: m, kind: raftMessage, delay: w.upTo(2 * time.Second)})
			undos = append(undos, trickle, pick(w, kill, pause, isolate)(w.machines[int(m.id)%len(w.machines)]))
			w.traffic.readAllSoon()
		}
	})
	return func() {
		over = true
		for _, undo := range undos {
			undo()
		}
	}
}

// rollBackInOutage returns a disk to how it was a moment ago, while the other nodes are down and come back one by one.
func rollBackInOutage(m *machine) func() {
	w, over := m.w, false
	recent := m.disk.Clone()
	w.After(w.upTo(100*time.Millisecond), func() {
		if over {
			return
		}
		for _, each := range w.machines {
			pick(w, each.kill, each.cutPower)()
			w.After(w.upTo(2*time.Second), each.start)
		}
		m.backups = []*simfs.FS{recent}
		spoilDisk(m)
	})
	return func() { over = true }
}

// failInHandover holds a seat between holders, while some nodes fail, one loses its disk, and the move may be called off.
func failInHandover(m *machine) func() {
	w, over := m.w, false
	undos := []func(){w.network.keepUnloggedOr(proposalMessage, 0.33)}
	w.operator.moveSeat(0, w.rng.IntN(w.Seats), m.id)
	after := func(limit time.Duration, strike fault, victim *machine) {
		w.After(w.upTo(limit), func() {
			if !over {
				undo := strike(victim)
				undos = append(undos, undo)
				w.After(w.upTo(time.Second), undo)
			}
		})
	}
	after(2*time.Second, pick(w, callOffMoves, spoilDisk), m)
	after(2*time.Second, func(*machine) func() {
		for _, each := range w.machines {
			if w.chance(0.5) {
				after(50*time.Millisecond, pick(w, kill, cutPower, cutPower), each)
			}
		}
		after(50*time.Millisecond, spoilDisk, pick(w, w.machines...))
		return w.traffic.readAllSoon
	}, m)
	return func() {
		over = true
		for _, undo := range undos {
			undo()
		}
	}
}
