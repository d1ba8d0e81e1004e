package counters

import (
	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/stream"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
)

// SetRules takes new definitions or erasures. doubted are the erasures that the runs haven't been amended for, or nil.
// With newErasures, the rows that the runs lack are counted anew, since the stream will see them without the identifiers.
func (s *Store) SetRules(rules *record.Rules, doubted *event.Erasures, newErasures bool) {
	if doubted == nil {
		s.erasedMembers = inline.ErasedMembers{}
	}
	s.change(func(next *inline.Setting) {
		next.Rules, next.Doubts = rules, inline.NewDoubts(doubted, s.erasedMembers, s.staleKeys, rules.Defs)
	})
	if !newErasures {
		return
	}
	tail, erased := append(s.tail(), s.unscrubbed...), newSuspects(s.budget().suspects)
	erased.ofTail = true
	notice := erased.noteErased(rules, doubted)
	s.streaming.holds++
	s.uncorrected++
	s.jobs.start(host.Pressing, nil, func() (runs.Set, error) {
		for _, piece := range tail {
			notice(piece.Rows)
		}
		return nil, nil
	}, func(runs.Set) {
		// A step that is under way goes by the former rules, so its rows must stay as they were counted.
		s.streaming.afterStep(func() {
			s.prepareBatching(erased, func(g *batching) {
				g.correct(func() { s.streaming.holds, s.uncorrected = s.streaming.holds-1, s.uncorrected-1 })
			})
		})
	})
}

// Narrow takes what a search of the log has found. It reports false while rows that the log may never have are still being counted anew.
func (s *Store) Narrow(found inline.ErasedMembers) bool {
	if s.uncorrected > 0 {
		return false
	}
	if doubts := s.setting.Doubts; doubts != nil && found.Through > s.erasedMembers.Through {
		s.erasedMembers = found
		s.SetRules(s.setting.Rules, doubts.Erasures, false)
	}
	return true
}

// Watch shows a search all the rows that are counted from now on, or with nil no longer. It returns those so far that the runs lack.
func (s *Store) Watch(search *inline.MemberSearch) (tail [][]byte) {
	s.watch = search
	if search == nil {
		return nil
	}
	for _, piece := range append(s.tail(), s.unscrubbed...) {
		tail = append(tail, piece.Rows)
	}
	return tail
}

// Foreseen takes what a search has found in all the rows that were ever counted, for the erasures that SetRules is about to bring.
func (s *Store) Foreseen(found inline.ErasedMembers) { s.erasedMembers = found }

// LoggedWithout is Logged for a batch whose entry has other rows, without some identifiers whose erasure SetRules has yet to bring.
// The runs follow the log. So no rebuild can find what the batch added to the resident records, and SetRules must.
func (s *Store) LoggedWithout(b *Batch, index uint64, rows []byte) {
	if s.retired {
		return
	}
	s.recent.logged(b, index)
	s.stream.Add(index, rows, b.count, b.HeldAt, nil)
	s.unscrubbed = append(s.unscrubbed, &stream.Piece{Rows: b.Rows})
}
