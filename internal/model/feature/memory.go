package feature

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// Copies of an id that are each within a feature's id memory of the one before are one event.
// A feature file may set one id memory for all. Otherwise each feature has its own, with which no value holds an id twice.

const (
	// DefaultIDMemory stands for an id_memory that isn't set.
	DefaultIDMemory int64 = 0

	// leastIDMemory is then also the greatest age of a live event.
	leastIDMemory = Day
	// idMemorySlack covers events that are dated ahead, and reads as of an earlier time. Both widen what one value spans.
	idMemorySlack = 5 * Minute
)

// An IDRule is the id memory that a feature file chose.
type IDRule struct {
	// IDMemory is the greatest age of a live event, and the least id memory of any feature.
	IDMemory     int64 `json:"id_memory_ms"`
	SetsIDMemory bool  `json:"sets_id_memory,omitempty"`      // the feature file gave it, so it is every feature's
	Shortened    bool  `json:"id_memory_shortened,omitempty"` // it has been longer in this cluster, or in its source
}

func newIDRule(idMemory int64) IDRule {
	return IDRule{IDMemory: cmp.Or(idMemory, leastIDMemory), SetsIDMemory: idMemory != DefaultIDMemory}
}

// idMemoryIsSet goes by the duration too, since earlier releases stored only that.
func (r *IDRule) idMemoryIsSet() bool { return r.SetsIDMemory || r.IDMemory != leastIDMemory }

func (r *IDRule) idMemoryOf(f *Feature) int64 {
	if r.idMemoryIsSet() {
		return r.IDMemory
	} else if f.Calendar != nil {
		return f.Window + Day
	}
	return max(leastIDMemory, f.Window+f.Bucket) + idMemorySlack
}

// HasDefaultIDMemory reports that each feature has its own.
func (r *IDRule) HasDefaultIDMemory() bool { return !r.idMemoryIsSet() }

// SetsIgnorableIDMemory reports a setting that may be a leftover in the file of a cluster with the default, since releases up to 0.5 ignored it there.
func (r *IDRule) SetsIgnorableIDMemory() bool {
	return r.SetsIDMemory && r.IDMemory == leastIDMemory && !r.Shortened
}

// takeIDRule gives a shorter id memory to the groups that are made from now on. A group's records and id files depend on which copies
// were one event, so those that exist keep their rule until they have been replaced, as Misfits.
func (d draft) takeIDRule(wanted *Set) error {
	switch {
	case wanted.spellIDMemory() == d.spellIDMemory():
		return nil
	case wanted.outlasts(&d.IDRule):
		return fmt.Errorf("id_memory can't change from %s to %s, because the log may lack the copies that a longer one would recognize; it can be at most %s",
			d.spellIDMemory(), wanted.spellIDMemory(), FormatDuration(d.IDMemory))
	case d.Refilling:
		return errors.New("id_memory can't change until the shards have recounted the events of release 0.2 or earlier; try again later")
	}
	d.setIDRule(IDRule{IDMemory: wanted.IDMemory, SetsIDMemory: true, Shortened: true})
	return nil
}

// retakeIDRule is takeIDRule for a standby, which may take a longer id memory too, since it can load its source's events again.
// It then drops its features, so that they are added anew. It keeps the lifetime features that have counted by that rule all along.
func (d draft) retakeIDRule(wanted *Set) error {
	if !wanted.outlasts(&d.IDRule) {
		return d.takeIDRule(wanted)
	}
	d.setIDRule(wanted.IDRule)
	kept := slices.DeleteFunc(wanted.LifetimeFeatures(), func(f *Feature) bool {
		own := d.Feature(f.Name)
		return own == nil || own.Group.FormerIDRule.spellIDMemory() != wanted.spellIDMemory()
	})
	d.Features = d.dropAllBut(&Rules{Features: kept})
	for _, f := range d.Features {
		f.Group.FormerIDRule = nil
	}
	return nil
}

// setIDRule leaves the groups that exist with the rule that they have.
func (d draft) setIDRule(rule IDRule) {
	former := d.IDRule
	for _, group := range d.Groups {
		group.FormerIDRule = cmp.Or(group.FormerIDRule, &former)
	}
	d.IDRule = rule
}

// outlasts reports that a rule may recognize a copy that another doesn't.
func (r *IDRule) outlasts(other *IDRule) bool {
	return r.IDMemory > other.IDMemory || r.HasDefaultIDMemory() && !other.HasDefaultIDMemory()
}

func (r *IDRule) spellIDMemory() string {
	if r.idMemoryIsSet() {
		return FormatDuration(r.IDMemory)
	}
	return "the default"
}

// LongestIDMemory returns how far apart two copies may be and still be one event to some feature, hidden or not.
func (r *Rules) LongestIDMemory() (longest int64) {
	for _, f := range r.Groups {
		longest = max(longest, f.IDMemory)
	}
	return longest
}

// Reach returns the greatest window plus bucket of any feature, hidden or not. The log is whole for at least that long.
func (r *Rules) Reach() (longest int64) {
	for _, f := range r.Groups {
		longest = max(longest, f.Longest)
	}
	return longest
}

// Retention returns how long after its time an event can still affect a figure: by counting, or by hiding a later copy.
func (r *Rules) Retention() int64 { return r.Reach() + r.LongestIDMemory() }
