package ordering

import (
	"iter"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/transport/wire"
)

const (
	// An entry is proposed once it has entryBytes, or its first frame has waited for gatherFor. Small and steady proposals
	// keep the loop free.
	entryBytes = 48 << 10
	// An entry costs three replicas a sync and a dozen messages, and the more shards there are, the fewer frames reach each.
	gatherPerShard, longestGather = 20 * time.Millisecond, 300 * time.Millisecond
)

// A Member is what an Orderer needs of a membership.View.
type Member interface {
	ID() uint64
	AgreedTime() int64
	AppliedBy(cluster.NodeID) uint64
}

// An Orderer has one replica's unlogged writes, which outlast its files. It belongs to the loop.
type Orderer struct {
	*core.Core
	member Member
	queue  queue
	task   host.Task

	term, leader  uint64 // Raft's, when the writes before the place handed were proposed or pushed
	handed        uint64
	gathered      int    // about the bytes of the writes after those
	urgentThrough uint64 // somebody waits for the writes before this place
	timerAt       time.Duration
	pushing       pushing
	entry         []byte   // scratch
	chosen        []*Write // likewise
}

// New returns an Orderer with no writes.
func New(c *core.Core, member Member) *Orderer {
	o := &Orderer{Core: c, member: member}
	o.task = c.Host.NewTask(host.OnLoop, c.WhileRunning(o.hand))
	return o
}

// Add takes a write that has just come to be held.
func (o *Orderer) Add(w *Write) {
	o.queue.add(w)
	if !o.IsRunning() || o.leader != o.member.ID() {
		return
	}
	if o.gathered += len(w.Rows); o.gathered >= entryBytes {
		o.task.Wake()
	} else {
		o.wakeBy(w.Arrived + o.gatherFor())
	}
}

func (o *Orderer) gatherFor() time.Duration {
	return min(time.Duration(max(len(o.Node.Map().Shards), 1))*gatherPerShard, longestGather)
}

// Logged says that an entry with the write has been applied. Advance must follow, once all of that entry is.
func (o *Orderer) Logged(w *Write, index uint64) {
	o.queue.markLogged(w, index)
	o.queue.forget(o.Saved)
}

// LogLost says that the entries which were applied are gone.
func (o *Orderer) LogLost() { o.queue.forget(entry.NoIndex) }

// DropThrough drops the writes up to the last that has one of the ids, if any has. The waits for them end at the next Advance.
func (o *Orderer) DropThrough(ids []wire.FrameID) (found bool) {
	named := map[wire.FrameID]bool{}
	for _, id := range ids {
		named[id] = true
	}
	for _, w := range slices.Backward(slices.Collect(o.Writes())) {
		if found = found || named[w.ID]; found {
			o.Logged(w, 0)
		}
	}
	return found
}

// NewestID returns the id of the latest write, logged or not.
func (o *Orderer) NewestID() wire.FrameID { return o.queue.newestID }

// Unsaved returns the writes that a restart might not find in the log: the unlogged ones, and those that were applied just now.
func (o *Orderer) Unsaved() (writes []*Write) {
	o.queue.forget(o.Saved)
	for _, w := range o.queue.unsaved.From(0) {
		writes = append(writes, w)
	}
	return slices.AppendSeq(writes, o.Writes())
}

// Advance ends the waits for the writes that are logged now.
func (o *Orderer) Advance() {
	if o.queue.passBarriers(); o.gathered >= entryBytes {
		o.task.Wake()
	}
}

// Writes yields the unlogged writes, oldest first.
func (o *Orderer) Writes() iter.Seq[*Write] {
	return func(yield func(*Write) bool) {
		for _, w := range o.queue.writes.From(0) {
			if !w.logged && !yield(w) {
				return
			}
		}
	}
}

// Bytes returns the size of the unlogged writes' rows.
func (o *Orderer) Bytes() int { return o.queue.bytes }

// Frames returns how many writes are unlogged.
func (o *Orderer) Frames() int { return o.queue.frames }

// Rows returns how many rows the unlogged writes have.
func (o *Orderer) Rows() int { return o.queue.rows }

// Scrub takes the identifiers that the replica knows to be erased out of the unsaved writes.
func (o *Orderer) Scrub() {
	for _, w := range o.Unsaved() {
		if scrubbed := entry.Scrubbed(o.Erasures, w.Rows); scrubbed != nil {
			if !w.logged {
				o.queue.bytes += len(scrubbed) - len(w.Rows)
			}
			w.Rows = scrubbed
		}
	}
}

// Oldest implements core.Unlogged.
func (o *Orderer) Oldest() (arrived time.Duration, exists bool) {
	if o.queue.writes.Len() == 0 {
		return 0, false
	}
	return o.queue.oldest().Arrived, true
}

