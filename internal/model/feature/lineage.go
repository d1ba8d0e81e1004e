package feature

import (
	"slices"

	"example.com/velocity/internal/model/event"
)

// When an operator accepts the loss of the control shard's latest maps, definitions that they held may live on in absent nodes,
// shard logs and clients. The cluster then skips to the version that the clock shows in seconds. So a version never names two
// sets, and a set knows which earlier versions it doesn't descend from.

// A Skip is a run of versions that were abandoned, or never used.
type Skip struct {
	After  uint32 `json:"after"`
	Before uint32 `json:"before"`
	// Fields and Types count those that the versions share with the set. Higher numbers mean something else in them.
	Fields int `json:"fields"`
	Types  int `json:"types"`
}

func (s *Skip) has(version uint32) bool { return s.After < version && version < s.Before }

// A Lineage is the versions that a set doesn't descend from.
type Lineage struct {
	Skips []Skip `json:"skips,omitempty"`
	// Forks are those of them that share fewer fields or types with the set than their skip says.
	Forks []Skip `json:"forks,omitempty"`
}

// LastReissue returns the version with which these definitions last went on after a skip, or zero.
func (l *Lineage) LastReissue() uint32 {
	if len(l.Skips) == 0 {
		return 0
	}
	return l.Skips[len(l.Skips)-1].Before
}

// Skipped returns the run that a version is in, or nil.
func (l *Lineage) Skipped(version uint32) *Skip {
	for i := range l.Skips {
		if skip := &l.Skips[i]; skip.has(version) {
			return skip
		}
	}
	return nil
}

// Inherit drops the fields that a stored event has only under abandoned definitions. It reports false if its type is one of theirs.
func (l *Lineage) Inherit(e *event.Event) bool {
	skip := l.Skipped(e.Version)
	if skip == nil {
		return true
	}
	fields, types := skip.Fields, skip.Types
	for i := range l.Forks {
		if fork := &l.Forks[i]; fork.has(e.Version) {
			fields, types = min(fields, fork.Fields), min(types, fork.Types)
		}
	}
	e.Drop(^event.FieldMask(0) << fields)
	return int(e.Type) < types
}

// Reissued returns the same definitions under a version that is past any which was issued before now.
func (s *Set) Reissued(now int64) *Set {
	next := s.successor()
	next.Version = max(next.Version, uint32(now/Second)+1)
	next.Skips = append(next.Skips, Skip{s.Version, next.Version, len(s.Fields), len(s.Types)})
	next.Routing.ForgetOrigins()
	return next
}

// AheadOfClock reports that the next version has to wait, or a later skip might not pass it.
func (s *Set) AheadOfClock(now int64) bool { return s.Skips != nil && int64(s.Version) > now/Second }

// DescendsFrom reports whether a version is this one, or led to it.
func (s *Set) DescendsFrom(version uint32) bool {
	return version <= s.Version && s.Skipped(version) == nil
}

// A skip takes its versions to descend from the one before it. Those that another resume issued may have left these definitions
// earlier, and only a shard that has logged them can tell.

// ForksIn returns what s has yet to know about such versions, from the abandoned definitions in a shard's log.
func (s *Set) ForksIn(logged *Set) (forks []Skip) {
	fields, types := sharedStart(s.Fields, logged.Fields), sharedStart(s.Types, logged.Types)
	for i, skip := range logged.Skips {
		last := logged.Version
		if i+1 < len(logged.Skips) {
			last = logged.Skips[i+1].After
		}
		if !s.DescendsFrom(skip.Before) {
			forks = append(forks, Skip{skip.Before - 1, last + 1, fields, types})
		}
	}
	for _, fork := range logged.Forks {
		forks = append(forks, Skip{fork.After, fork.Before, min(fork.Fields, fields), min(fork.Types, types)})
	}
	return JoinForks(s.Forks, forks)[len(s.Forks):]
}

// JoinForks returns the known forks, and then the others that aren't among them.
func JoinForks(known, others []Skip) []Skip {
	all := slices.Clip(known)
	for _, fork := range others {
		if !slices.Contains(all, fork) {
			all = append(all, fork)
		}
	}
	return all
}

func sharedStart[T comparable](a, b []T) (length int) {
	for length < min(len(a), len(b)) && a[length] == b[length] {
		length++
	}
	return length
}

// NotFilledIn returns the groups that other lacks, has yet to backfill, or has for other keys.
func (s *Set) NotFilledIn(other *Set) (groups event.GroupMask) {
	groups, _ = other.Unfilled()
	var own event.GroupMask
	for _, f := range s.Groups {
		own |= 1 << f.Slot
		if theirs := other.Group(f.Slot); theirs == nil || theirs.Since != f.Since || s.MayLackKeys(other) {
			groups |= 1 << f.Slot
		}
	}
	return groups & own
}

// Fence returns the first version whose events reach every group that may be read. A shard must refuse earlier ones.
func (s *Set) Fence() uint32 {
	fence := s.Fenced
	for _, f := range s.Features {
		if f.Group.Since > 1 && !f.AwaitsBackfill() {
			fence = max(fence, f.Group.Since)
		}
	}
	return fence
}

// Renewed returns the definitions that follow s, in which some groups start empty and are backfilled, as shards have requested.
func (s *Set) Renewed(groups event.GroupMask, requests []uint64) *Set {
	for _, f := range s.Features {
		if f.Switching { // its former group is given up, and may have attempts that this one lacks
			groups |= 1 << f.Slot
		}
	}
	next := s.successor()
	switched := next.draft().endSwitching()
	next.Backfilling = s.Backfilling || groups != 0
	next.renew(next.Version, s.Fence(), slices.Concat(s.RenewedFor, requests))
	// A shard that has yet to log these definitions would answer a call under s alone, and miss the attempts of the other side.
	if switched {
		next.Fenced = next.Version
	}
	next.draft().abandonRegrouping()
	for _, f := range next.Features {
		if groups>>f.Slot&1 != 0 {
			f.Group.Since, f.WholeFrom = next.Version, notYet
		}
	}
	return next.clone()
}
