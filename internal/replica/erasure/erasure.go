// Package erasure takes erased identifiers out of a replica.
//
// The cluster map names a sequence of tombstones, and each shard's leader copies them to its log. From that entry on, a replica
// drops the erased identifiers from every older event that it admits, applies or reads back, and stores their keys under
// new hashes, so they read zero at once. Three steps follow, while it serves:
//
//	members.go  finds the keys that had an erased member, so that only those are flagged. foresee.go has the leader wait for that
//	amend.go    corrects the counters, which ends the flags
//	sweep.go    takes what is left off the disk
package erasure

import (
	"time"

	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/membership"
)

// An Eraser is one replica's part in erasures.
type Eraser struct {
	*core.Core
	member  membership.View
	marker  event.Marker
	state   *State
	amended func()

	logged      int // so many tombstones are in effect
	publishedAt time.Duration
	flagged     *event.Erasures // those that the counters haven't been amended for, or nil
	drain       drain
	awaited     *event.Sequence // by CaughtUp

	// Each opening of the files has new ones.
	finder    *finder
	foresight foresight
	amender   *amender
	sweep     *sweeper
}

// New returns an Eraser. Its owner loads and saves the state, and only the Eraser changes it.
// amended is called when Flagged has shrunk.
func New(c *core.Core, state *State, marker event.Marker, member membership.View, amended func()) *Eraser {
	return &Eraser{Core: c, member: member, marker: marker, state: state, amended: amended, amender: new(amender), sweep: new(sweeper)}
}

// Opened follows an opening of the files, which have some runs. Adopt must come next.
func (r *Eraser) Opened(last Swept, found runs.Set) {
	r.finder, r.amender, r.sweep = new(finder), &amender{inherits: r.Files.Log.Last() == 0}, &sweeper{done: last}
	r.foresight = foresight{peers: map[cluster.NodeID]Searched{}, waitsSince: r.Host.Now()}
	r.logged, r.flagged, r.Amended = 0, nil, 0
	switch {
	case r.Shard == cluster.Control:
	case len(found) == 0: // so all will be counted with every tombstone
		r.Amended = r.state.sequence.Len()
	default:
		r.Amended = min(r.Files.Runs.Amended, r.state.sequence.Len())
	}
}

// Tick does whatever is due. A damaged log isn't searched. Counts that are in doubt may have what no sweep would find.
func (r *Eraser) Tick(logDamaged, countsInDoubt bool) {
	if r.HasCounters() {
		if r.Counters.Stuck() {
			r.amender.giveUpTurn()
		}
		r.Files.TrimRecentKeys(r.Counters.Memory() / memoryPerIndexByte)
		if r.Files.Amended.Load().Through() < r.scrubbable() {
			r.allowScrubbing()
		}
		r.findMembersIfDue()
		r.foreseeIfDue()
	}
	r.followDrain()
	r.publishTombstones()
	if !logDamaged && r.Defs != nil && r.Saved >= r.state.Index {
		r.amendIfDue()
		if !countsInDoubt {
			r.sweepIfDue()
		}
	}
}

// publishTombstones makes a leader bring the log up to the map's tombstones, and give back any that the map has lost.
func (r *Eraser) publishTombstones() {
	now := r.Host.Now()
	if r.Shard == cluster.Control || !r.Raft.Leading() || now-r.publishedAt < core.ProposeAgainAfter {
		return
	}
	m, logged := r.Node.Map(), r.state.sequence
	if missing := r.loggable(m.Tombstones).Without(logged); missing != nil {
		r.publishedAt = now
		r.Raft.Propose(append(entry.Encode(entry.Tombstones, uint64(logged.Len())), missing...))
	}
	if m.Resumed != 0 && m.HasTombstones() && !logged.Within(m.Tombstones) {
		r.publishedAt = now
		r.Node.RequestChange(cluster.ChangeRequest{Tombstones: logged.Without(m.Tombstones)})
	}
}

