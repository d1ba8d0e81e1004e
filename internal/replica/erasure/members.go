package erasure

import (
	"cmp"
	"errors"
	"time"

	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/entry"
)

// Until the counters are amended, a read must flag the keys that have an erased member. Without a search, every read of a
// distinct count would look for the members of every such tombstone. So a replica searches its rows for those keys, as soon
// as the map has the tombstones.

const (
	// The keys that have an erased member may take this share of the memory.
	memoryPerMemberByte = 32
	// The index of the entries that await packing may take this share. It needs 4 bytes for an identifier.
	memoryPerIndexByte = 8
	// Searches begin searchGap apart, and the tombstones that come meanwhile share the next.
	// The batches of one list reach the map within that time of each other.
	searchGap = time.Second
)

// A finder keeps a replica's searches.
type finder struct {
	found    inline.ErasedMembers // for tombstones that the log has
	handedOn bool                 // to the counters
	search   *search              // nil unless one is running, or has ended for tombstones that the log lacks
	inMap    int                  // tombstones, at the last tick
	nextDue  time.Duration
	// A search for so many tombstones has failed, so the next waits until those are amended.
	gaveUpFor int
}

// A search goes on from round to round, each for the tombstones that have come since the last.
type search struct {
	defs     *feature.Set
	sequence event.Sequence // that of the latest round
	running  bool
	took     time.Duration        // by the last round that has ended
	found    inline.ErasedMembers // by that round
	watch    *inline.MemberSearch // of the rows that have been counted since, or nil in the first round
}

// searched returns for how many tombstones the replica has searched.
func (r *Eraser) searched() int {
	if s := r.finder.search; s != nil && s.defs == r.Defs {
		return max(s.found.Through, r.Amended)
	}
	return max(r.finder.found.Through, r.Amended)
}

// AwaitsSearch reports that the replica flags keys which its peers probably don't, until its search has ended.
func (r *Eraser) AwaitsSearch() bool {
	return r.flagged != nil && r.Counters.FlagsEveryKey() && r.searches()
}

// searches reports that the replica has a reason to search, and can.
func (r *Eraser) searches() bool {
	if r.Defs == nil || !r.HasCounters() || r.Counters.Retired() || r.finder.gaveUpFor > r.Amended {
		return false
	}
	fields, _ := r.Defs.ErasableMembers()
	return fields != 0
}

// foresees reports that it searches for the map's tombstones before the log has them.
func (r *Eraser) foresees(ofMap event.Sequence) bool {
	logged := r.state.sequence
	return ofMap.Len() > logged.Len() && r.member.Serving() && r.searches() && ofMap.Reaches(logged.Place())
}

// holdsFor reports that a search is for the present definitions, and for the tombstones that a log has or may yet get.
func (r *Eraser) holdsFor(s *search, logged event.Sequence) bool {
	return s.defs == r.Defs && (s.sequence.Reaches(logged.Place()) || logged.Reaches(s.sequence.Place()))
}

func (r *Eraser) findMembersIfDue() {
	f, ofMap, logged, now := r.finder, r.Node.Map().Tombstones, r.state.sequence, r.Host.Now()
	if added := ofMap.Len() - f.inMap; added > 0 && added%event.BatchTombstones == 0 { // so that a list is searched for once
		f.nextDue = now + searchGap
	}
	f.inMap = ofMap.Len()
	if s := f.search; s != nil {
		isLogged := logged.Reaches(s.sequence.Place())
		if !r.holdsFor(s, logged) || isLogged && !s.running || !isLogged && !ofMap.Reaches(s.sequence.Place()) {
			r.endSearch()
		}
	}
	if f.found.Through > 0 && !f.handedOn {
		f.handedOn = r.Counters.Narrow(f.found)
	}
	switch {
	case now < f.nextDue || f.search != nil && f.search.running:
	case r.foresees(ofMap):
		if ofMap.Len() > r.searched() {
			r.searchFor(ofMap)
		}
	case f.search == nil && logged.Len() > r.searched() && r.Saved >= r.state.Index && r.searches():
		r.searchFor(logged)
	}
}

func (r *Eraser) endSearch() {
	r.finder.search = nil
	r.Counters.Watch(nil)
}

