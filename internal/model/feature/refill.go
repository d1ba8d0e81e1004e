package feature

import "example.com/velocity/internal/model/event"

// Releases before 0.3 had one id memory for all features, so their logs lack imported copies that now hide later ones.
// Shards refill those after the upgrade. No shard can tell whether another has one for it, so values wait until all have ended.

// FormerlyAffected is Affected as those releases had it.
func (r *Rules) FormerlyAffected(e *event.Event, horizon int64) event.GroupMask {
	return r.affected(e, horizon, r.IDMemory)
}

// EndRefilling returns the same version of the definitions, once every shard has refilled.
func (s *Set) EndRefilling() *Set {
	ended := *s
	ended.Refilling = false
	return ended.clone()
}

// refillMattersUntil returns the as_of from which no copy that was left out can hide one in a feature's window.
func (d draft) refillMattersUntil(f *Feature) int64 {
	switch {
	case !d.Refilling:
		return 0
	case d.Respelling():
		return notYet
	}
	return d.Respelled + f.IDMemory - d.IDMemory
}

// AwaitsRefill reports whether a value may count a copy that the refill will hide.
func (f *Feature) AwaitsRefill(asOf int64) bool { return f.refillUntil != 0 && asOf < f.refillUntil }
