package feature

import (
	"cmp"
	"slices"

	"example.com/velocity/internal/model/event"
)

// A group never changes, so features that are added one at a time would each have their own record on a key.
// A new group therefore takes in the key's older ones that aren't full, in three versions of the definitions:
//
//  1. It has a hidden understudy for each of their features, which the backfill fills with the new ones.
//  2. The features change places with their understudies. Their former groups are Replaced, and still counted.
//     Writes read those too, if they are on other shards (switching.go).
//  3. Once shards refuse calls that would read those, they are dropped.
//
// So the features stay ok throughout, and each change has its own slot, Since, chains of copies and retention.
// Misfits are replaced by the same three steps.

const (
	// mostLonger bounds how many times more of the log a backfill may read for the sake of understudies.
	mostLonger = 3
	// earliestRead covers calls whose as_of is behind the cluster's time.
	earliestRead = Minute
)

func (f *Group) shown() []*Feature {
	return slices.DeleteFunc(slices.Clone(f.Features), func(each *Feature) bool { return each.Hidden })
}

// regroup fills the groups of this version with understudies for older ones on their keys, smallest first.
// It also replaces those that keep the log long for a dropped feature. Misfits wait, so that they don't delay the new features.
func (d draft) regroup() {
	d.giveUpUnderstudies(func(f *Group) bool { return f.Automatic || d.prolongsLog(f) })
	older := d.replaceable()
	slices.SortStableFunc(older, func(a, b *Group) int { return cmp.Compare(placesOf(a.shown()), placesOf(b.shown())) })
	for _, group := range d.Groups { // without those that it adds
		if group.Since != d.Version {
			continue
		}
		reach := mostLonger * group.NeededFor()
		older = slices.DeleteFunc(older, func(other *Group) bool {
			return d.mayJoin(group, other.shown(), reach) && d.takeIn(group, other.shown())
		})
	}
	d.shortenLog(older)
}

// replaceable returns the older groups whose features may move. A lifetime's never do: the log has the events that it rests on only for the key's own shard.
func (d draft) replaceable() []*Group {
	return slices.DeleteFunc(slices.Clone(d.Groups), func(f *Group) bool {
		return f.Since == d.Version || d.predatesRisk(f) || f.IsLifetime || len(f.shown()) == 0
	})
}

// predatesRisk reports that an accepted risk may have lost the home of an event that a group still counts, which no backfill would find.
func (s *Set) predatesRisk(group *Group) bool { return group.Since < s.RenewedIn }

// shortenLog begins to replace those of some groups that prolong the log, and reports whether it has begun any.
// If they outnumber the free slots, it leaves half of those for the next round, which can't use the slots that this one frees.
func (d draft) shortenLog(groups []*Group) bool {
	groups = slices.DeleteFunc(groups, func(f *Group) bool { return !d.prolongsLog(f) })
	if free := d.freeSlots(); len(groups) > free {
		groups = groups[:(free+1)/2]
	}
	for _, group := range groups {
		d.takeIn(d.addGroup(group.shown()[0].PlaceBy), group.shown())
	}
	return len(groups) > 0
}

// endsShortening reports that all that the backfill does is to let a group go that prolonged the log.
func (d draft) endsShortening() bool {
	unfilled, _ := d.Unfilled()
	return unfilled == 0 && slices.ContainsFunc(d.Groups, func(f *Group) bool { return f.Replaced && d.prolongsLog(f) })
}

func (d draft) giveUpUnderstudies(in func(*Group) bool) {
	for _, f := range d.Dropped {
		if f.Understudy && in(f.Group) {
			f.standDown()
		}
	}
}

// prolongsLog reports whether a group's hidden features need more of the log than all that are shown, in any group.
func (d draft) prolongsLog(group *Group) bool {
	var reach, idMemory int64
	for _, f := range d.Features {
		reach, idMemory = max(reach, f.Window+f.Bucket), max(idMemory, f.IDMemory)
	}
	return group.Longest > reach || group.IDMemory > idMemory || retentionFor(d.Set, group.Features).exceeds(retentionFor(d.Set, d.Features))
}

func (d draft) mayJoin(group *Group, features []*Feature, reach int64) bool {
	tooLong := func(f *Feature) bool { return f.retention() > reach && !f.AwaitsBackfill() }
	staysOut := func(f *Feature) bool {
		return tooLong(f) || group.IsLifetime || !slices.Equal(group.Features[0].By, f.By) || f.PlaceBy != group.PlaceBy
	}
	keptApart := d.freeSlots() >= spareSlots && hasBurden(slices.Concat(group.Features, features))
	return placesOf(features) < GroupSize && !slices.ContainsFunc(features, staysOut) && !keptApart
}

// takeIn adds an understudy for each of an older group's features, or reports false. Those that don't fit get a new group.
func (d draft) takeIn(group *Group, features []*Feature) bool {
	var overflow *Group
	if !group.hasRoom(features...) {
		if !slices.ContainsFunc(features, func(f *Feature) bool { return group.hasRoom(f) }) || d.freeSlots() == 0 {
			return false
		}
		overflow = d.addGroup(group.PlaceBy)
	}
	for _, f := range features {
		if group.hasRoom(f) {
			d.addUnderstudy(group, f)
		} else {
			d.addUnderstudy(overflow, f)
		}
	}
	return true
}

