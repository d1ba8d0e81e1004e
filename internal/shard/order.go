package shard

import (
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/host"
)

const (
	// orderEvery is the leader's batch interval while nobody waits. Longer means fewer syncs, and longer pending lists.
	orderEvery = 40 * time.Millisecond
	// hotKeyRows pending on one key start a batch at once.
	hotKeyRows = 24
	// A row waits this long for its coordinator's confirmation, which saves logging it whole and forwarding it.
	// Forwarding is more work, so with less patience a slow cluster would make itself slower still.
	confirmPatience = 250 * time.Millisecond

	// A follower pushes only the rows that the leader, who normally got them too, has had time to order.
	pushPatience       = 2 * orderEvery
	urgentPushPatience = 20 * time.Millisecond
	pushAgainAfter     = 500 * time.Millisecond
	maxPushBytes       = 256 << 10
)

// ordering tracks how far the pending rows have been handed to the current leader's log.
type ordering struct {
	term, leader  uint64
	round         uint32 // goes up when those change, after which every row must be handed over again
	handed        uint64 // the rows before this position
	handedAt      time.Duration
	movedAt       time.Duration // when the oldest pending row was last applied
	urgentThrough uint64        // somebody waits for the rows before this position
	hot           bool
	proposed      uint64 // the last entry of the latest batch

	dueAt    time.Duration // of the earliest timer; zero if there is none
	building bool
}

// scheduleOrder makes sure that movePending runs in time.
func (r *Replica) scheduleOrder(now time.Duration) {
	o := &r.ordering
	next := max(o.handed, r.pending.head)
	if next >= r.pending.end {
		o.hot = false
		return
	}
	delay := orderEvery
	switch leading := o.leader == r.id; {
	case o.urgentThrough > next && !leading:
		delay = urgentPushPatience
	case o.urgentThrough > next, o.hot && leading && o.proposed <= r.applied:
		delay = 0
	case !leading:
		return // a follower is in no hurry, and pushes when it ticks
	}
	if o.building || o.dueAt != 0 && o.dueAt <= now+delay {
		return
	}
	due := now + delay
	o.dueAt = due
	run := r.running(func() {
		if o.dueAt == due {
			o.dueAt = 0
			r.movePending()
		}
	})
	if delay == 0 {
		r.Host.Go(host.Urgent, run)
	} else {
		r.Host.After(delay, run)
	}
}

// movePending hands pending rows to the log: a leader orders them, and a follower pushes them to the leader.
func (r *Replica) movePending() {
	o := &r.ordering
	if term, leader := r.group.Term(), r.group.Leader(); term != o.term || leader != o.leader {
		o.term, o.leader, o.handed, o.proposed = term, leader, 0, 0
		o.round++
	}
	switch {
	case r.pending.span() == 0 || r.defs == nil || o.leader == 0:
	case o.leader != r.id:
		r.push()
	case o.dueAt == 0 && !o.building && !r.group.Congested():
		r.order()
	}
}

// order proposes the rows that are ready. It releases the lock between entries.
func (r *Replica) order() {
	o, group := &r.ordering, r.group
	term, id, round, end, now := o.term, r.id, o.round, r.pending.end, r.Host.Now()
	position, firstSkipped := o.handed, end
	var entries [][]byte
	var unconfirmed []unconfirmedRow
	o.building = true
	for more := true; more && len(entries)*maxEntryBytes < maxOfferBytes; {
		entry := beginRowsEntry(r.agreedTime())
		head := len(entry)
		for position = max(position, r.pending.head); len(entry) < maxEntryBytes; position++ {
			more = position < end
			if !more {
				break
			}
			row := r.pending.at(position)
			if row.appliedAt != 0 || row.orderedIn == round {
				continue
			}
			if position >= o.urgentThrough && now-row.arrived < confirmPatience && !row.receipt.confirmed() {
				firstSkipped = min(firstSkipped, position)
				continue
			}
			row.orderedIn = round
			var forward bool
			entry, forward = r.appendRow(entry, row)
			if forward {
				unconfirmed = append(unconfirmed, unconfirmedRow{copy: row.copy, receipt: row.receipt})
			}
		}
		if len(entry) > head {
			entries = append(entries, entry)
		}
		if more {
			r.Unlock()
			r.Lock()
			more = r.group == group
		}
	}
	o.building, o.hot = false, false
	if r.group != group || r.id != id || group.Term() != term {
		return
	}
	if len(entries) > 0 {
		index, ok := group.Propose(entries...)
		if !ok {
			o.term = 0
			return
		}
		o.proposed = index
		r.courier.expectConfirmations(unconfirmed, index)
	}
	o.handed = min(position, firstSkipped)
	r.scheduleOrder(r.Host.Now())
}

