package relay

import (
	"cmp"
	"slices"
	"time"

	"example.com/velocity/internal/coordinator/admission"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/transport/wire"
)

const (
	// keptLinks lets a call be hedged without a dial, even while one node is away.
	keptLinks = 3
	// keepSurplusFor saves a handshake if a link is needed again soon, as when a caller gathers on a gateway and goes back.
	keepSurplusFor = 3 * time.Second
	// A node that has served badly is avoided for a time that grows by relapseFactor whenever it does so again within relapseWithin.
	leastAvoidance = 10 * time.Millisecond
	mostAvoidance  = 2 * time.Second
	relapseFactor  = 8
	relapseWithin  = time.Second
)

type linkState uint8

const (
	unwanted linkState = iota
	dialling
	up
	down
	leaving // until LinkGone
)

// A node is the relay's side of one link.
type node struct {
	id       cluster.NodeID
	zone     string
	link     linkState
	load     wire.Load // as it last told this link
	neededAt time.Duration

	ration   admission.Ration // that goes with its next answer
	throttle admission.Throttle
	overdue  time.Duration // how long its last answer took, if the call had ended by then

	sends []send // numbered from first, and unanswered from head on
	first uint64
	head  int

	silentSince  time.Duration // while it owes an answer
	outrun       bool          // in that silence, another node has answered a later send in full
	flagged      int           // answers in a row, and not for overload
	timedOutAt   time.Duration // when the first of them came that was only a short timeout
	heardAt      time.Duration
	avoidedUntil time.Duration
	avoidance    time.Duration
}

// A send is one copy of a call. It lasts until it is answered or lost, even if the call has ended.
type send struct {
	errand      *errand // nil once the call has ended
	definitions uint32
	kind        admission.Kind
	at          time.Duration
	open, hedge bool
	beaten      bool // another node has answered its call promptly
}

func (n *node) owes() bool { return n.head < len(n.sends) }

func (n *node) add(s send) (number uint64) {
	if !n.owes() {
		n.silentSince = s.at
	}
	n.sends = append(n.sends, s)
	return n.first + uint64(len(n.sends)-1)
}

// find returns nil unless the send is still open.
func (n *node) find(number uint64) *send {
	if i := number - n.first; i < uint64(len(n.sends)) && n.sends[i].open {
		return &n.sends[i]
	}
	return nil
}

// settle closes an open send, and returns what it was.
func (n *node) settle(s *send) (was send) {
	was, *s = *s, send{}
	if was.errand != nil {
		was.errand.pending = slices.DeleteFunc(was.errand.pending, func(p pending) bool { return p.node == n })
	}
	for n.head < len(n.sends) && !n.sends[n.head].open {
		n.head++
	}
	if n.head > len(n.sends)/2 {
		n.sends, n.first, n.head = slices.Delete(n.sends, 0, n.head), n.first+uint64(n.head), 0
	}
	return was
}

// avoid has calls keep away from a node whose trouble began at since. They do so for at least as long as the trouble lasted,
// since the node has that much to catch up on.
func (n *node) avoid(since, now time.Duration) {
	if well := since - n.avoidedUntil; well > relapseWithin {
		n.avoidance = 0
	} else if well >= 0 { // otherwise it is the same trouble
		n.avoidance *= relapseFactor
	}
	n.avoidance = min(max(n.avoidance, leastAvoidance, now-since), mostAvoidance)
	n.avoidedUntil = now + n.avoidance
}

// penalty orders the nodes that a call could go to. It is zero for one that has been prompt.
func (n *node) penalty(usual, now time.Duration) time.Duration {
	penalty := max(n.avoidedUntil-now, 0)
	switch silence := now - n.silentSince; {
	case !n.owes():
	case n.outrun, n.sends[n.head].errand == nil && n.heardAt <= n.sends[n.head].at: // a call has ended without a word from it
		penalty = mostAvoidance + silence
	case silence > usual: // a new call goes elsewhere, which costs no hedge, and may outrun it
		penalty = max(penalty, silence)
	}
	if n.flagged > 0 { // if all flag, the calls go to the one that has done so least
		return max(penalty, flaggingPenalty+time.Duration(n.flagged))
	}
	return penalty
}

