package feature

import (
	"cmp"
	"slices"

	"example.com/velocity/internal/model/event"
)

// A family never changes, so features that are added one at a time would each have their own record on a key.
// A new family therefore takes in the key's older ones that aren't full, in three versions of the definitions:
//
//  1. It has a hidden understudy for each of their features, which the backfill fills with the new ones.
//  2. The features change places with their understudies. Their former families are Replaced, and still counted.
//  3. Once shards refuse calls that would read those, they are dropped.
//
// So the features stay ok throughout, and each change has its own slot, Since, chains of copies and retention.

const (
	// mostLonger bounds how many times more of the log a backfill may read for the sake of understudies.
	mostLonger = 3
	// earliestRead covers calls whose as_of is behind the cluster's time.
	earliestRead = Minute
)

func (f *Family) retention() int64 { return f.Longest + f.IDMemory }

func (f *Family) shown() []*Feature {
	return slices.DeleteFunc(slices.Clone(f.Features), func(each *Feature) bool { return each.Hidden })
}

// regroup fills the families of this version with understudies for older ones on their keys, smallest first.
// It also replaces those that keep the log long for a dropped feature.
func (d draft) regroup() {
	d.giveUpUnderstudies(d.prolongsLog)
	older := d.replaceable()
	slices.SortStableFunc(older, func(a, b *Family) int { return cmp.Compare(placesOf(a.shown()), placesOf(b.shown())) })
	for _, family := range d.Families { // without those that it adds
		if family.Since != d.Version {
			continue
		}
		reach := mostLonger * family.retention()
		older = slices.DeleteFunc(older, func(other *Family) bool {
			return mayJoin(family, other.shown(), reach) && d.takeIn(family, other.shown())
		})
	}
	d.shortenLog(older)
}

// replaceable returns the older families whose features may move. An accepted risk may have lost the home of an event that
// a family from before it still counts.
func (d draft) replaceable() []*Family {
	return slices.DeleteFunc(slices.Clone(d.Families), func(f *Family) bool {
		return f.Since == d.Version || f.Since < d.RenewedIn || len(f.shown()) == 0
	})
}

// shortenLog begins to replace those of some families that prolong the log, and reports whether it has begun any.
// If they outnumber the free slots, it leaves half of those for the next round, which can't use the slots that this one frees.
func (d draft) shortenLog(families []*Family) bool {
	families = slices.DeleteFunc(families, func(f *Family) bool { return !d.prolongsLog(f) })
	if free := d.freeSlots(); len(families) > free {
		families = families[:(free+1)/2]
	}
	for _, family := range families {
		d.takeIn(d.addFamily(), family.shown())
	}
	return len(families) > 0
}

// endsShortening reports that all that the backfill does is to let a family go that prolonged the log.
func (d draft) endsShortening() bool {
	unfilled, _ := d.Unfilled()
	return unfilled == 0 && slices.ContainsFunc(d.Families, func(f *Family) bool { return f.Replaced && d.prolongsLog(f) })
}

func (d draft) giveUpUnderstudies(in func(*Family) bool) {
	for _, f := range d.Dropped {
		if f.Understudy && in(f.Family) {
			f.standDown()
		}
	}
}

// prolongsLog reports whether a family's hidden features need more of the log than all that are shown, in any family.
func (d draft) prolongsLog(family *Family) bool {
	var reach, idMemory int64
	for _, f := range d.Features {
		reach, idMemory = max(reach, f.Window+f.Bucket), max(idMemory, f.IDMemory)
	}
	return family.Longest > reach || family.IDMemory > idMemory
}

func mayJoin(family *Family, features []*Feature, reach int64) bool {
	tooLong := func(f *Feature) bool { return f.retention() > reach && !f.AwaitsBackfill() }
	return slices.Equal(family.Features[0].By, features[0].By) && placesOf(features) < FamilySize && !slices.ContainsFunc(features, tooLong)
}

// takeIn adds an understudy for each of an older family's features, or reports false. Those that don't fit get a new family.
func (d draft) takeIn(family *Family, features []*Feature) bool {
	var overflow *Family
	if !d.hasRoom(family, features...) {
		if !slices.ContainsFunc(features, func(f *Feature) bool { return d.hasRoom(family, f) }) || d.freeSlots() == 0 {
			return false
		}
		overflow = d.addFamily()
	}
	for _, f := range features {
		if d.hasRoom(family, f) {
			d.addUnderstudy(family, f)
		} else {
			d.addUnderstudy(overflow, f)
		}
	}
	return true
}

func (d draft) addUnderstudy(family *Family, f *Feature) {
	for _, former := range d.Dropped {
		if former.Name == f.Name {
			former.standDown()
		}
	}
	understudy := *f
	understudy.Slot, understudy.WholeFrom = family.Slot, notYet
	understudy.Hidden, understudy.Understudy = true, true
	d.Dropped = append(d.Dropped, &understudy)
	_ = d.link(&understudy) // as the feature itself was
	if f.AwaitsBackfill() { // nobody reads it yet
		f.changePlaces(&understudy)
	}
}

