package sim

import (
	"bytes"
	"errors"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/transport/wire"
)

// encodeWithin is how long a server might take to get round to a parcel, which must stay as it is meanwhile.
const encodeWithin = 60 * time.Millisecond

// A network loses, delays and reorders frames between nodes. Callers' connections keep their order, or break.
type network struct {
	w        *world
	cut      map[[2]cluster.NodeID]bool // from, to
	loss     float64
	slowness time.Duration // the longest delay of one frame in ten
	skip     float64       // the share of callers' frames that never arrive, as when a connection breaks and is dialled again
	hindered []hindrance
	muted    []cluster.ShardID                   // their replicas' beats are lost
	promptAt map[[2]cluster.NodeID]time.Duration // when the latest prompt frame arrives
	links    map[[2]cluster.NodeID]*peerLink
	scratch  []byte
	sent     int                     // the bytes of all parcels
	prompts  int                     // counts notices, and the other frames that skip the queue
	offers   map[cluster.ShardID]int // unless nil, counts their bytes by receiver
}

func newNetwork(w *world) network {
	return network{w: w, cut: map[[2]cluster.NodeID]bool{}, promptAt: map[[2]cluster.NodeID]time.Duration{}, links: map[[2]cluster.NodeID]*peerLink{}}
}

func (n *network) delay() time.Duration {
	delay := 50*time.Microsecond + n.w.upTo(400*time.Microsecond)
	if n.slowness > 0 && n.w.chance(0.1) {
		delay += n.w.upTo(n.slowness)
	}
	return delay
}

func (n *network) sendToPeer(from *machine, process *simhost.Host, to cluster.NodeID, parcel node.Parcel) {
	if process.Killed() {
		return
	}
	var sent []byte
	n.scratch = parcel.Encode(n.scratch, func(frame []byte) {
		sent = append(sent, frame...)
		from.checkVotes(frame)
		n.countOffers(frame)
		if n.carries(from.id, to) {
			n.deliver(from, to, n.hinder(from, to, frame), n.delay())
		}
	})
	n.sent += len(sent)
	n.checkUnchanged(from, parcel, sent)
}

func (n *network) countOffers(frame []byte) {
	if n.offers == nil {
		return
	}
	_, items := splitFrame(frame)
	for item := range items {
		if item.kind == offerMessage {
			n.offers[item.shard] += len(item.body)
		}
	}
}

func (n *network) checkUnchanged(from *machine, parcel node.Parcel, sent []byte) {
	n.w.After(encodeWithin, func() {
		rest, same := sent, true
		n.scratch = parcel.Encode(n.scratch, func(frame []byte) {
			if same {
				rest, same = bytes.CutPrefix(rest, frame)
			}
		})
		if !same || len(rest) > 0 {
			n.w.broke("a message of n%d changed after it was sent", from.id)
		}
		parcel.Release()
	})
}

func (n *network) carries(from, to cluster.NodeID) bool {
	return !n.cut[[2]cluster.NodeID{from, to}] && !n.w.chance(n.loss)
}

// sendPrompt keeps frames in order, but for a few that a broken connection delivers after the next one's, and those that are hindered.
func (n *network) sendPrompt(from *machine, process *simhost.Host, to cluster.NodeID, frame []byte) {
	n.prompts++
	held, hindered := n.hindranceOf(from, to, promptKind(frame))
	if process.Killed() || !n.carries(from.id, to) || hindered && held == 0 {
		return
	}
	pair, now := [2]cluster.NodeID{from.id, to}, n.w.Now()
	if n.w.chance(n.loss) {
		delete(n.promptAt, pair)
	}
	frame, n.promptAt[pair] = bytes.Clone(frame), max(n.promptAt[pair], now+n.delay())
	n.arrive(from, to, n.promptAt[pair]-now+held, func(receiver *node.Node) {
		receiver.ReceivePrompt(from.id, frame)
		clear(frame) // the node may not keep it
	})
}

func (n *network) deliver(from *machine, to cluster.NodeID, frame []byte, delay time.Duration) {
	frame = bytes.Clone(frame)
	n.arrive(from, to, delay, func(receiver *node.Node) {
		receiver.Receive(from.id, frame)
		clear(frame)
	})
}

func (n *network) arrive(from *machine, at cluster.NodeID, delay time.Duration, receive func(*node.Node)) {
	dialer := from.lastNode
	n.w.After(delay, func() {
		if target := n.w.machines[at-1]; target.up() && n.admits(from, dialer, target) {
			receiver := target.node
			target.received++
			target.host.After(0, func() { receive(receiver) })
		}
	})
}

// A caller is a process with a coordinator or a relay. It sits beside one node, and shares that node's partitions.
type caller struct {
	w           *world
	beside      cluster.NodeID // zero for one that reaches every node
	host        *simhost.Host
	layout      *cluster.Map             // the newest that it has heard of
	forgetful   bool                     // it encodes each request under the first definitions
	coordinator *coordinator.Coordinator // nil if it has a relay
	end         callersEnd
	submit      func(*coordinator.Call)
	openSession func(m *machine, send func([]byte)) session
	connections []*connection // by machine; nil while down
	avoids      uint64        // a bit for each node that its frames don't reach
}