// choose returns the best of the linked nodes that are yet to be tried, or nil. Among equals, that is one of a new zone.
func (r *Relay) choose(tried []*node, now time.Duration) (best *node) {
	least := Never
	for _, n := range r.nodes {
		if n.link != up || slices.Contains(tried, n) {
			continue
		}
		penalty := n.penalty(r.tail.Usual(), now)
		if slices.ContainsFunc(tried, func(other *node) bool { return other.zone == n.zone }) {
			penalty++
		}
		if penalty == 0 {
			return n
		} else if penalty < least {
			best, least = n, penalty
		}
	}
	return best
}

func without(nodes []*node, n *node) []*node {
	return slices.DeleteFunc(nodes, func(other *node) bool { return other == n })
}

func (r *Relay) node(id cluster.NodeID) *node {
	if i := slices.IndexFunc(r.nodes, func(n *node) bool { return n.id == id }); i >= 0 {
		return r.nodes[i]
	}
	return nil
}

// arrangeNodes puts the nodes in order of preference again, after a change of the map, the links or the load.
func (r *Relay) arrangeNodes() {
	var nodes []*node
	for _, n := range preferred(r.layout, r.config.Zone, r.seed, r.gathering.doublings()) {
		nodes = append(nodes, cmp.Or(r.node(n.ID), &node{id: n.ID}))
		nodes[len(nodes)-1].zone = n.Zone
	}
	for _, n := range r.nodes { // one that has left may still answer what it was sent
		if n.link == up && !slices.Contains(nodes, n) {
			nodes = append(nodes, n)
		}
	}
	r.nodes = nodes
	r.putGatheredFirst()
	r.connect()
}

// A selection picks the nodes to which a relay needs links, from those that it is offered in order of preference. Those are the first few.
// If they share a zone it adds the first of another, since a zone that is cut from the rest still keeps its links.
type selection struct {
	count int
	zones map[string]bool
}

func (s *selection) needs(n *node) bool {
	return s.count < keptLinks || len(s.zones) == 1 && !s.zones[n.zone]
}

func (s *selection) add(n *node) { s.count, s.zones[n.zone] = s.count+1, true }

// connect asks for links to the first nodes that aren't known to be down.
func (r *Relay) connect() {
	picked := selection{zones: map[string]bool{}}
	for _, n := range r.nodes {
		if r.layout.Node(n.id) == nil || n.link == down || n.link == leaving || !picked.needs(n) {
			continue
		}
		if picked.add(n); n.link == unwanted {
			n.link = dialling
			r.config.Connect(n.id)
		}
	}
}

// disconnect gives up the links that come after enough others which are up. An outage leaves those behind, since connect then tries every node.
func (r *Relay) disconnect(now time.Duration) {
	picked := selection{zones: map[string]bool{}}
	for _, n := range r.nodes {
		switch {
		case n.link == unwanted || n.link == leaving || r.config.Disconnect == nil:
		case picked.needs(n) || n.owes() || slices.Contains(r.gathering.passedOver, n.id):
			if n.neededAt = now; n.link == up && n.flagged == 0 {
				picked.add(n)
			}
		case n.link != up || now-n.neededAt >= keepSurplusFor:
			n.link = leaving
			r.config.Disconnect(n.id)
		}
	}
}

// LinkUp says that a node can be reached.
func (r *Relay) LinkUp(id cluster.NodeID) { r.linkChanged(id, up) }

// LinkDown says that messages to a node are lost, and that none can be sent for now.
func (r *Relay) LinkDown(id cluster.NodeID) { r.linkChanged(id, down) }

// LinkGone is LinkDown for a link that won't be dialled again until it is asked for.
func (r *Relay) LinkGone(id cluster.NodeID) { r.linkChanged(id, unwanted) }

func (r *Relay) linkChanged(id cluster.NodeID, state linkState) {
	r.mu.Lock()
	defer r.unlock()
	n, now := r.node(id), r.config.Host.Now()
	if n == nil || n.link == state || n.link == leaving && state != unwanted {
		return
	}
	if n.link == down {
		n.avoid(now-mostAvoidance, now)
	}
	if state != up { // a link that wakes may have told it already
		n.load = wire.SteadyGateway
	}
	n.link, n.outrun, n.ration = state, false, admission.Ration{}
	for n.owes() {
		n.settle(&n.sends[n.head])
	}
	r.arrangeNodes()
	for _, e := range slices.Backward(r.active) {
		e.tried = without(e.tried, n)
		if len(e.pending) == 0 {
			r.advance(e, now)
		}
	}
}