// changePlaces leaves the set to be linked afresh.
func (f *Feature) changePlaces(understudy *Feature) {
	f.Slot, understudy.Slot = understudy.Slot, f.Slot
	f.Bit, understudy.Bit = understudy.Bit, f.Bit
	f.Family, understudy.Family = understudy.Family, f.Family
	f.WholeFrom = understudy.WholeFrom
	understudy.standDown()
}

// standDown leaves a feature hidden like any that was dropped.
func (f *Feature) standDown() { f.Understudy, f.ReplyTo = false, nil }

// Backfills reports whether a backfill must bring the family an event. To take an older one's place, it needs even those that
// it doesn't count, since they make their retries duplicates.
func (f *Family) Backfills(e *event.Event) bool {
	return f.Applies(e) && (f.Fact(e).Counts != 0 || slices.ContainsFunc(f.Features, func(each *Feature) bool {
		return each.Understudy && each.RepliesTo(e.Type) || each.Clears != nil && each.Clears.Understudy && each.Takes(e.Type)
	}))
}

// endRegrouping follows a backfill, and reports whether it has replaced any family. An understudy that lacks more of its
// window than its feature does stays hidden for good. The older family then stays too, so none of its features moves to a spare one.
func (d draft) endRegrouping(now int64) (replaced bool) {
	stays := map[*Family]bool{}
	for _, understudy := range d.Dropped {
		if f := d.standsBehind(understudy); f != nil && !d.hasAllOf(understudy, f, now) {
			stays[f.Family] = true
			understudy.standDown()
		}
	}
	for _, understudy := range d.Dropped {
		if f := d.standsBehind(understudy); f != nil && (!stays[f.Family] || !d.isSpare(understudy.Family)) {
			f.changePlaces(understudy)
		}
		understudy.standDown()
	}
	for _, family := range d.Families {
		family.Replaced = d.isSpare(family)
		replaced = replaced || family.Replaced
	}
	return replaced
}

// hasAllOf reports whether an understudy has every event that its feature can still show. Releases before 0.3 kept no record of
// an accepted risk, so any of their events may have lost its home, and with it its part in a backfill.
func (s *Set) hasAllOf(understudy, f *Feature, now int64) bool {
	shownFrom := max(f.WholeFrom, f.WindowStart(now-earliestRead))
	return understudy.WholeFrom <= shownFrom && (s.Respelled == 0 || s.Respelled <= shownFrom-f.IDMemory)
}

// abandonRegrouping follows an accepted risk, after which neither an understudy nor a replaced family can be trusted.
func (d draft) abandonRegrouping() {
	d.dropFamilies(d.isSpare)
	for _, f := range d.Dropped {
		f.standDown()
	}
}

// isSpare reports that a family shows no feature. It is to replace another, or has been replaced.
func (s *Set) isSpare(family *Family) bool {
	return !slices.ContainsFunc(s.Features, func(f *Feature) bool { return f.Family == family })
}

// HasSpareFamilies reports that a regrouping holds slots which its end will free.
func (s *Set) HasSpareFamilies() bool { return slices.ContainsFunc(s.Families, s.isSpare) }

// WithoutSpareFamilies returns the definitions without what they hold only during a regrouping.
func (s *Set) WithoutSpareFamilies() *Set {
	lasting := s.clone()
	lasting.draft().dropFamilies(lasting.isSpare)
	return lasting.clone()
}

// shownOrToBe returns the features that are shown, and the understudies.
func (s *Set) shownOrToBe() []*Feature {
	return slices.DeleteFunc(slices.Concat(s.Features, s.Dropped), func(f *Feature) bool { return f.Hidden && !f.Understudy })
}

// needs reports whether a family has a feature that is shown, or an understudy for one.
func (d draft) needs(family *Family) bool {
	return !d.isSpare(family) || slices.ContainsFunc(family.Features, func(f *Feature) bool { return d.standsBehind(f) != nil })
}

// standsBehind returns the feature whose place another is to take, or nil.
func (d draft) standsBehind(understudy *Feature) *Feature {
	if !understudy.Understudy {
		return nil
	} else if f := d.Feature(understudy.Name); f != nil && f.same(understudy) && f.Family.Since < understudy.Family.Since {
		return f
	}
	return nil
}

// dropFamilies reports whether it has dropped any. They must have no feature that is shown.
func (d draft) dropFamilies(which func(*Family) bool) bool {
	before := len(d.Families)
	d.Dropped = slices.DeleteFunc(d.Dropped, func(f *Feature) bool { return which(f.Family) })
	d.Families = slices.DeleteFunc(d.Families, which)
	return len(d.Families) < before
}

func (f *Family) isReplaced() bool { return f.Replaced }