// Apply applies the body of an entry.Tombstones. If it reports true, Adopt must follow.
func (r *Eraser) Apply(index uint64, body *codec.Reader) (changed bool) {
	t := r.state
	first, list := body.Uvarint(), event.TombstoneList(body.Rest())
	if first > uint64(t.sequence.Len()) {
		return false
	}
	added := list.From(t.sequence.Len() - int(first))
	if added.Len() > 0 {
		next := t.sequence.With(added)
		if r.keepFound(next) {
			r.Counters.Foreseen(r.finder.found)
			r.finder.handedOn = true
		}
		t.Set(next)
		t.Index, r.publishedAt, r.foresight.waitsSince = index, 0, r.Host.Now()
	}
	return added.Len() > 0
}

// Adopt makes the state's tombstones the core's Erasures. They depend on the fields' names, abandoned ones too.
func (r *Eraser) Adopt() {
	if r.Shard == cluster.Control {
		return
	}
	r.Erasures = r.state.sequence.Erasures(r.marker, 0, r.Heritage.ForTombstones())
	if r.Erasures != nil {
		r.Files.SetErasures(r.Erasures)
		r.flagErasures()
	}
}

// flagErasures finds the tombstones that the counters haven't been amended for.
func (r *Eraser) flagErasures() {
	r.flagged = r.state.sequence.Erasures(r.marker, r.Amended, r.Heritage.ForTombstones())
	r.allowScrubbing()
}

// allowScrubbing lets the log lose the identifiers that neither an amendment nor an audit needs.
func (r *Eraser) allowScrubbing() {
	r.Files.Amended.Store(r.state.sequence.First(r.scrubbable()).Erasures(r.marker, 0, r.Heritage.ForTombstones()))
}

func (r *Eraser) scrubbable() int { return r.Files.Audits.Scrubbable(r.Amended) }

// Flagged returns the erasures that the counters haven't been amended for, or nil.
func (r *Eraser) Flagged() *event.Erasures { return r.flagged }

// NoteErased follows an entry that held an erased identifier when it was applied. It reports whether the state must be saved,
// which it needn't be while a sweep that is yet to begin is owed already.
func (r *Eraser) NoteErased(index uint64) (changed bool) {
	covered := max(r.sweep.done.through, r.sweep.target.through)
	changed = r.state.Returned <= covered && covered < index
	r.state.Returned = max(r.state.Returned, index)
	return changed
}

// Finished reports that the counters have been amended for all the map's tombstones, and so match a recount of the log.
func (r *Eraser) Finished() bool {
	m := r.Node.Map()
	return r.flagged == nil && m.HasTombstones() && m.Tombstones.Within(r.state.sequence)
}

// CaughtUp is Finished for the tombstones that the map had when it was first called, since more may never stop coming.
func (r *Eraser) CaughtUp() bool {
	m := r.Node.Map()
	if !m.HasTombstones() {
		return false
	} else if r.awaited == nil || !m.Tombstones.Reaches(r.awaited.Place()) {
		r.awaited = new(m.Tombstones)
	}
	return r.awaited.Within(r.state.sequence.First(r.Amended))
}

// Status counts the map's tombstones, from the oldest, that have reached each stage on a replica.
type Status struct {
	Logged  int `json:"logged"`  // in effect, also after a restart
	Drained int `json:"drained"` // the log has every write that it took without knowing of them
	Swept   int `json:"swept"`   // gone from the replica's files
}

// Status says how far the tombstones have come. It may be called while the files are closed.
func (r *Eraser) Status() Status {
	if r.Raft != nil && r.InEffect() >= r.state.Index {
		r.logged = r.state.sequence.Len()
	}
	s := Status{Logged: min(r.logged, r.state.sequence.Len())}
	s.Swept = min(r.swept(), s.Logged)
	ofMap := r.Node.Map().Tombstones
	return Status{
		Logged: ofMap.CountIn(r.state.sequence, s.Logged), Swept: ofMap.CountIn(r.state.sequence, s.Swept),
		Drained: ofMap.CountIn(r.drain.done, r.drain.done.Len()),
	}
}

// SweptFor returns the tombstones whose identifiers are in none of the replica's files. It may be called while those are closed.
func (r *Eraser) SweptFor() event.TombstoneList { return r.state.sequence.List(0, r.swept()) }

func (r *Eraser) swept() int {
	most := r.state.sequence.Len()
	if r.unswept() {
		most = max(most-1, 0)
	}
	return min(r.sweep.done.tombstones, most)
}
