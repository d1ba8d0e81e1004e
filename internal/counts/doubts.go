package counts

import (
	"cmp"
	"errors"
	"slices"

	"example.com/velocity/internal/counts/inline"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

// mostVerdicts bounds the keys whose doubtful features are remembered.
const mostVerdicts = 1 << 16

// doubts is what a store knows of the erasures that its views have yet to be rebuilt for.
type doubts struct {
	erasures *event.Erasures
	verdicts map[event.Hash]verdict // of the keys that are slow to examine
	// split has the erased keys that had events under a former hash. A recompute can join the two without
	// deduplicating the live copies again, so a key stays here until the views have been rebuilt.
	split map[event.Hash]struct{}
	// unexamined has the erased keys that took a copy while a former hash's record wasn't at hand.
	unexamined []*ErasedKey
}

type verdict struct {
	epoch    inline.Epoch
	features uint8
}

// Doubt names the erasures that the views may not reflect. With nil there are none.
func (s *Store) Doubt(erasures *event.Erasures) {
	d := &s.doubts
	d.erasures, d.verdicts = erasures, map[event.Hash]verdict{}
	if erasures == nil || d.split == nil {
		d.split, d.unexamined = map[event.Hash]struct{}{}, nil
	}
}

// An ErasedKey is a key that an erasure has moved to a new hash.
type ErasedKey struct {
	Family *feature.Family
	Key    event.Hash
	At     int64        // its last erasure
	Former []event.Hash // its hashes before that
}

// Split reports whether events from after a key's erasure were counted under a former hash.
func (s *Store) Split(key *ErasedKey) (bool, ReadStatus) {
	d := &s.doubts
	if _, known := d.split[key.Key]; known {
		return true, Ready
	}
	r := s.newReader()
	defer readers.Put(r)
	var missed error
	for _, former := range key.Former {
		newest, err := r.newest(key.Family, former)
		if newest > key.At {
			d.split[key.Key] = struct{}{}
			return true, Ready
		}
		missed = cmp.Or(missed, err)
	}
	return false, s.statusAfter(missed)
}

// Examine must come before a copy is applied to an erased key, while a recompute has yet to hide that the key is split.
// It never waits: a record on disk says the same until the batch view is rebuilt, and is left to ExamineRest.
func (s *Store) Examine(key *ErasedKey) {
	d := &s.doubts
	if !s.examined(key) && !slices.ContainsFunc(d.unexamined, func(other *ErasedKey) bool { return other.Key == key.Key }) {
		d.unexamined = append(d.unexamined, key)
	}
}

// ExamineRest tries again the keys that Examine couldn't finish, and reports whether none is left.
func (s *Store) ExamineRest() (done bool) {
	s.doubts.unexamined = slices.DeleteFunc(s.doubts.unexamined, s.examined)
	return len(s.doubts.unexamined) == 0
}

func (s *Store) examined(key *ErasedKey) bool {
	_, status := s.Split(key)
	return status == Ready
}

// distrustUnexamined comes before the batch view is replaced, and with it the records that could have cleared those keys.
func (d *doubts) distrustUnexamined() {
	for _, key := range d.unexamined {
		d.split[key.Key] = struct{}{}
	}
	d.unexamined = nil
}

func (r *reader) load(family *feature.Family, key event.Hash) error {
	r.live = r.findLive(family, key)
	return r.record.Load(&r.fetcher, family, key)
}

// newest returns the latest event time on a key. With an error, that is only of its live copies.
func (r *reader) newest(family *feature.Family, key event.Hash) (newest int64, err error) {
	newest = tally.Never
	if err = r.load(family, key); err == nil {
		newest = r.record.Newest()
	}
	for i, g := range r.generations {
		for c := range g.inline.Copies(r.live.refs[i]) {
			newest = max(newest, c.Time)
		}
	}
	return newest, err
}

// DoubtfulMembers returns the distinct features that an erased member may have made wrong, on a key that was just Read.
func (s *Store) DoubtfulMembers(q *Query) (features uint8, _ ReadStatus) {
	d := &s.doubts
	if known, found := d.verdicts[q.Key]; found && known.epoch == s.epoch {
		return known.features, Ready
	}
	r := s.newReader()
	defer readers.Put(r)
	distinct := r.windows.At(q.Family, q.AsOf).Distinct
	if distinct == 0 {
		return 0, Ready
	}
	err := r.load(q.Family, q.Key)
	if err == nil {
		features, err = r.doubtfulMembers(distinct)
	}
	if err == nil && (r.record.Large() || r.busy(&r.live)) {
		if len(d.verdicts) == mostVerdicts {
			clear(d.verdicts)
		}
		d.verdicts[q.Key] = verdict{s.epoch, features}
	}
	return features, s.statusAfter(err)
}

func (r *reader) doubtfulMembers(distinct uint8) (features uint8, err error) {
	features, err = r.record.Erased(distinct, r.doubts.erasures)
	for i, g := range r.generations {
		for c := range g.inline.Copies(r.live.refs[i]) {
			features |= tally.ErasedMembers(r.live.family, distinct, &c.Fact, r.doubts.erasures)
			// A copy that lost to one with an erased member should have won.
			for lost := c.Counts &^ c.Wins & distinct &^ features; lost != 0 && err == nil; lost &= lost - 1 {
				features, err = r.doubtIfUnbeaten(features, tally.First(r.live.family, lost), &c.Fact)
			}
		}
	}
	return features, err
}

// doubtIfUnbeaten adds a feature to features unless some copy of a fact's event wins on it.
func (r *reader) doubtIfUnbeaten(features uint8, f *feature.Feature, fact *feature.Fact) (_ uint8, err error) {
	var prior tally.Prior
	r.sameID, err = r.record.Probe(r.sameID[:0], fact, &prior, r.cfg.Defs.IDMemory)
	r.sameID = r.observeLive(r.sameID, &r.live, fact, &prior)
	for _, c := range r.sameID {
		if c.Wins>>f.Bit&1 != 0 {
			return features, err
		}
	}
	return features | 1<<f.Bit, err
}

// statusAfter reports an error other than that a job must finish first.
func (s *Store) statusAfter(err error) ReadStatus {
	if err == nil {
		return Ready
	}
	if !errors.Is(err, vfs.ErrWouldBlock) {
		s.cfg.Failed(err)
	}
	return Fetching
}
