package feature

import "slices"

// Features with the same key and placement share a group, since each group costs an event one more record. The exception is
// a short window that would burden a long one's record. Say that logins count only in ten minutes of a device and merchant, and
// payments in seven days too. In one group, each login would make a record that is kept for a week, and load any such from the disk.
//
// That outweighs a second record for payments only where keys are many and seldom recur, so it applies only to keys of several fields.

const (
	// muchLonger is the ratio of windows from which the short one is kept apart.
	muchLonger = 24
	// spareSlots are left for later features. Rather than use them, short windows share their groups with long ones.
	spareSlots = MaxGroups / 4
)

// An arrangement lists the features of each of some groups that are to be made.
type arrangement [][]*Feature

// arrange groups some features. The result may have more groups than there are free slots.
func arrange(features []*Feature, freeSlots int) arrangement {
	if apart := firstFit(features, shareWell); len(apart) <= freeSlots-spareSlots {
		return apart
	}
	return firstFit(features, canShare)
}

// firstFit puts each feature in the first group that it suits.
func firstFit(features []*Feature, suit func(...*Feature) bool) (groups arrangement) {
	for _, f := range features {
		home := slices.IndexFunc(groups, func(group []*Feature) bool { return suit(append(slices.Clip(group), f)...) })
		if home < 0 {
			home, groups = len(groups), append(groups, nil)
		}
		groups[home] = append(groups[home], f)
	}
	return groups
}

func shareWell(features ...*Feature) bool { return canShare(features...) && !hasBurden(features) }

func canShare(features ...*Feature) bool {
	differs := func(f *Feature) bool {
		return !slices.Equal(f.By, features[0].By) || f.PlaceBy != features[0].PlaceBy || f.IsLifetime != features[0].IsLifetime
	}
	return !slices.ContainsFunc(features, differs) && fitInOneGroup(features)
}

func fitInOneGroup(features []*Feature) bool {
	type operand struct {
		field  string
		member bool
	}
	operands, places := map[operand]bool{}, 0
	for _, f := range features {
		if f.Of != "" {
			operands[operand{f.Of, f.Kind.Input() == OfMembers}] = true
		}
		if f.Clears == nil && f.CarriedOf == nil { // or it is among the places of that feature
			places += f.places()
		}
	}
	return places <= GroupSize && len(operands) <= MaxOperands
}

// hasBurden reports that some type of event counts only in windows that are much shorter than the longest of these features.
func hasBurden(features []*Feature) bool {
	if len(features[0].By) == 1 || features[0].IsLifetime {
		return false
	}
	longestOf := map[string]int64{}
	for _, f := range features {
		for _, name := range f.takenTypes() {
			longestOf[name] = max(longestOf[name], f.Window)
		}
	}
	longest := longestWindow(features)
	for _, window := range longestOf {
		if window*muchLonger <= longest {
			return true
		}
	}
	return false
}

// takenTypes returns the event types that change the feature's value.
func (f *Feature) takenTypes() []string {
	if f.ResetOn == nil {
		return f.Events
	}
	return slices.Concat(f.Events, f.ResetOn.Events)
}
