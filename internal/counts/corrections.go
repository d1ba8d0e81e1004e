package counts

import (
	"example.com/velocity/internal/counts/batch"
	"example.com/velocity/internal/counts/inline"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/host"
)

// The copies that come during a recompute are resolved against the old winners. If it changes one, resolving a key's copies
// again is always right, but reads wait for it, and a hot key has tens of thousands. So a busy key is spared unless
// a member has moved to another latest bucket, and one of those copies names it.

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

// staleKeys returns the keys whose live copies must be resolved again once a result is published, which must follow without
// an unlock. It reports false if the store closed or a repair replaced the view meanwhile.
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
	moved := map[liveMember]bool{}
	for i := range suspects {
		if m := &suspects[i]; s.mayHaveMoved(m) {
			moved[liveMember{g.Find(m.Key), m.Hash}] = true
		}
	}
	return s.appendKeysNaming(stale, moved)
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

// appendKeysNaming appends the key of each of some members that a copy in the current generation names.
func (s *Store) appendKeysNaming(keys []event.Hash, members map[liveMember]bool) (_ []event.Hash, ok bool) {
	g := s.current().inline
	for c := inline.CopyRef(1); c <= g.Last() && len(members) > 0; c++ {
		for _, operand := range g.Fact(c).Operands {
			if named := (liveMember{g.KeyOf(c), operand}); members[named] {
				keys = append(keys, g.Hash(named.key))
				delete(members, named)
			}
		}
		if c%searchStep == 0 && !s.giveWay() {
			return nil, false
		}
	}
	return keys, true
}

func (s *Store) giveWay() (ok bool) {
	ok, _ = s.attempt(func() error {
		s.cfg.Host.Pace(host.Stream)
		return nil
	})
	return ok
}
