package feature

import (
	"bytes"
	"cmp"
	"slices"

	"example.com/velocity/internal/model/event"
)

// A carried copy has the fields of its own groups, and so may have another group's key too. Only that key's shard knows whether the copy
// has lost there. So it is left out of such features wherever it goes, and they count only what was carried for them.

// newTag is the same in every cluster, whatever the feature's name and group.
func (f *Feature) newTag() []byte { return event.Tag(cmp.Or(f.CarriedOf, f).ruleChecksum()) }

// tagged returns a bit for each feature that has one of some tags.
func (f *Group) tagged(tags []byte) (features uint8) {
	for i := 0; i < len(f.Features) && len(tags) > 0; i++ {
		if bytes.Contains(tags, f.Features[i].tag) {
			features |= 1 << i
		}
	}
	return features
}

// AppendCarried appends a copy of an event that counts in some lifetime groups as the event does, and in no other of these definitions.
func (s *Set) AppendCarried(dst []byte, e *event.Event, groups event.GroupMask, prefix string) []byte {
	var bare event.Event
	_ = bare.Decode(e.AppendCarried(nil, s.Needs(groups), prefix, nil)) // it has just been encoded
	var counted, leftOut [][]byte
	for _, group := range s.Groups {
		if !group.IsLifetime || !group.HasKey(&bare) {
			continue
		}
		would, must := group.Fact(&bare).Counts, ^group.tagged(e.LeftOutOf())
		for _, f := range group.Features {
			switch {
			case would>>f.Bit&1 == 0:
			case groups>>group.Slot&1 != 0 && must>>f.Bit&1 != 0:
				counted = append(counted, f.tag)
			default:
				leftOut = append(leftOut, f.tag)
			}
		}
	}
	leftOut = slices.DeleteFunc(leftOut, func(tag []byte) bool { // two groups may have the same rule
		return slices.ContainsFunc(counted, func(other []byte) bool { return bytes.Equal(tag, other) })
	})
	slices.SortFunc(leftOut, bytes.Compare)
	return bare.AppendCarried(dst, bare.Present(), prefix, slices.Concat(slices.CompactFunc(leftOut, bytes.Equal)...))
}
