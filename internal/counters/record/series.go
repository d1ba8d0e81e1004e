package record

import (
	"math/bits"

	"example.com/velocity/internal/model/feature"
)

// A sum is kept as three series of limbBits each, so that none can wrap. Ordinary amounts leave two of them empty.
const (
	sumLimbs = 3
	limbBits = 22

	mostSeries = feature.GroupSize * momentLimbs
)

// A content is what a series holds of each event.
type content uint8

const (
	ones content = iota
	amountLimbs
	squareLimbs
	rankedAmounts
	rankedTimes
	recentEvents
)

// contentOf returns that of one of a kind's series, and which limb of it.
func contentOf(kind feature.Kind, limb uint8) (_ content, part uint8) {
	switch {
	case kind.IsRecent():
		return recentEvents, 0
	case kind.Input() == feature.OfTimes:
		return rankedTimes, 0
	case kind.IsExtreme():
		return rankedAmounts, 0
	case kind == feature.Sum:
		return amountLimbs, limb
	case limb >= firstOfSquares:
		return squareLimbs, limb - firstOfSquares
	case limb >= firstOfSum:
		return amountLimbs, limb - firstOfSum
	}
	return ones, 0
}

// A series is one row of buckets. Its times are in seconds, since every window and bucket is a whole number of those.
type series struct {
	kind       feature.Kind
	bit, mask  uint8 // its feature's place in the group, and just that bit
	operand    uint8
	holds      content
	limb, part uint8 // its place among the feature's series, and among those that hold the same
	// These are of recentEvents: the feature's Depth, and how many events the series keeps.
	depth, capacity uint8
	window          uint32
	bucket          uint32
	inverse         uint64 // of bucket, which makes a division a multiplication
	// irregular is the feature, unless its window simply slides by the series' buckets.
	irregular *feature.Feature
}

func newSeries(f *feature.Feature, kind feature.Kind, limb uint8) series {
	bucket := uint64(f.Step / feature.Second)
	s := series{kind: kind, bit: f.Bit, mask: 1 << f.Bit, operand: f.Operand, limb: limb, window: uint32(f.Window / feature.Second), bucket: uint32(bucket), inverse: 1<<63/bucket + 1}
	s.holds, s.part = contentOf(kind, limb)
	if kind.IsRecent() {
		s.depth, s.capacity = uint8(f.Depth), uint8(capacityOf(f))
	}
	if f.Calendar != nil || f.Step != f.Bucket {
		s.irregular = f
	}
	return s
}

func (s *series) additive() bool { return s.holds < rankedAmounts }

func (s *series) bucketOf(second uint32) uint32 {
	bucket, _ := bits.Mul64(s.inverse, uint64(second)<<1)
	return uint32(bucket)
}

// first returns the oldest bucket that a read at some second counts.
func (s *series) first(second uint32) uint32 {
	if s.irregular != nil {
		return s.bucketOf(seconds(s.irregular.WindowStart(int64(second) * feature.Second)))
	}
	return s.slidingFirst(second)
}

// slidingFirst is first for a series that isn't irregular. Unlike that, it is inlined.
func (s *series) slidingFirst(second uint32) uint32 {
	return s.bucketOf(max(second, s.window) - s.window)
}

func (s *series) start(bucket uint32) int64 { return int64(bucket) * int64(s.bucket) * feature.Second }

func seconds(time int64) uint32 { return uint32(uint64(max(time, 0)) / uint64(feature.Second)) }

// value returns what an edit that the series' feature counts puts in its bucket.
func (s *series) value(e *Edit) (value int64) {
	switch amount := e.Amounts[s.operand%feature.MaxOperands]; s.holds {
	case ones:
		value = 1
	case amountLimbs:
		value = limb(amount, s.part)
	case squareLimbs:
		value = squareLimb(amount, s.part)
	case rankedAmounts, recentEvents:
		return amount
	case rankedTimes:
		return e.Time
	}
	if e.Undo {
		return -value
	}
	return value
}

// limb returns one of the parts that add up to an amount, each shifted by limbBits more. All have the amount's sign.
func limb(amount int64, n uint8) int64 {
	sign := amount >> 63
	return int64(uint64(amount^sign-sign)>>(n*limbBits&63)%(1<<limbBits)) ^ sign - sign
}
