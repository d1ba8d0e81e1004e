package ids

import (
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/feature"
)

// Copies are those of one id on one key, for a caller that finds them without an Index. The zero value has none.
type Copies struct{ list chains }

// Add takes in one more, and overwrites v with its verdict.
func (c *Copies) Add(v *Verdict, change *record.Change, asOf int64) {
	if v.Unseen == nil {
		v.Unseen = new([feature.MaxGroups]uint8)
	}
	v.Changes, v.Counted, v.Unseen[change.Shape.Group.Slot] = v.Changes[:0], v.Counted[:0], 0
	a := arrival{Change: change, changes: &v.Changes}
	c.list = c.list.add(&a)
	v.describe(c.list, &a, asOf)
}

// Clear forgets them all.
func (c *Copies) Clear() { c.list = c.list[:0] }