// appendRow appends a row as the log holds it, unless it is applied. An event that its other shards may lack stays whole.
func (r *Replica) appendRow(dst []byte, row *pendingRow) (_ []byte, forward bool) {
	if row.appliedAt != 0 {
		return dst, false
	}
	flags := row.flags()
	if !row.receipt.confirmed() {
		flags |= event.Forward
	}
	if flags != 0 {
		return event.AppendRow(dst, flags, row.families, row.encoded), flags&event.Forward != 0
	}
	var e event.Event
	var buffer [128]byte
	return event.AppendRow(dst, 0, row.families, row.decode(&e).AppendSlim(buffer[:0], r.defs.Needs(row.families))), false
}

// A push is a follower's overdue rows.
type push struct {
	applied uint64 // the follower's
	urgent  bool
	rows    []byte
}

func (m push) Append(dst []byte) []byte {
	return append(codec.AppendBool(appendMessage(dst, pushKind, m.applied), m.urgent), m.rows...)
}

func (r *Replica) push() {
	o, now := &r.ordering, r.Host.Now()
	if r.applied < r.peers.get(nodeOf(o.leader)).applied {
		return // what is pending here may be in the entries to come
	}
	if o.handed > r.pending.head && now-o.handedAt > pushAgainAfter {
		o.handed = 0
	}
	m := push{applied: r.applied}
	position := max(o.handed, r.pending.head)
	if position == r.pending.head {
		o.handedAt = now
	}
	for ; position < r.pending.end && len(m.rows) < maxPushBytes; position++ {
		row, urgent := r.pending.at(position), position < o.urgentThrough
		if row.appliedAt == 0 && !r.missed(row, urgent, now) {
			break
		}
		m.urgent = m.urgent || urgent
		m.rows, _ = r.appendRow(m.rows, row)
	}
	o.handed = position
	if len(m.rows) > 0 {
		r.send(nodeOf(o.leader), m)
	}
	r.scheduleOrder(now)
}

// missed reports that the log has gone past a row, or stands still without it. A log that is only behind does neither.
func (r *Replica) missed(row *pendingRow, urgent bool, now time.Duration) bool {
	patience := pushPatience
	if urgent {
		patience = urgentPushPatience
	} else if !row.receipt.confirmed() {
		patience += confirmPatience
	}
	return r.pending.appliedArrival-row.arrived > patience || now-max(row.arrived, r.ordering.movedAt) >= patience
}

// receive proposes the rows that the follower won't otherwise see applied.
func (m push) receive(r *Replica, _ cluster.NodeID) {
	if !r.group.Leading() || r.group.Congested() {
		return
	}
	packer := rowPacker{logTime: r.agreedTime(), erasures: r.erasures}
	err := event.EachRow(m.rows, func(row *event.Row) error {
		if own := r.pending.find(shareOf(row)); own == nil || own.appliedAt != 0 && own.appliedAt <= m.applied {
			packer.add(row)
		}
		return nil
	})
	if err == nil && len(packer.entries) > 0 {
		r.group.Propose(packer.entries...)
	}
	if m.urgent {
		r.ordering.urgentThrough = r.pending.end
		r.scheduleOrder(r.Host.Now())
	}
}
