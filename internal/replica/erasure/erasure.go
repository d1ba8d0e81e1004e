// Package erasure takes erased identifiers out of a replica.
//
// The cluster map lists the tombstones, and each shard's leader copies them to its log. From that entry on, a replica
// drops the erased identifiers from every older event that it admits, applies or reads back, and stores their keys under
// new hashes, so they read zero at once. A sweep then takes what is left off the disk.
package erasure

import (
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/membership"
)

// State is the tombstones that the log has.
type State struct {
	List  event.TombstoneList `json:"list"`
	Index uint64              `json:"index"` // the last entry that added some
}

// An Eraser is one replica's part in erasures.
type Eraser struct {
	*core.Core
	member    membership.View
	marker    event.Marker
	state     *State
	recounted func()
	sweep     *sweeper // a new one for each opening of the files
}

// New returns an Eraser. Its owner loads and saves the state, and only the Eraser changes it.
// recounted is called when Flagged has shrunk.
func New(c *core.Core, state *State, marker event.Marker, member membership.View, recounted func()) *Eraser {
	return &Eraser{Core: c, member: member, marker: marker, state: state, recounted: recounted, sweep: new(sweeper)}
}

// Opened follows an opening of the files. Adopt must come next.
func (r *Eraser) Opened(last Swept) { r.sweep, r.Recounted = &sweeper{done: last}, last.tombstones }

// Closed follows the closing of the files.
func (r *Eraser) Closed() { r.sweep.endLongJob() }

// Tick does whatever is due. A damaged log isn't swept.
func (r *Eraser) Tick(logDamaged bool) {
	r.publishTombstones()
	r.sweepIfDue(logDamaged)
}

// publishTombstones makes a leader bring the log up to the map's tombstones, and give back any that the map has lost.
func (r *Eraser) publishTombstones() {
	now := r.Host.Now()
	if r.Shard == cluster.Control || !r.Group.Leading() || now-r.sweep.publishedAt < core.ProposeAgainAfter {
		return
	}
	c := r.coverage()
	if c.Missing != nil {
		r.sweep.publishedAt = now
		r.Group.Propose(append(entry.Encode(entry.Tombstones, uint64(r.state.List.Len())), c.Missing...))
	}
	if c.Extra != nil && r.Node.Map().Resumed != 0 {
		r.sweep.publishedAt = now
		r.Node.Plead(cluster.Plea{Tombstones: c.Extra})
	}
}

// coverage compares the log's tombstones with the map's, once for each change of either.
func (r *Eraser) coverage() *cluster.Coverage {
	m, s := r.Node.Map(), r.sweep
	if of := [...]uint64{m.Resumed, uint64(m.Tombstones.Len()), uint64(r.state.List.Len())}; of != s.coverageOf {
		s.coverage, s.coverageOf = m.Cover(r.state.List), of
	}
	return &s.coverage
}

// Apply applies the body of an entry.Tombstones. If it reports true, Adopt must follow.
func (r *Eraser) Apply(index uint64, body *codec.Reader) (changed bool) {
	t := r.state
	first, list := body.Uvarint(), event.TombstoneList(body.Rest())
	if first > uint64(t.List.Len()) {
		return false
	}
	added := list.From(t.List.Len() - int(first))
	if added.Len() > 0 {
		t.List, t.Index = slices.Concat(t.List, added), index
	}
	return added.Len() > 0
}

// Adopt makes the state's tombstones the core's Erasures. They depend on the fields' names.
func (r *Eraser) Adopt() {
	if r.Erasures = event.NewErasures(r.marker, r.state.List, r.Defs.FieldNames()); r.Erasures != nil {
		r.Files.SetErasures(r.Erasures)
		r.flagErasures()
	}
}

// flagErasures finds the tombstones that the counters haven't been rebuilt for.
func (r *Eraser) flagErasures() {
	r.sweep.flagged = event.NewErasures(r.marker, r.state.List.From(r.Recounted), r.Defs.FieldNames())
}

// Flagged returns the erasures that the counters haven't been rebuilt for, or nil.
func (r *Eraser) Flagged() *event.Erasures { return r.sweep.flagged }

// NoteErased follows an entry that held an erased identifier when it was applied.
func (r *Eraser) NoteErased(index uint64) { r.sweep.erasedAt = index }

// Finished reports that all the map's tombstones have been swept, so that the counters match a recount of the log.
func (r *Eraser) Finished() bool {
	return !r.Unswept() && r.coverage().Missing == nil
}

// Status counts the map's tombstones, from the oldest, that have reached each stage on a replica.
type Status struct {
	Logged int `json:"logged"` // in effect, also after a restart
	Swept  int `json:"swept"`  // gone from the replica's files
}

// Status says how far the tombstones have come. It may be called while the files are closed.
func (r *Eraser) Status() Status {
	if r.Group != nil && r.InEffect() >= r.state.Index {
		r.sweep.logged = r.state.List.Len()
	}
	s := Status{Logged: min(r.sweep.logged, r.state.List.Len())}
	s.Swept = min(r.SweptFor().Len(), s.Logged)
	c := r.coverage()
	return Status{c.Count(s.Logged), c.Count(s.Swept)}
}

// SweptFor returns the tombstones whose identifiers are in none of the replica's files. It may be called while those are closed.
func (r *Eraser) SweptFor() event.TombstoneList {
	most := r.state.List.Len()
	if r.Unswept() {
		most = max(most-1, 0)
	}
	return r.state.List.First(min(r.sweep.done.tombstones, most))
}
