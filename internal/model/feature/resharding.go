package feature

import "example.com/velocity/internal/model/routing"

// Resharded returns the definitions that follow s, and begin to move the keys from one table to another.
func (s *Set) Resharded(from, to routing.Table) *Set {
	next := s.Fencing()
	next.beginMovingKeys(from, to, next.Version)
	return next
}

// MayLackKeys reports that a shard which skips from the definitions in its log to s may lack rows of the keys that it is read for.
// Either its log is from before it took them, or it gave them away under definitions that were abandoned.
func (s *Set) MayLackKeys(logged *Set) bool {
	if s.DescendsFrom(logged.Version) {
		return logged.Version < s.Routing.Final
	}
	return logged.Routing.Final != s.Routing.Final || logged.Routing.Step >= routing.Copying
}
