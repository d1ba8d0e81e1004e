package erasure

import (
	"cmp"
	"errors"

	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/entry"
)

const (
	// mostUnsearched is how many tombstones are left to reads, each of which looks for all their members.
	mostUnsearched = 16
	// The keys that have an erased member may take this share of the memory.
	memoryPerMemberByte = 32
)

// A finder searches the log for the keys that have erased members, so that only those are flagged until the counters are amended.
type finder struct {
	found     inline.ErasedMembers
	handedOn  bool // to the counters
	busy      bool
	arrival   arrival
	foresight *foresight // nil unless the map has a long list that the log lacks
	gaveUpFor int        // a search for so many tombstones has failed, so the next waits until those are amended
}

func (r *Eraser) findMembersIfDue() {
	f := r.finder
	if f.found.Through > 0 && !f.handedOn {
		f.handedOn = r.Counters.Narrow(f.found)
	}
	unsearched := r.state.sequence.Len() - max(f.found.Through, r.Amended)
	if f.busy || r.flagged == nil || unsearched <= mostUnsearched || f.gaveUpFor > r.Amended || r.Defs == nil || r.Saved < r.state.Index {
		return
	}
	open, rules, unamended, memory := r.Files, record.NewRules(r.Defs, r.Erasures, r.marker), r.flagged, r.Counters.Memory()
	found, searchLog := f.found, r.searchOfLog(unamended.From(f.found.Through), 0, r.state.Index)
	f.busy = true
	open.Jobs.Run(host.Batch, func() error {
		search := found.Search(rules, unamended, memory/memoryPerMemberByte)
		err := searchLog(search)
		found = search.Found()
		return err
	}, func(err error) {
		f.busy = false
		if err != nil {
			f.gaveUpFor = found.Through
			r.warnOfSearch(err)
		} else if found.Through > f.found.Through {
			f.found, f.handedOn = found, r.Files == open && r.Counters.Narrow(found)
		}
	})
}

// searchOfLog returns a job's work, for the entries after one and through another that can still affect a distinct count.
func (r *Eraser) searchOfLog(sought *event.Erasures, after, through uint64) func(*inline.MemberSearch) error {
	fields, retention := r.Defs.ErasableMembers()
	open, since := r.Files, entry.Horizon(r.Time)-retention-entry.ExpirySlack
	return func(search *inline.MemberSearch) error {
		note := pacedNote(open.Host, search)
		return open.Search(sought.MarksIn(fields), max(open.LastBefore(since, 0, through), after)+1, through, func(_ uint64, rows []byte) error {
			return note(rows)
		})
	}
}

// pacedNote is a search's Note for a Batch job.
func pacedNote(h host.Host, search *inline.MemberSearch) func(rows []byte) error {
	pace := host.InSteps(func() error {
		h.Pace(host.Batch)
		return nil
	})
	return func(rows []byte) error { return cmp.Or(pace(rows), search.Note(rows)) }
}

func (r *Eraser) warnOfSearch(err error) {
	if !errors.Is(err, entry.ErrClosed) {
		r.Log.Warn("distinct counts may be flagged until the erasures are corrected for", "error", err)
	}
}