// A callersEnd of connections is a coordinator or a relay, and a session is a node's end of one.
type (
	callersEnd interface {
		Receive(from cluster.NodeID, message []byte) error
		LinkUp(cluster.NodeID)
		LinkDown(cluster.NodeID)
	}
	session interface {
		Handle(request []byte) error
		End()
	}
)

type connection struct {
	process          *simhost.Host
	session          session
	sentAt, returnAt time.Duration // when the latest frame each way arrives
	forksMet         uint64        // by the node, before it admitted the caller
	jammed           bool          // a frame was lost, so none behind it can arrive
	pausedFor        time.Duration // its node, so far
}

const (
	checkLinksEvery = 20 * time.Millisecond
	// A connection to a node that has been paused so long is dormant. It is kept, and the caller is told that it is down.
	dormantAfter = 5 * time.Second
)

func newCaller(w *world) *caller {
	c := placeCaller(w)
	c.coordinate()
	return c
}

func placeCaller(w *world) *caller {
	c := &caller{w: w, layout: w.layout, host: w.NewHost(), connections: make([]*connection, len(w.machines))}
	c.forgetful = (w.Features || w.Regroups || w.Reshards) && w.chance(0.4)
	if !w.gentle {
		c.beside = cluster.NodeID(w.rng.IntN(len(w.machines) + 1))
	}
	return c
}

// coordinate gives the caller a coordinator, and connects it.
func (c *caller) coordinate() {
	w := c.w
	c.coordinator = coordinator.New(coordinator.Config{
		Host: c.host, Map: c.layout, Send: c.send, Wake: func() { c.host.After(w.upTo(100*time.Microsecond), c.coordinator.Flush) },
		MapChanged: c.mapChanged, Marker: w.hasher.Marker(),
	})
	c.end, c.submit = c.coordinator, c.coordinator.Submit
	c.openSession = func(m *machine, send func([]byte)) session { return m.node.NewSession(send) }
	c.checkLinks()
}

func (c *caller) cutFrom(id cluster.NodeID) (outward, inward bool) {
	cut := c.w.network.cut
	return cut[[2]cluster.NodeID{c.beside, id}], cut[[2]cluster.NodeID{id, c.beside}]
}

// checkLinks stands in for keep-alives and redialling. It is slow to notice a jammed connection, as they are.
func (c *caller) checkLinks() {
	for i, m := range c.w.machines {
		conn := c.connections[i]
		outward, inward := c.cutFrom(m.id)
		switch {
		case conn == nil && m.up() && c.layout.Forks(m.node.Map()): // the handshake fails
			c.end.LinkDown(m.id)
		case conn != nil && (conn.process.Killed() && conn.returnAt < c.w.Now() ||
			conn.jammed && c.w.chance(0.03)), conn == nil && (!m.up() || outward || inward):
			if conn != nil {
				conn.process.After(conn.sentAt-c.w.Now(), conn.session.End)
			}
			c.connections[i] = nil
			c.end.LinkDown(m.id)
		case conn == nil && !m.host.Paused():
			c.connections[i] = c.connect(i)
			c.end.LinkUp(m.id)
		case conn != nil && conn.process.Paused():
			if conn.pausedFor += checkLinksEvery; conn.pausedFor >= dormantAfter {
				c.end.LinkDown(m.id)
			}
		case conn != nil && !conn.process.Killed():
			if conn.pausedFor >= dormantAfter {
				c.end.LinkUp(m.id)
			}
			conn.pausedFor = 0
		}
	}
	c.host.After(checkLinksEvery, c.checkLinks)
}

func (c *caller) connect(i int) *connection {
	w, m := c.w, c.w.machines[i]
	conn := &connection{process: m.host, forksMet: m.node.ForksMet()}
	conn.session = c.openSession(m, func(frame []byte) {
		if _, inward := c.cutFrom(m.id); inward || conn.jammed || conn.process.Killed() {
			conn.jammed = true
			return
		}
		frame, conn.returnAt = bytes.Clone(frame), max(conn.returnAt, w.Now()+w.network.delay())
		c.host.After(conn.returnAt-w.Now(), func() {
			if c.connections[i] != conn || c == w.reader && !w.gentle && frame[0] == wire.MapMessage {
				return
			}
			if err := c.end.Receive(m.id, frame); errors.Is(err, cluster.ErrForked) {
				conn.jammed = true
			} else if err != nil {
				w.broke("a reply of n%d: %v", m.id, err)
			}
		})
	})
	return conn
}

func (c *caller) send(to cluster.NodeID, frame []byte) {
	w, conn := c.w, c.connections[to-1]
	if conn == nil || c.avoids>>to&1 != 0 || c != w.reader && c.coordinator != nil && w.chance(w.network.skip) {
		return
	}
	if outward, _ := c.cutFrom(to); outward || conn.jammed || w.chance(w.network.loss/10) {
		conn.jammed = true
		return
	}
	frame, conn.sentAt = bytes.Clone(frame), max(conn.sentAt, w.Now()+w.network.delay())
	conn.process.After(conn.sentAt-w.Now(), func() {
		if conn.forksMet != w.machines[to-1].node.ForksMet() { // the node ends the connection
			conn.jammed = true
			return
		}
		if err := conn.session.Handle(frame); err != nil {
			w.broke("a request to n%d: %v", to, err)
		}
		clear(frame) // the node may not keep it
	})
}
