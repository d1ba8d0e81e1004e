package delivery

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/velocity/internal/counters/sieve"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/replica/membership"
)

// An Inbox holds the offers that wait at a leader, by kind and then in order of arrival.
type Inbox struct {
	*core.Core
	member    membership.View
	forwarder *Forwarder
	node      Node
	fence     func() uint32 // the definitions of the last one in the log

	list          []queuedOffer
	backfillSince time.Duration // when the oldest Backfill came, or zero
	restsUntil    time.Duration // it takes no Backfill before
	packing       bool
	importsTurn   bool // a Backfill has been taken since any import was
	keysBehind    bool // the offers wait for the keys' queues
	taking        taking

	shortSince time.Duration // since when the views have been short of memory, or zero
}

type queuedOffer struct {
	Offer
	arrived, expires time.Duration
	entries          int // once it is packed
}

// taking is the offers that have left the list in one term, and haven't been acknowledged.
type taking struct {
	term         uint64
	expires      map[ticket]time.Duration
	answered     map[ticket]time.Duration // Backfills whose repeats may still come, and until when
	lastDelivery uint64                   // the last entry that was proposed for one
	unapplied    []proposal
}

// A proposal is the entries of one step.
type proposal struct {
	last  uint64
	bytes int
	rows  sieve.Step
}

// bytesAfter returns the size of the steps that end after an entry, and forgets the others.
func (t *taking) bytesAfter(applied uint64) (bytes int) {
	t.unapplied = slices.DeleteFunc(t.unapplied, func(p proposal) bool { return p.last <= applied })
	for _, p := range t.unapplied {
		bytes += p.bytes
	}
	return bytes
}

// stepsAfter returns the rows of the steps that end after an entry.
func (t *taking) stepsAfter(applied uint64) (steps []sieve.Step) {
	for _, p := range t.unapplied {
		if p.last > applied {
			steps = append(steps, p.rows)
		}
	}
	return steps
}

// NewInbox returns an empty one.
func NewInbox(c *core.Core, member membership.View, forwarder *Forwarder, node Node, fence func() uint32) *Inbox {
	return &Inbox{Core: c, member: member, forwarder: forwarder, node: node, fence: fence}
}

// Receive queues an offer, or passes it on to the leader.
func (q *Inbox) Receive(from cluster.NodeID, m Offer) {
	if !q.Raft.Leading() {
		if leader := q.Raft.Leader(); leader != 0 && from == m.Origin {
			q.Send(core.NodeOf(leader), m)
		}
		return
	}
	malformed := m.Kind > ImportHome || m.Kind == Delivery && entry.CountRows(m.Rows) == 0 // the other kinds are checked as they are packed
	if q.member.Defined() && m.Definitions <= q.Defs.Version && !q.outdated(m) && q.HasCounters() && !malformed {
		q.queue(queuedOffer{Offer: m, arrived: q.Host.Now(), expires: q.Host.Now() + m.Kind.keptFor()})
		q.TakeIfDue()
	}
}

// outdated reports an offer whose origin must divide the rows again, under a later map. Some keys may have other shards now,
// whose giver has passed on all that it ever will. Or the cluster may be a standby, which only a map from after the fence can tell.
func (q *Inbox) outdated(m Offer) bool {
	layout := q.Node.Map()
	mayBeFenced := m.Kind == ImportHome && max(m.Definitions, layout.Features.Version) < q.fence()
	return m.Definitions < q.Defs.Routing.Since || m.IsFencedBy(layout) || mayBeFenced
}

// underWay returns the offers that are being taken in this term. An earlier term's may never be acknowledged.
func (q *Inbox) underWay() *taking {
	if term := q.Raft.Term(); q.taking.term != term || q.taking.expires == nil {
		q.taking = taking{term: term, expires: map[ticket]time.Duration{}, answered: map[ticket]time.Duration{}}
	}
	return &q.taking
}

