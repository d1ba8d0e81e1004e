package counts

import (
	"slices"

	"example.com/velocity/internal/counts/batch"
	"example.com/velocity/internal/counts/inline"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/host"
)

// The copies that come during a recompute are resolved against the old winners. If it changes one, resolving a key's copies
// again is always right, but reads wait for it, and a hot key has hundreds of thousands. So on a busy key only the
// copies that name a member whose latest bucket has moved are counted again, unless the stream has them.

// searchStep is how many live copies are searched for moved members in one hold of the lock.
const searchStep = 1024

// A suspect is a corrected member of a busy key.
type suspect struct {
	batch.Member
	before, after int64 // a time in its latest bucket in the batch view
	unreadable    bool
}

type liveMember struct {
	key    inline.KeyRef
	member event.Hash
}

// staleKeys returns the keys whose live copies must be resolved again once a result is published, and counts the moved members of
// the others again. So publish must follow without an unlock. It reports false if the store closed or its view was replaced.
func (s *Store) staleKeys(result batch.Result) (stale []event.Hash, ok bool) {
	g := s.current().inline
	var suspects []suspect
	for _, m := range result.Corrected {
		if k := g.Find(m.Key); k != 0 && g.Busy(k) != 0 {
			suspects = append(suspects, suspect{Member: m})
		} else {
			stale = append(stale, m.Key)
		}
	}
	if len(suspects) > 0 && !s.lookUp(suspects, result.Version) {
		return nil, false
	}
	suspects = slices.DeleteFunc(suspects, func(m suspect) bool { return !s.mayHaveMoved(&m) })
	naming := map[liveMember][]inline.CopyRef{}
	for _, m := range suspects {
		naming[liveMember{g.Find(m.Key), m.Hash}] = nil
	}
	if !s.findCopies(naming) {
		return nil, false
	}
	for i := range suspects {
		if m := &suspects[i]; !s.retally(m, naming[liveMember{g.Find(m.Key), m.Hash}]) {
			stale = append(stale, m.Key)
		}
	}
	return stale, true
}

// retally counts a moved member again, from the copies that have it as any operand. It reports false if that takes its whole key.
func (s *Store) retally(m *suspect, copies []inline.CopyRef) bool {
	g := s.current().inline
	copies = slices.DeleteFunc(slices.Clone(copies), func(c inline.CopyRef) bool { return g.Fact(c).Operands[m.Feature.Operand] != m.Hash })
	return len(copies) == 0 || !m.unreadable && g.Retally(g.Find(m.Key), m.Feature, copies, m.after, s.horizons.At(m.Family, s.horizon))
}

// lookUp reads the suspects in the current version and the next. The next is committed, so an error mustn't fail the job.
func (s *Store) lookUp(suspects []suspect, next *batch.Version) (ok bool) {
	base := s.batch.Retain()
	ok, _ = s.attempt(func() error {
		defer base.Release()
		for i := range suspects {
			m := &suspects[i]
			before, errBefore := m.LatestIn(base)
			after, errAfter := m.LatestIn(next)
			m.before, m.after, m.unreadable = before, after, errBefore != nil || errAfter != nil
			s.cfg.Host.Pace(host.Stream)
		}
		return nil
	})
	return ok
}

// mayHaveMoved compares a member's new latest bucket with the one that the current generation was resolved against.
func (s *Store) mayHaveMoved(m *suspect) bool {
	before, old := m.before, s.generations[0].inline
	if k := old.Find(m.Key); k != 0 {
		if old.Unresolved(k) != 0 {
			return true
		}
		before = max(before, old.Latest(k, m.Feature, m.Hash))
	}
	return m.unreadable || before == tally.Never || m.after == tally.Never || m.Feature.BucketStart(before) != m.Feature.BucketStart(m.after)
}

// findCopies lists the current generation's copies that name each of some members.
func (s *Store) findCopies(naming map[liveMember][]inline.CopyRef) (ok bool) {
	g := s.current().inline
	for c := inline.CopyRef(1); c <= g.Last() && len(naming) > 0; c++ {
		for _, operand := range g.Fact(c).Operands {
			named := liveMember{g.KeyOf(c), operand}
			if copies, wanted := naming[named]; wanted && (len(copies) == 0 || copies[len(copies)-1] != c) {
				naming[named] = append(copies, c)
			}
		}
		if c%searchStep == 0 && !s.giveWay() {
			return false
		}
	}
	return true
}

func (s *Store) giveWay() (ok bool) {
	ok, _ = s.attempt(func() error {
		s.cfg.Host.Pace(host.Stream)
		return nil
	})
	return ok
}