// searchFor starts a round. It reads the log twice, so that the loop has to watch the rows only from when it is nearly level.
func (r *Eraser) searchFor(sequence event.Sequence) {
	f, began := r.finder, r.Host.Now()
	if f.search == nil {
		f.search = &search{defs: r.Defs, found: f.found}
	}
	s := f.search
	s.sequence, s.running, f.nextDue = sequence, true, began+searchGap

	fields, earlier, memory, read := r.Defs.ForTombstones(), s.found, r.Counters.Memory()/memoryPerMemberByte, r.Saved
	rules, unamended := record.NewRules(r.Defs, sequence.Erasures(r.marker, 0, fields), r.marker), sequence.Erasures(r.marker, r.Amended, fields)
	first := r.searchOfLog(unamended.From(earlier.Through), 0, read)
	var rows *inline.MemberSearch
	var found inline.ErasedMembers
	r.stepOf(s, func() error {
		rows = earlier.Search(rules, unamended, memory)
		return first(rows)
	}, func() {
		former := s.watch
		s.watch = inline.ErasedMembers{Through: min(earlier.Through, r.state.sequence.Len())}.Search(rules, unamended, memory)
		if !r.takeWatched(s, former) {
			return
		}
		tail, second := r.Counters.Watch(s.watch), r.searchOfLog(unamended.From(earlier.Through), read, r.Saved)
		r.stepOf(s, func() error {
			note, err := pacedNote(r.Host, rows), second(rows)
			for i := 0; i < len(tail) && err == nil; i++ {
				err = note(tail[i])
			}
			found = rows.Found()
			return err
		}, func() {
			s.found, s.running, s.took = found, false, r.Host.Now()-began
			if r.takeWatched(s, former) && r.keepFound(r.state.sequence) {
				f.handedOn = r.Counters.Narrow(f.found)
			}
			r.tellLeader()
			r.publishTombstones()
		})
	})
}

// takeWatched adds what an earlier round's watch has found, if there was one. It gives the search up if that has missed any.
func (r *Eraser) takeWatched(s *search, former *inline.MemberSearch) (whole bool) {
	if former == nil {
		return true
	}
	if s.found, whole = s.found.With(former); !whole {
		r.giveUp(inline.ErrTooManyMembers)
	}
	return whole
}

func (r *Eraser) stepOf(s *search, work func() error, then func()) {
	open := r.Files
	open.Jobs.Run(host.Batch, work, func(err error) {
		switch {
		case r.Files != open || r.finder.search != s || !r.IsRunning():
		case err != nil:
			r.giveUp(err)
		default:
			then()
		}
	})
}

// giveUp ends a search that has failed, after which the tombstones are logged without it.
func (r *Eraser) giveUp(err error) {
	r.finder.gaveUpFor = r.finder.search.sequence.Len()
	r.endSearch()
	if !errors.Is(err, entry.ErrClosed) {
		r.Log.Warn("distinct counts may be flagged until the erasures are corrected for", "error", err)
	}
}

// keepFound takes over what the search knows of the tombstones that a log has, and reports whether that is news.
// It is whole for any later ones only while the watch goes on.
func (r *Eraser) keepFound(logged event.Sequence) bool {
	f := r.finder
	s := f.search
	if s == nil || s.watch == nil || min(s.found.Through, logged.Len()) <= f.found.Through || !r.holdsFor(s, logged) {
		return false
	}
	found, whole := s.found.With(s.watch)
	if !whole {
		r.giveUp(inline.ErrTooManyMembers)
		return false
	}
	found.Through = min(found.Through, logged.Len())
	f.found = found
	return true
}

// searchOfLog returns a job's work, for the entries after one and through another that can still affect a distinct count.
func (r *Eraser) searchOfLog(sought *event.Erasures, after, through uint64) func(*inline.MemberSearch) error {
	fields, retention := r.Defs.ErasableMembers()
	open, since := r.Files, entry.Horizon(r.Time)-retention-entry.ExpirySlack
	return func(search *inline.MemberSearch) error {
		note := pacedNote(open.Host, search)
		return open.SearchAs(host.Stream, sought.MarksIn(fields), max(open.LastBefore(since, 0, through), after)+1, through, func(_ uint64, rows []byte) error {
			return note(rows)
		})
	}
}

// pacedNote is a search's Note for a job. An erasure waits for that, so it gives way no more than the stream does.
func pacedNote(h host.Host, search *inline.MemberSearch) func(rows []byte) error {
	pace := host.InSteps(func() error {
		h.Pace(host.Stream)
		return nil
	})
	return func(rows []byte) error { return cmp.Or(pace(rows), search.Note(rows)) }
}
