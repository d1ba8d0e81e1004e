package relay

import (
	"math"
	"slices"
	"sync"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/coordinator/hedge"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/transport/wire"
)

// Never is the time of an alarm that isn't set.
const Never = time.Duration(math.MaxInt64)

// Config says what a Relay runs on. Its functions but MapChanged and Ended are called with the relay's lock held, and must not block.
type Config struct {
	Host host.Host
	Map  *cluster.Map
	Zone string // whose nodes are preferred
	// Connect asks for a link to a node. LinkUp or LinkDown must follow.
	Connect func(cluster.NodeID)
	// Disconnect, unless nil, gives up a link. LinkGone must follow.
	Disconnect func(cluster.NodeID)
	// Send must copy the message. If that is lost, LinkDown must follow.
	Send func(to cluster.NodeID, message []byte)
	// SetAlarm asks for a call of Ring at a time, in place of any that it asked for before.
	SetAlarm   func(at time.Duration)
	MapChanged func(*cluster.Map)
	// Unauthenticated, unless nil, reports that the links are down because nodes refuse the token.
	Unauthenticated func() bool
	// Ended, unless nil, is called just before each call's Done.
	Ended func(*coordinator.Call)
}

// A Relay is safe for concurrent use.
type Relay struct {
	config Config

	mu        sync.Mutex
	closed    bool
	layout    *cluster.Map
	nodes     []*node // the preferred first
	seed      uint64  // of that order
	gathering gathering
	active    []*errand
	finished  *errand // a list of those whose Done is due
	alarmAt   time.Duration
	tail      hedge.Tail
	hedges    hedge.Budget
	trialAt   time.Duration
	// strandedSince is zero unless calls have found no node to take them ever since.
	strandedSince time.Duration
	hasSent       bool // since the last AskForMap
	asked         int

	message []byte        // scratch
	values  answer.Values // scratch
}

// New returns a relay that has no links until Open.
func New(config Config) *Relay {
	return &Relay{config: config, layout: config.Map, seed: config.Host.Rand(), alarmAt: Never}
}

// Open asks for the first links.
func (r *Relay) Open() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.arrangeNodes()
}

// unlock releases the lock, and then tells callers of the calls that have finished.
func (r *Relay) unlock() {
	e := r.finished
	r.finished = nil
	if len(r.active) == 0 {
		r.setAlarm(Never)
	}
	r.mu.Unlock()
	for e != nil {
		call, next := e.call, e.next
		e.recycle()
		if r.config.Ended != nil {
			r.config.Ended(call)
		}
		call.Done()
		e = next
	}
}

// Start sends calls that have begun on this relay's Host.
func (r *Relay) Start(calls ...*coordinator.Call) {
	now := r.config.Host.Now()
	r.mu.Lock()
	defer r.unlock()
	for _, call := range calls {
		e := newErrand(call, len(r.active))
		r.active = append(r.active, e)
		if r.closed || !call.Unanswered() { // which here means that it needs no shard
			e.refusal = wire.Overloaded
			r.finish(e, now)
		} else {
			r.advance(e, now)
			r.sendTrials(e, now)
		}
	}
}

// Receive takes a node's message, and has finished with it on return. After an error the link must be closed.
func (r *Relay) Receive(from cluster.NodeID, message []byte) error {
	switch in := codec.NewReader(message); in.Byte() {
	case wire.AnswerMessage:
		var a wire.Answer
		a.Read(&in)
		now := r.config.Host.Now()
		r.mu.Lock()
		defer r.unlock()
		if n := r.node(from); n != nil && in.Err() == nil {
			r.takeAnswer(n, &a, &in, now)
		}
		return in.Err()
	case wire.LoadMessage:
		load := wire.Load(in.Byte())
		r.mu.Lock()
		defer r.unlock()
		if n := r.node(from); n != nil {
			n.load = load
		}
		return in.Err()
	case wire.RationMessage:
		ration := readRation(&in)
		r.mu.Lock()
		defer r.unlock()
		if n := r.node(from); n != nil {
			n.ration = ration
		}
		return in.Err()
	case wire.MapMessage, wire.PackedMapMessage:
		m, err := wire.DecodeMap(message)
		if err == nil {
			r.SetMap(m)
			r.config.MapChanged(m)
		}
		return err
	}
	return codec.ErrMalformed
}

// SetMap moves to a newer map.
func (r *Relay) SetMap(m *cluster.Map) {
	r.mu.Lock()
	defer r.unlock()
	if m.Follows(r.layout) {
		r.layout = m
		r.arrangeNodes()
	}
}

// AskForMap asks a node for any newer map. It does nothing while calls are being sent, since those ask too.
// It is called regularly, and so also gives up the links that are no longer needed.
func (r *Relay) AskForMap() {
	r.mu.Lock()
	defer r.unlock()
	for range r.nodes {
		r.asked++
		if n := r.nodes[r.asked%len(r.nodes)]; n.link == up && !r.hasSent {
			r.message = wire.BeginRequest(r.message[:0], r.layout.Version)
			r.config.Send(n.id, r.message)
			break
		}
	}
	r.hasSent = false
	r.disconnect(r.config.Host.Now())
}

// Report sends a node the totals that take returns. It takes none while there is no link.
func (r *Relay) Report(take func() wire.Totals) {
	r.mu.Lock()
	defer r.unlock()
	n := r.choose(nil, r.config.Host.Now())
	if n == nil {
		return
	}
	if totals := take(); totals != (wire.Totals{}) {
		r.sendCall(n, &wire.Call{Flags: wire.Reports, Body: totals.Append(nil)})
	}
}

func (r *Relay) sendCall(n *node, c *wire.Call) {
	r.message, r.hasSent = c.Append(wire.BeginRequest(r.message[:0], r.layout.Version)), true
	r.config.Send(n.id, r.message)
}

// Ring hedges the calls that are late, and ends those that are out of time.
func (r *Relay) Ring() {
	// The pause between rings grows with the calls that each has to look at.
	const leastPause, pausePerCall = 250 * time.Microsecond, 200 * time.Nanosecond
	r.mu.Lock()
	defer r.unlock()
	now := r.config.Host.Now()
	r.alarmAt = 0                                 // holds back new alarms until the earliest is known
	for _, e := range slices.Backward(r.active) { // finishing one moves the last into its place
		if e.dueAt <= now {
			r.advance(e, now)
		}
	}
	earliest := Never
	for _, e := range r.active {
		earliest = min(earliest, e.dueAt)
	}
	r.setAlarm(max(earliest, now+leastPause+pausePerCall*time.Duration(len(r.active))))
}

func (r *Relay) setAlarm(at time.Duration) {
	if at != r.alarmAt {
		r.alarmAt = at
		r.config.SetAlarm(at)
	}
}

// Close ends every call, with what is known of it.
func (r *Relay) Close() {
	r.mu.Lock()
	defer r.unlock()
	r.closed = true
	for len(r.active) > 0 {
		r.finish(r.active[0], r.config.Host.Now())
	}
}