func (q *Inbox) queue(m queuedOffer) {
	if _, isTaken := q.underWay().expires[m.ticket()]; isTaken {
		return
	}
	if _, isAnswered := q.underWay().answered[m.ticket()]; isAnswered {
		q.node.Taken(m.Origin, m.Token)
		return
	}
	if i := slices.IndexFunc(q.list, func(other queuedOffer) bool { return other.ticket() == m.ticket() }); i >= 0 {
		q.list[i].expires = max(q.list[i].expires, m.expires)
		return
	}
	place := len(q.list)
	for place > 0 && q.list[place-1].Kind > m.Kind {
		place--
	}
	q.list = slices.Insert(q.list, place, m)
	if m.Kind == Backfill {
		q.backfillSince = cmp.Or(q.backfillSince, q.Host.Now())
	}
}

// Tick drops the offers that their origins have given up, and passes the rest on if another replica leads now.
func (q *Inbox) Tick() {
	now := q.Host.Now()
	q.taking.bytesAfter(q.Applied) // which lets go of the others' rows
	q.list = slices.DeleteFunc(q.list, func(m queuedOffer) bool { return m.expires < now })
	maps.DeleteFunc(q.taking.expires, func(_ ticket, expires time.Duration) bool { return expires < now })
	maps.DeleteFunc(q.taking.answered, func(_ ticket, until time.Duration) bool { return until < now })
	if q.Raft.Leading() {
		q.TakeIfDue()
		return
	}
	for _, m := range q.list {
		q.Receive(m.Origin, m.Offer)
	}
	q.list = nil
}

// TakeIfDue starts a job that packs a step's worth of offers into entries. It should follow each entry that is applied.
func (q *Inbox) TakeIfDue() {
	if q.packing || len(q.list) == 0 {
		return
	}
	step := q.nextOffers()
	if len(step) == 0 {
		return
	}
	q.packing = true
	for _, m := range step {
		q.underWay().expires[m.ticket()] = q.Host.Now() + LongestOffer
	}
	packer := &entry.Packer{Time: q.member.AgreedTime(), Erasures: q.Erasures}
	open, term, unapplied := q.Files, q.Raft.Term(), q.underWay().stepsAfter(q.Applied)
	q.Counters.Sieve(q.toSieve(step), q.forwarder.replica.Trust(), func(v *sieve.Sieve) {
		q.pack(open, &packing{packer, term, step, nil}, v, unapplied)
	})
}

// A packing is a step on its way into entries.
type packing struct {
	*entry.Packer
	term   uint64 // whose proposals it relies on
	offers []queuedOffer
	rows   sieve.Step
}

func (q *Inbox) pack(open *files.Set, p *packing, v *sieve.Sieve, unapplied []sieve.Step) {
	open.Jobs.Run(host.Urgent, func() error {
		var lacking []sieve.List
		lacking, p.rows = v.Lacking(unapplied)
		p.offers = packOffers(p.Packer, p.offers, lacking)
		return nil
	}, func(error) {
		if q.packing = false; q.Files == open && q.IsRunning() {
			q.propose(p)
			q.TakeIfDue()
		}
	})
}

// CountersProgressed follows a fall in the counters' QueuedBulk.
func (q *Inbox) CountersProgressed() {
	if q.keysBehind {
		q.TakeIfDue()
	}
}

// knowsItsLog reports that the replica leads, and has applied what earlier leaders proposed.
func (q *Inbox) knowsItsLog() bool {
	at := q.Raft.Position()
	return q.Raft.Leading() && at.AppliedTerm == at.Term
}

