package counters

import (
	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/sieve"
	"example.com/velocity/internal/counters/tiers"
)

// Sieve looks in RAM for the copies of some offered rows, which must not change, and then calls done, which it may do at once.
// Lacking must follow, once.
func (s *Store) Sieve(lists []sieve.List, trust sieve.Trust, done func(*sieve.Sieve)) {
	v := sieve.New(lists, s.setting.Rules, s.Log, trust)
	if !v.HasWork() {
		done(v)
		return
	}
	s.onceLevel(func() {
		s.judge.Ask(func(index *ids.Index, older tiers.Set) { v.LookInRAM(index, older.Retain()) }, func() { done(v) })
	})
}
