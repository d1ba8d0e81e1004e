package shard

import (
	"slices"
	"sort"
	"time"

	"example.com/velocity/internal/event"
	"example.com/velocity/internal/host"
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
		o.term, o.leader, o.handed, o.covered, o.proposed = term, leader, 0, 0, 0
		o.round, o.movedAt = o.round+1, r.Host.Now() // a new leader has the rows too, and gets time to order them
	}
	switch {
	case r.pending.span() == 0 || r.defs == nil || o.leader == 0:
	case o.leader != r.id:
		r.push()
	case o.dueAt == 0 && !o.building && !r.group.Congested():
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
	unconfirmed   []unconfirmedRow
}

// order proposes the rows that are ready. It releases the lock between entries.
func (r *Replica) order() {
	o, group := &r.ordering, r.group
	now := r.Host.Now()
	term, id, end := o.term, r.id, r.pending.batchEnd(o.covered, o.urgentThrough, now)
	p := packing{round: o.round, now: now, position: o.handed, end: end, firstSkipped: end}
	sameTerm := func() bool { return r.group == group && r.id == id && group.Term() == term }
	o.building = true
	for sameTerm() && len(p.entries)*maxEntryBytes < maxOfferBytes && r.packEntry(&p) {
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
		r.courier.expectConfirmations(p.unconfirmed, o.proposed)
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
func (r *Replica) yield() {
	r.Unlock()
	r.Lock()
}

// packEntry adds an entry if any rows are ready, and reports whether it is full.
func (r *Replica) packEntry(p *packing) (full bool) {
	entry := beginRowsEntry(r.agreedTime())
	head, patience := len(entry), r.patience().confirm
	p.position = max(p.position, r.pending.head)
	for prefetched := p.position; p.position < p.end && len(entry) < maxEntryBytes; p.position++ {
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
		entry, forward = r.appendRow(entry, row)
		if forward {
			p.unconfirmed = append(p.unconfirmed, unconfirmedRow{sentCopy: sentCopy{row.copy, row.sender}, receipt: row.receipt})
		}
	}
	if len(entry) > head {
		p.entries = append(p.entries, entry)
	}
	return len(entry) >= maxEntryBytes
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
	return event.AppendSlimRow(dst, row.families, row.decode(&e), r.defs.Needs(row.families)), false
}
