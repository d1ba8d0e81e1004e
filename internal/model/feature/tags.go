package feature

import (
	"bytes"
	"slices"

	"example.com/velocity/internal/model/event"
)

// A carried copy may have lost to one that is forgotten, in any feature for which it wasn't carried: one whose key is on another shard,
// or one that is added later. So its tags name the features that count it, wherever it goes. Release 0.6 carries copies without tags.

// newTag is the same in every cluster and release, whatever the feature's name and group.
func (f *Feature) newTag() []byte {
	if f.CarriedOf != nil {
		return event.Tag(^f.CarriedOf.ruleChecksum())
	}
	return event.Tag(f.ruleChecksum())
}

// admitting returns a bit for each feature that may count a copy with some tags. The tag of a max or a min also stands for its twin.
func (f *Group) admitting(tags []byte) (features uint8) {
	if len(tags) == 0 {
		return ^features
	}
	for _, each := range f.Features {
		if bytes.Contains(tags, each.tag) {
			features |= each.Bits()
		}
	}
	return features
}

// appendTags appends those that admit some of the group's features.
func (f *Group) appendTags(dst [][]byte, features uint8) [][]byte {
	for _, each := range f.Features {
		if features>>each.Bit&1 != 0 && (each.CarriedOf == nil || features>>each.CarriedOf.Bit&1 == 0) {
			dst = append(dst, each.tag)
		}
	}
	return dst
}

func joinTags(tags [][]byte) []byte {
	slices.SortFunc(tags, bytes.Compare)
	return slices.Concat(slices.CompactFunc(tags, bytes.Equal)...) // two groups may have the same rule
}

// lifetimesCounting returns the features that count an event, if the group's are lifetimes.
func (f *Group) lifetimesCounting(e *event.Event) uint8 {
	if f == nil || !f.IsLifetime || !f.HasKey(e) {
		return 0
	}
	return f.Fact(e).Counts
}

// A Selection has some features' bits, by their group's slot.
type Selection [MaxGroups]uint8

// Groups returns those that have a selected feature.
func (s *Selection) Groups() (groups event.GroupMask) {
	for slot, features := range s {
		if features != 0 {
			groups |= 1 << slot
		}
	}
	return groups
}

// LifetimesCounting returns the lifetime features of some groups that count an event.
func (s *Set) LifetimesCounting(e *event.Event, groups event.GroupMask) (counting Selection) {
	for m := groups; m != 0; m &= m - 1 {
		counting[m.First()] = s.Group(m.First()).lifetimesCounting(e)
	}
	return counting
}

// AppendCarried appends a copy of an event that counts in some lifetime groups as the event does, and in no feature with another rule.
func (s *Set) AppendCarried(dst []byte, e *event.Event, groups event.GroupMask, prefix string) []byte {
	counting := s.LifetimesCounting(e, groups)
	return s.appendTagged(dst, e, groups, &counting, prefix)
}

// AppendCarriedFor is AppendCarried for only some of the features that count the event.
func (s *Set) AppendCarriedFor(dst []byte, e *event.Event, features *Selection, prefix string) []byte {
	return s.appendTagged(dst, e, features.Groups(), features, prefix)
}

func (s *Set) appendTagged(dst []byte, e *event.Event, groups event.GroupMask, features *Selection, prefix string) []byte {
	var tags [][]byte
	for m := groups; m != 0; m &= m - 1 {
		if group := s.Group(m.First()); group != nil {
			tags = group.appendTags(tags, features[group.Slot])
		}
	}
	if len(tags) == 0 { // without any, it would count everywhere
		tags = append(tags, event.Tag(0))
	}
	return e.AppendCarried(dst, s.Needs(groups), prefix, joinTags(tags))
}

// TagsInDoubt takes a copy that was carried without tags under these definitions, and has since lost its groups in a backup or an export.
// If it may have lost in some max or min, it returns tags by which only that feature's twin counts the copy.
// The value is then flagged unless it is as extreme without the copy. Otherwise it returns nil.
func (s *Set) TagsInDoubt(e *event.Event) []byte {
	if !e.IsCarried() || len(e.Tags()) > 0 {
		return nil
	}
	var tags [][]byte
	inDoubt := false
	for _, group := range s.Groups {
		counting := group.lifetimesCounting(e)
		for _, f := range group.Features {
			if counting>>f.Bit&1 != 0 && f.Carried != nil && s.mayHaveWonOnlyElsewhere(f, e) {
				counting, inDoubt = counting&^(1<<f.Bit), true
			}
		}
		tags = group.appendTags(tags, counting)
	}
	if !inDoubt {
		return nil
	}
	return joinTags(tags)
}

// mayHaveWonOnlyElsewhere reports that a carried copy is a revision, that other groups account for all its fields,
// and that one of those has a filter which may have left out a lower revision.
func (s *Set) mayHaveWonOnlyElsewhere(f *Feature, e *event.Event) bool {
	filtered, unexplained := false, e.Present()
	for _, group := range s.Groups {
		if counting := group.lifetimesCounting(e); counting != 0 && group != f.Group {
			unexplained &^= group.Needs
			filtered = filtered || slices.ContainsFunc(group.Features, func(other *Feature) bool {
				return counting>>other.Bit&1 != 0 && len(other.Where) > 0 && spellFilters(other.Where) != spellFilters(f.Where)
			})
		}
	}
	return filtered && unexplained == 0 && f.Group.RevisionOf(e) > 0
}

// HasReliedOn reports that a copy was carried as its event's winner in a lifetime last_seen, which may have forgotten others for it.
// One that had lost by then, as to a live retry, has a second tag for that feature, like a twin's.
func (f *Feature) HasReliedOn(e *event.Event) bool {
	return f.loserTag != nil && len(e.Tags()) > 0 && e.Bounds() && !bytes.Contains(e.Tags(), f.loserTag)
}

// RelyingOn returns a bit for each feature that HasReliedOn a copy.
func (f *Group) RelyingOn(e *event.Event) (features uint8) {
	for _, each := range f.Features {
		if each.HasReliedOn(e) {
			features |= 1 << each.Bit
		}
	}
	return features
}

// MarkLoser returns a carried copy with tags, with those added by which some last_seen features haven't relied on it.
func MarkLoser(carried []byte, in []*Feature) []byte {
	var e event.Event
	_ = e.Decode(carried) // its caller has encoded it
	tags, size := slices.Collect(slices.Chunk(e.Tags(), len(in[0].tag))), len(e.ID())
	for _, f := range in {
		if bytes.Contains(e.Tags(), f.tag) && size+len(f.loserTag) <= event.MaxCarriedID {
			tags, size = append(tags, f.loserTag), size+len(f.loserTag)
		}
	}
	return e.AppendCarried(nil, e.Present(), e.CarriedAs(), joinTags(tags))
}