// propose queues the offers again if the leader, the ranges or the tombstones have changed while they were packed.
func (q *Inbox) propose(p *packing) {
	step, packer := p.offers, p.Packer
	outdated := func(m queuedOffer) bool { return q.outdated(m.Offer) }
	if !q.knowsItsLog() || q.Raft.Term() != p.term || q.Erasures != packer.Erasures || len(step) == 0 || slices.ContainsFunc(step, outdated) {
		for _, m := range step {
			delete(q.taking.expires, m.ticket())
			q.queue(m)
		}
		q.list = slices.DeleteFunc(q.list, outdated)
		return
	}
	last, ok := q.Raft.Propose(packer.Entries...)
	if !ok { // their origins repeat them
		for _, m := range step {
			delete(q.taking.expires, m.ticket())
		}
		return
	}
	if step[0].Kind == Delivery {
		q.underWay().lastDelivery = last
	}
	index, proposed := last-uint64(len(packer.Entries)), proposal{last: last, rows: p.rows}
	for _, data := range packer.Entries {
		proposed.bytes += len(data)
	}
	q.underWay().unapplied = append(q.underWay().unapplied, proposed)
	for _, m := range step {
		first := index + 1
		index += uint64(m.entries)
		m.Rows = nil // the waits that follow must not keep them in memory
		q.acknowledge(m.Offer, first, index)
	}
}

// mayTake reports whether an offer may join a step that has so many bytes already.
func (q *Inbox) mayTake(m queuedOffer, taken int) bool {
	switch {
	case !q.member.Led(q.Host.Now()): // a leader that is cut off would log every repeat of an offer
		return false
	case q.Raft.Congested() || !q.roomForBulk(taken):
		return false
	case m.Kind == Delivery: // one slow peer mustn't keep events from their keys
		return q.logShowsWhatIsHeld(m.arrived) && !q.member.MajorityShortOfMemory()
	case m.Kind == ImportHome && q.needsFullDisk(): // which the log would fill
		return false
	case m.Kind == Backfill:
		ripe := taken > 0 || q.Host.Now()-q.backfillSince >= backfillPatience || q.backfillsFillAnOffer()
		return ripe && q.Raft.Unapplied() < q.idleUnapplied() && q.Host.Now() >= q.restsUntil && !q.member.PeerShortOfMemory()
	}
	ahead := q.Raft.Unapplied()
	return (ahead < ImportStep || ahead < q.idleUnapplied() && q.Counters.Idle()) && !q.member.PeerShortOfMemory()
}

// needsFullDisk reports that the shard has no majority without a disk that takes no writes, which may be this leader's.
func (q *Inbox) needsFullDisk() bool {
	return q.member.TooFewStore(q.Host.Now()) || q.Files.Space.NearlyFull() && !q.member.OthersTakeWrites()
}

// holdsUpRestore reports that a standby's restore has waited long enough. Nothing paces a Backfill there, so it would keep the log full.
func (q *Inbox) holdsUpRestore() bool {
	now := q.Host.Now()
	return q.Node.Map().Coverage.Standby != nil &&
		slices.ContainsFunc(q.list, func(m queuedOffer) bool { return m.Kind > Backfill && now-m.arrived >= core.TickEvery })
}

// idleUnapplied returns the replica's share of mostIdleUnapplied.
func (q *Inbox) idleUnapplied() int {
	return max(mostIdleUnapplied/SeatsOfANode(q.Node.Map()), ImportStep)
}

func (q *Inbox) backfillsFillAnOffer() bool {
	size := 0
	for _, m := range q.list {
		if m.Kind == Backfill {
			size += len(m.Rows)
		}
	}
	return size >= PacedStep
}

// logShowsWhatIsHeld reports that the writes from before a time have been applied, and so have the earlier deliveries.
// Only then can a sieve tell what the shard lacks.
func (q *Inbox) logShowsWhatIsHeld(since time.Duration) bool {
	oldest, exists := q.Unlogged.Oldest()
	return (!exists || oldest > since) && q.Applied >= q.underWay().lastDelivery
}

// roomForBulk reports that one more offer wouldn't make this replica decline live writes.
// The counters have yet to see the rows that have been taken for this step, and those that wait to be applied.
func (q *Inbox) roomForBulk(taken int) bool {
	growth := growthOf(taken + q.underWay().bytesAfter(q.Applied))
	return int64(taken+q.Raft.Unapplied()+growth) <= max(q.Counters.RoomForBulk(), 0) && !q.ShortOfMemory()
}

