package legacy

import (
	"slices"
	"sort"
	"time"

	"example.com/velocity/internal/event"
	"example.com/velocity/internal/replica/delivery"
	"example.com/velocity/internal/replica/entry"
)

const (
	// orderEvery is the leader's batch interval while nobody waits. Longer means fewer syncs, and longer pending lists.
	orderEvery = 40 * time.Millisecond
	// hotKeyRows pending on one key start a batch at once.
	hotKeyRows = 512
	// smallBacklog rows are ordered in one batch however long they have waited.
	smallBacklog = 1024
	// stagedPerHold is how many entries Raft is given in one hold of the lock. It copies them, in about 4 µs each.
	stagedPerHold = 8
	// rowsPrefetched is how many rows' events are loaded side by side for packing.
	rowsPrefetched = 16
)

// ordering tracks how far the pending rows have been handed to the current leader's log.
type ordering struct {
	term, leader  uint64
	round         uint32 // goes up when those change, after which every row must be handed over again
	handed        uint64 // the rows before this position
	covered       uint64 // a leader has come this far, though it may have left rows to wait for their confirmations
	handedAt      time.Duration
	movedAt       time.Duration // when the oldest pending row was last applied
	urgentThrough uint64        // somebody waits for the rows before this position
	hot           bool
	proposed      uint64 // the last entry of the latest batch

	dueAt    time.Duration // of the earliest timer; zero if there is none
	building bool
}

// scheduleOrder makes sure that movePending runs in time.
func (r *Path) scheduleOrder(now time.Duration) {
	o := &r.ordering
	next := max(o.handed, r.pending.head)
	if next >= r.pending.end {
		o.hot = false
		return
	}
	delay := orderEvery
	switch leading := o.leader == r.member.ID(); {
	case o.urgentThrough > next && !leading:
		delay = urgentPushPatience
	case o.urgentThrough > next, o.hot && leading && o.proposed <= r.Applied:
		delay = 0
	case !leading:
		return // a follower is in no hurry, and pushes when it ticks
	}
	if o.building || o.dueAt != 0 && o.dueAt <= now+delay {
		return
	}
	due := now + delay
	o.dueAt = due
	r.Host.After(delay, r.WhileRunning(func() {
		if o.dueAt == due {
			o.dueAt = 0
			r.movePending()
		}
	}))
}

// movePending hands pending rows to the log: a leader orders them, and a follower pushes them to the leader.
func (r *Path) movePending() {
	o := &r.ordering
	if term, leader := r.Group.Term(), r.Group.Leader(); term != o.term || leader != o.leader {
		o.term, o.leader, o.handed, o.covered, o.proposed = term, leader, 0, 0, 0
		o.round, o.movedAt = o.round+1, r.Host.Now() // a new leader has the rows too, and gets time to order them
	}
	switch {
	case r.AllLogged() || r.Defs == nil || o.leader == 0:
	case o.leader != r.member.ID():
		r.push()
	case o.dueAt == 0 && !o.building && !r.Group.Congested():
		r.order()
	}
}

// A packing is the progress of one call of order through the pending rows.
type packing struct {
	round         uint32
	now           time.Duration
	position, end uint64
	firstSkipped  uint64 // the first row that was left to wait for its confirmation, or end
	entries       [][]byte
	unconfirmed   []delivery.UnconfirmedRow
}

// order proposes the rows that are ready. It releases the lock between entries.
func (r *Path) order() {
	o, group := &r.ordering, r.Group
	now := r.Host.Now()
	term, id, end := o.term, r.member.ID(), r.pending.batchEnd(o.covered, o.urgentThrough, now)
	p := packing{round: o.round, now: now, position: o.handed, end: end, firstSkipped: end}
	sameTerm := func() bool { return r.Group == group && r.member.ID() == id && group.Term() == term }
	o.building = true
	for sameTerm() && len(p.entries)*entry.MaxBytes < delivery.MaxOfferBytes && r.packEntry(&p) {
		r.yield()
	}
	staged := true
	for entries := range slices.Chunk(p.entries, stagedPerHold) {
		r.yield()
		staged = staged && sameTerm() && group.Stage(entries...)
	}
	o.building, o.hot = false, false
	if !staged || !sameTerm() {
		o.term = 0
		return
	}
	if len(p.entries) > 0 {
		o.proposed = group.Flush()
		r.forwarder.ExpectConfirmations(p.unconfirmed, o.proposed)
	}
	o.handed, o.covered = min(p.position, p.firstSkipped), p.position
	r.scheduleOrder(r.Host.Now())
}

// batchEnd ends a large batch after some of its rows' arrivals, so that what an election has left is ordered and
// applied at a few times the usual rate. All at once, it would take every core of every replica.
func (p *pendingRows) batchEnd(from, urgentThrough uint64, now time.Duration) uint64 {
	from = max(from, p.head)
	least := max(from+smallBacklog, urgentThrough)
	if least >= p.end {
		return p.end
	}
	oldest := p.at(from).arrived
	until := oldest + max(2*orderEvery, (now-oldest)/4)
	return least + uint64(sort.Search(int(p.end-least), func(i int) bool { return p.at(least+uint64(i)).arrived > until }))
}

// yield lets requests that wait for the lock have it.
func (r *Path) yield() {
	r.config.Lock.Unlock()
	r.config.Lock.Lock()
}

// packEntry adds an entry if any rows are ready, and reports whether it is full.
func (r *Path) packEntry(p *packing) (full bool) {
	data := entry.BeginRows(r.member.AgreedTime())
	head, patience := len(data), r.patience().confirm
	p.position = max(p.position, r.pending.head)
	for prefetched := p.position; p.position < p.end && len(data) < entry.MaxBytes; p.position++ {
		if p.position == prefetched {
			r.pending.prefetchEvents(prefetched, rowsPrefetched)
			prefetched += rowsPrefetched
		}
		row := r.pending.at(p.position)
		if row.appliedAt != 0 || row.orderedIn == p.round {
			continue
		}
		urgent := p.position < r.ordering.urgentThrough
		if !urgent && p.now-row.arrived < patience && !row.receipt.confirmed() {
			p.firstSkipped = min(p.firstSkipped, p.position)
			continue
		}
		row.orderedIn = p.round
		var forward bool
		data, forward = r.appendRow(data, row)
		if forward {
			p.unconfirmed = append(p.unconfirmed, delivery.UnconfirmedRow{Copy: row.copy, Sender: row.sender, Confirmed: row.receipt.confirmed})
		}
	}
	if len(data) > head {
		p.entries = append(p.entries, data)
	}
	return len(data) >= entry.MaxBytes
}

// appendRow appends a row as the log holds it, unless it is applied. An event that its other shards may lack stays whole.
func (r *Path) appendRow(dst []byte, row *pendingRow) (_ []byte, forward bool) {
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
	return event.AppendSlimRow(dst, row.families, row.decode(&e), r.Defs.Needs(row.families)), false
}
