package feature

import "slices"

// When a feature changes places with an understudy on other shards, an attempt under the old definitions reads the former group,
// and one under the new would read only the other. Each could miss the other, and more would pass a limit than is promised.
// So for one version the feature and its former self are both Switching, as in a resharding's routing.Ready:
//
//   - A write reads both, and keeps the greater count. It so shares a side with the attempts of the versions before and after.
//   - That version ends only once the shards have delivered the earlier ones' events, so the new group lacks none of those attempts.

// IsSwitching reports that some features are.
func IsSwitching(defs *Set) bool {
	return slices.ContainsFunc(defs.Groups, func(f *Group) bool { return f.Switching })
}

// SwitchedTo returns the shown feature that a Switching one is, or that has taken its place. Otherwise it returns nil.
func (f *Feature) SwitchedTo(defs *Set) *Feature {
	if !f.Switching {
		return nil
	} else if shown := defs.Feature(f.Name); shown != nil && shown.Switching {
		return shown
	}
	return nil
}

// beginSwitching comes when a feature has changed places, and reports whether it has gone to other shards.
func (f *Feature) beginSwitching(former *Feature) bool {
	f.Switching = f.Group.PlaceBy != former.Group.PlaceBy
	former.Switching = f.Switching
	return f.Switching
}

// endSwitching reports whether any feature was Switching. It leaves the set to be linked afresh.
func (d draft) endSwitching() (ended bool) {
	for _, f := range d.everyFeature() {
		ended, f.Switching = ended || f.Switching, false
	}
	return ended
}