func (q *Inbox) nextOffers() (step []queuedOffer) {
	if !q.knowsItsLog() {
		return nil
	}
	// Rows that wait for the disk have been applied, but a request on their key is still behind them.
	queued := q.Counters.QueuedBulk()
	if q.keysBehind = queued > 0 && queued+q.Raft.Unapplied() >= ImportStep; q.keysBehind {
		return nil
	}
	size := 0
	var waits [ImportHome + 1]bool // the rest of a kind wait behind its first
	// Backfills go first, and would otherwise keep all the room for as long as they last.
	waits[Backfill] = q.importsTurn && q.list[len(q.list)-1].Kind >= ImportRest || q.holdsUpRestore()
	q.list = slices.DeleteFunc(q.list, func(m queuedOffer) bool {
		if size >= ImportStep || waits[m.Kind] || !q.mayTake(m, size) {
			waits[m.Kind] = true
			return false
		}
		step, size = append(step, m), size+len(m.Rows)
		q.importsTurn = m.Kind == Backfill || m.Kind == Delivery && q.importsTurn
		q.restAfter(m.Offer)
		return true
	})
	if !slices.ContainsFunc(q.list, func(m queuedOffer) bool { return m.Kind == Backfill }) {
		q.backfillSince = 0
	}
	return step
}

// restAfter paces the rows of moving keys. Many givers may be offering them, none of which can see how requests fare here.
func (q *Inbox) restAfter(m Offer) {
	if m.Kind != Backfill || !q.Defs.Resharding() {
		return
	}
	cost, retires := len(m.Rows), func(s cluster.Shard) bool { return q.Defs.Routing.Retires(s.ID) }
	if slices.ContainsFunc(q.Node.Map().Shards, retires) {
		cost *= OldCopyCost
	} else if !q.Defs.Routing.WritesTwice() { // a new shard has no requests yet
		return
	}
	q.restsUntil = max(q.restsUntil, q.Host.Now()-core.TickEvery) + q.node.RestAfter(cost)
}

// packOffers gives each offer at least one entry of its own, and returns those that are well formed.
// It packs only the rows that the shard lacks.
func packOffers(p *entry.Packer, step []queuedOffer, lacking []sieve.List) (packed []queuedOffer) {
	for i, m := range step {
		before := len(p.Entries)
		p.Begin()
		if event.EachRow(lacking[i].Rows, p.Add) != nil {
			p.Entries = p.Entries[:before]
			continue
		}
		m.entries = len(p.Entries) - before
		packed = append(packed, m)
	}
	return packed
}

// acknowledge tells an offer's origin once the entries that were just proposed for it have had their effect.
func (q *Inbox) acknowledge(m Offer, first, last uint64) {
	term, id, expires := q.Raft.Term(), q.member.ID(), q.Host.Now()+LongestOffer
	// An entry applied while its proposer still leads the same term is the one that was proposed.
	applied := func() bool { return q.Applied >= last && q.member.ID() == id && q.Raft.Term() == term }
	taken := func() {
		delete(q.taking.expires, m.ticket())
		if m.Kind == Backfill && q.taking.term == term {
			q.taking.answered[m.ticket()] = q.Host.Now() + m.Kind.keptFor()
		}
		q.node.Taken(m.Origin, m.Token)
	}
	if m.Kind != ImportHome {
		// No replica holds these rows outside its log, so a read is sure to count them only once a majority has applied them.
		q.Waiters.Add(applied, expires, func() {
			q.Waiters.Add(func() bool { return q.member.SavedByMajority(last) }, expires, taken)
		})
		return
	}
	e := q.forwarder.expectDirect(m, first, last)
	q.Waiters.Add(applied, expires, func() {
		if q.Defs.Version == m.Definitions {
			taken()
			return
		}
		// The origin knows nothing of the newer groups, and their backfill may have ended before these entries.
		e.abandon()
		q.Waiters.Add(func() bool { return q.forwarder.DeliveredThrough(last) }, expires, taken)
	})
}