// Late reports that the oldest write has waited longer than a shard that keeps up takes to log one.
func (o *Orderer) Late() bool {
	const commitWithin = 200 * time.Millisecond
	arrived, exists := o.Oldest()
	return exists && o.Host.Now()-arrived > wire.ConfirmationWait(o.Node.Map())+o.gatherFor()+commitWithin
}

// Newest returns when the latest write arrived, logged or not.
func (o *Orderer) Newest() time.Duration { return o.queue.newest }

// WhenApplied implements core.Unlogged.
func (o *Orderer) WhenApplied(urgent bool, expires time.Duration, then func()) {
	if o.queue.writes.Len() == 0 {
		then()
		return
	}
	if o.queue.barriers = append(o.queue.barriers, barrier{o.queue.end(), expires, then}); urgent {
		o.hurry()
	}
}

func (o *Orderer) hurry() {
	o.urgentThrough = o.queue.end()
	o.task.Wake()
}

// GroupRestarted says that Raft has forgotten what was proposed.
func (o *Orderer) GroupRestarted() { o.term = 0 }

// Tick does whatever is due.
func (o *Orderer) Tick() {
	o.queue.forget(o.Saved)
	o.queue.expireBarriers(o.Host.Now())
	o.hand()
}

func (o *Orderer) wakeBy(at time.Duration) {
	if o.timerAt != 0 && o.timerAt <= at {
		return
	}
	o.timerAt = at
	o.Host.After(at-o.Host.Now(), func() {
		if o.timerAt == at {
			o.timerAt = 0
			o.task.Wake()
		}
	})
}

func (o *Orderer) hand() {
	if term, leader := o.Raft.Term(), o.Raft.Leader(); term != o.term || leader != o.leader {
		o.term, o.leader, o.handed, o.gathered, o.pushing = term, leader, 0, o.queue.bytes, pushing{since: o.Host.Now()}
		o.queue.forgetProposals()
	}
	switch {
	case o.queue.writes.Len() == 0 || o.Defs == nil || o.leader == 0:
	case o.leader != o.member.ID():
		o.gathered = 0
		o.push()
	default:
		for more := true; more && o.mayPropose(); {
			more = o.propose() && o.Host.Now() < o.Host.TurnEnds()
		}
	}
}

// mayPropose has a new leader first apply what earlier ones proposed. Until then it can't tell which writes its log has,
// and each election would add the whole backlog again.
func (o *Orderer) mayPropose() bool {
	at := o.Raft.Position()
	return at.AppliedTerm == at.Term && !o.Raft.Congested()
}

// readyAt returns when a write may be logged. One that other shards may lack first waits for word that they have it.
func (o *Orderer) readyAt(w *Write, place uint64) time.Duration {
	if w.Delivered || w.Lacking != nil || place < o.urgentThrough {
		return w.Arrived
	}
	return w.Arrived + wire.ConfirmationWait(o.Node.Map())
}

// ready returns about an entry's worth of the writes that may be proposed. It passes over those that wait for a
// confirmation: if the rest waited behind a dead caller's, they would all reach the stream at once.
func (o *Orderer) ready(now time.Duration) (writes []*Write, size int) {
	for i, w := range o.queue.from(o.handed) {
		if size >= entryBytes {
			break
		}
		if !w.logged && !w.proposed && o.readyAt(w, o.handed+uint64(i)) <= now {
			o.chosen, size = append(o.chosen, w), size+len(w.Rows)+frameRoom
		}
	}
	return o.chosen, size
}

// propose makes one entry, if one is due, and reports whether another may be.
func (o *Orderer) propose() (more bool) {
	o.handed = o.queue.firstUnproposed(o.handed)
	now := o.Host.Now()
	o.chosen = o.chosen[:0]
	writes, size := o.ready(now)
	defer clear(writes)
	oldest := now
	for _, w := range writes {
		oldest = min(oldest, w.Arrived)
	}
	if size < entryBytes && now-oldest < o.gatherFor() && o.handed >= o.urgentThrough {
		if o.gathered = size; o.handed < o.queue.end() {
			o.wakeBy(oldest + o.gatherFor())
		}
		return false
	}
	o.entry = entry.AppendFramesHead(o.entry[:0], o.member.AgreedTime())
	for _, w := range writes {
		o.entry = w.Append(o.entry)
	}
	proposed := o.Raft.ProposeReusable(o.entry)
	clear(o.entry) // its rows may be erased later
	if !proposed {
		return false
	}
	for _, w := range writes {
		w.proposed = true
	}
	o.handed, o.gathered = o.queue.firstUnproposed(o.handed), 0
	if more = o.handed < o.queue.end(); more {
		o.task.Wake()
	}
	return more
}

// frameRoom is enough for all of a frame but its rows.
const frameRoom = 32
