package fold

import (
	"cmp"
	"math/bits"
	"slices"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/offheap"
)

// A place is an entry in some of a key's shortlists, without their features.
type place struct {
	shape *record.Shape
	key   event.Hash
	record.Entry
}

// A balance is how often the verdicts on one id have added each extreme, less how often they have taken it back. It goes by feature.
type balance map[place][feature.GroupSize]int32

func (b balance) note(changes []record.Change, horizon int64) {
	for i := range changes {
		c, step := &changes[i], int32(1)
		if c.Undo {
			step = -1
		}
		if !c.Trace && c.Shape.Until(c.Time) > horizon {
			eachExtreme(c, func(x extreme) {
				at := place{c.Shape, c.Key, x.Entry}
				times := b[at]
				times[x.bit] += step
				b[at] = times
			})
		}
	}
}

// A loss is a copy that is in the earlier runs, and has been displaced from some of its key's shortlists.
type loss struct {
	key   event.Hash
	head  head // with those features, and its time
	value int64
	id    uint64 // or with the flag moves, the time of a retry that has put the same amount in the same buckets
}

// A bucketed amount is all that a max or a min knows of a copy.
type bucketed struct {
	key           event.Hash
	bit           uint8
	start, amount int64
}

func (at *place) bucketedIn(bit uint8) bucketed {
	return bucketed{at.key, bit, at.shape.Group.Features[bit].BucketStart(at.Time), at.Value}
}

// featuresWith returns those in which a place's balance has a sign.
func featuresWith(sign int, times [feature.GroupSize]int32) (features uint8) {
	for bit := range times {
		if cmp.Compare(times[bit], 0) == sign {
			features |= 1 << bit
		}
	}
	return features
}

// noteDisplaced empties a balance. What was taken back without being added is in the earlier runs.
func (l *lane) noteDisplaced(b balance) {
	gained := map[bucketed]int64{} // their times
	for at, times := range b {
		for m := featuresWith(1, times) & at.shape.RankAmounts; m != 0 && !at.shape.Group.IsLifetime; m &= m - 1 { // whose lists are all recounted
			x := at.bucketedIn(uint8(bits.TrailingZeros8(m)))
			gained[x] = max(gained[x], at.Time)
		}
	}
	for at, times := range b {
		lost, moved, movedTo := featuresWith(-1, times), uint8(0), int64(0)
		for m := lost & at.shape.RankAmounts; m != 0; m &= m - 1 {
			x := at.bucketedIn(uint8(bits.TrailingZeros8(m)))
			if to, found := gained[x]; found && (moved == 0 || to == movedTo) {
				moved, movedTo = moved|1<<x.bit, to
				delete(gained, x)
			}
		}
		l.noteLoss(loss{at.key, newHead(at.shape, at.Time, moved, moves), at.Value, uint64(movedTo)})
		l.noteLoss(loss{at.key, newHead(at.shape, at.Time, lost&^moved, 0), at.Value, at.ID})
	}
	clear(b)
}

func (l *lane) noteLoss(x loss) {
	if x.head.features() != 0 {
		l.lost = offheap.Append(offheap.ForJobs, l.lost, x)
	}
}

// sortLosses follows the last noteDisplaced.
func (f *Fold) sortLosses() {
	for _, l := range f.lanes {
		f.hasLosses = f.hasLosses || l.hasUndone
		slices.SortFunc(l.lost, func(a, b loss) int { return a.key.Compare(b.key) })
	}
}

func (f *Fold) displaces() bool {
	return slices.ContainsFunc(f.lanes, func(l *lane) bool { return len(l.lost) > 0 })
}

// displacedKeys returns them in order.
func (f *Fold) displacedKeys() (keys []event.Hash) {
	for _, l := range f.lanes {
		for i := range l.lost {
			if i == 0 || l.lost[i].key != l.lost[i-1].key {
				keys = append(keys, l.lost[i].key)
			}
		}
	}
	slices.SortFunc(keys, event.Hash.Compare)
	return slices.Compact(keys)
}

// losses are those of one key.
type losses struct {
	shape     *record.Shape
	displaced []extreme // by feature and time
	// The copies in retried keep their places, and stand for those in retries. See record.Change.IsOffsetBy.
	retried, retries []extreme
}

func (f *Fold) lossesOn(key event.Hash) (all losses) {
	for _, l := range f.lanes {
		at, _ := slices.BinarySearchFunc(l.lost, key, func(x loss, key event.Hash) int { return x.key.Compare(key) })
		for ; at < len(l.lost) && l.lost[at].key == key; at++ {
			all.shape = f.Rules.Numbered(uint64(l.lost[at].head))
			all.add(&l.lost[at])
		}
	}
	slices.SortFunc(all.displaced, func(a, b extreme) int {
		return cmp.Or(cmp.Compare(a.bit, b.bit), cmp.Compare(a.Time, b.Time), cmp.Compare(b.Value, a.Value), cmp.Compare(a.ID, b.ID))
	})
	return all
}

func (all *losses) add(x *loss) {
	for m := x.head.features(); m != 0; m &= m - 1 {
		lost := extreme{uint8(bits.TrailingZeros8(m)), record.Entry{Time: x.head.time(), Value: x.value}}
		if x.head&moves == 0 {
			lost.ID = x.id
			all.displaced = append(all.displaced, lost)
		} else {
			all.retried = append(all.retried, lost)
			all.retries = append(all.retries, extreme{lost.bit, record.Entry{Time: int64(x.id), Value: x.value}})
		}
	}
}