func (d draft) addUnderstudy(group *Group, f *Feature) {
	for _, former := range d.Dropped {
		if former.Name == f.Name {
			former.standDown()
		}
	}
	understudy := *f
	understudy.Slot, understudy.WholeFrom = group.Slot, notYet
	understudy.Hidden, understudy.Understudy, understudy.Switching = true, true, false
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
	f.Group, understudy.Group = understudy.Group, f.Group
	f.WholeFrom = understudy.WholeFrom
	understudy.standDown()
}

// standDown leaves a feature hidden like any that was dropped.
func (f *Feature) standDown() { f.Understudy, f.ReplyTo = false, nil }

// Backfills reports whether a backfill must bring the group an event. To take an older one's place, it needs even those that
// it doesn't count, since they make their retries duplicates. A carried copy without tags was not carried for a new lifetime.
func (f *Group) Backfills(e *event.Event) bool {
	if f.IsLifetime && e.IsCarried() && len(e.Tags()) == 0 {
		return false
	}
	return f.Applies(e) && (f.Fact(e).Counts|f.Withdrawn(e) != 0 || slices.ContainsFunc(f.Features, func(each *Feature) bool {
		return each.Understudy && each.RepliesTo(e.Type) || each.Clears != nil && each.Clears.Understudy && each.Takes(e.Type)
	}))
}

// endRegrouping follows a backfill, and reports whether another version must follow. An understudy that lacks more of its
// window than its feature does stays hidden for good. The older group then stays too, so none of its features moves to a spare one.
func (d draft) endRegrouping(now int64) (replaced bool) {
	stays := map[*Group]bool{}
	for _, understudy := range d.Dropped {
		if f := d.standsBehind(understudy); f != nil && !d.hasAllOf(understudy.WholeFrom, f, now) {
			stays[f.Group] = true
			understudy.standDown()
		}
	}
	for _, understudy := range d.Dropped {
		if f := d.standsBehind(understudy); f != nil && (!stays[f.Group] || !d.isSpare(understudy.Group)) {
			f.changePlaces(understudy)
			replaced = f.beginSwitching(understudy) || replaced
		}
		understudy.standDown()
	}
	for _, group := range d.Groups {
		group.Replaced = d.isSpare(group)
		replaced = replaced || group.Replaced
	}
	return replaced
}

// hasAllOf reports whether an understudy that is whole from a time has every event that its feature can still show. Releases before 0.3
// kept no record of an accepted risk, so any of their events may have lost its home, and with it its part in a backfill.
func (s *Set) hasAllOf(wholeFrom int64, f *Feature, now int64) bool {
	shownFrom := max(f.WholeFrom, f.WindowStart(now-earliestRead))
	return wholeFrom <= shownFrom && (s.Respelled == 0 || s.Respelled <= shownFrom-f.IDMemory)
}

// abandonRegrouping follows an accepted risk, after which neither an understudy nor a replaced group can be trusted.
func (d draft) abandonRegrouping() {
	d.dropGroups(d.isSpare)
	for _, f := range d.Dropped {
		f.standDown()
	}
}

// isSpare reports that a group shows no feature. It is to replace another, or has been replaced.
func (r *Rules) isSpare(group *Group) bool {
	return !slices.ContainsFunc(r.Features, func(f *Feature) bool { return f.Group == group })
}

// HasSpareGroups reports that a regrouping holds slots which its end will free.
func (r *Rules) HasSpareGroups() bool { return slices.ContainsFunc(r.Groups, r.isSpare) }

// WithoutSpareGroups returns the definitions without what they hold only during a regrouping.
func (s *Set) WithoutSpareGroups() *Set {
	lasting := s.clone()
	lasting.draft().dropGroups(lasting.isSpare)
	return lasting.clone()
}

// shownOrToBe returns the features that are shown, and the understudies.
func (r *Rules) shownOrToBe() []*Feature {
	return slices.DeleteFunc(slices.Concat(r.Features, r.Dropped), func(f *Feature) bool { return f.Hidden && !f.Understudy })
}

// needs reports whether a group has a feature that is shown, an understudy for one, or one that writes still read.
func (d draft) needs(group *Group) bool {
	return !d.isSpare(group) || group.Switching || slices.ContainsFunc(group.Features, func(f *Feature) bool { return d.standsBehind(f) != nil })
}

// standsBehind returns the feature whose place another is to take, or nil.
func (d draft) standsBehind(understudy *Feature) *Feature {
	if !understudy.Understudy {
		return nil
	} else if f := d.Feature(understudy.Name); f != nil && f.same(understudy) && f.Group.Since < understudy.Group.Since {
		return f
	}
	return nil
}

// dropGroups reports whether it has dropped any. They must have no feature that is shown.
func (d draft) dropGroups(which func(*Group) bool) bool {
	before := len(d.Groups)
	d.Dropped = slices.DeleteFunc(d.Dropped, func(f *Feature) bool { return which(f.Group) })
	d.Groups = slices.DeleteFunc(d.Groups, which)
	return len(d.Groups) < before
}

func (f *Group) isReplaced() bool { return f.Replaced }
