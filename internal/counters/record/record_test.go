package record

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/must"
)

const now = 1_767_225_600_000

// testShape has a count, a sum and a max over a day, in buckets of a minute.
func testShape() *Shape {
	var features []*feature.Feature
	for _, f := range []feature.Feature{{Name: "count"}, {Name: "sum", Kind: feature.Sum, Of: "n"}, {Name: "max", Kind: feature.Max, Of: "n"}} {
		f.Events, f.By, f.Window, f.Bucket = []string{"e"}, []string{"k"}, feature.Day, feature.Minute
		features = append(features, &f)
	}
	fields := []feature.Field{{Name: "k", Type: feature.Key}, {Name: "n", Type: feature.Integer}}
	return newShape(must.Get(feature.New(fields, features, feature.Day)).Groups[0])
}

func applyAll(shape *Shape, edits []Edit) (record []byte) {
	var x Editor
	for i := range edits {
		record = x.Apply(nil, record, shape, &edits[i], now)
	}
	return record
}

func TestARecordIsTheSameBytesHoweverItsEventsAreOrderedAndDivided(t *testing.T) {
	shape, random := testShape(), rand.New(rand.NewPCG(1, 1))
	for range 100 {
		edits := make([]Edit, 2+random.IntN(400)) // enough for a series whose size takes two bytes
		for i := range edits {
			edits[i] = Edit{Time: now - random.Int64N(25*feature.Hour), Features: uint8(random.IntN(8))}
			edits[i].Amounts[0] = int64(random.Uint64()) >> random.IntN(64)
		}
		var sum Sum
		sum.Begin(shape, now)
		for i := range edits {
			sum.Add(&edits[i])
		}
		whole, cut := applyAll(shape, edits), 1+random.IntN(len(edits)-1)
		slices.SortFunc(edits, func(a, b Edit) int { return int(a.Time - b.Time) })
		inOrder := applyAll(shape, edits)
		random.Shuffle(len(edits), func(i, j int) { edits[i], edits[j] = edits[j], edits[i] })
		merged := new(Editor).Merge(nil, applyAll(shape, edits[:cut]), applyAll(shape, edits[cut:]), shape, now)
		if !bytes.Equal(whole, inOrder) || !bytes.Equal(whole, sum.Append(nil)) || !bytes.Equal(whole, merged) || !bytes.Equal(whole, shape.Exact(append(merged, 1, 2, 3))) {
			t.Fatalf("in any order %x\nin order of time %x\nmerged %x", whole, inOrder, merged)
		}
	}
}

func TestLimbsAddUpToTheAmount(t *testing.T) {
	for _, amount := range []int64{0, 1, -1, 1<<limbBits - 1, 1 << limbBits, -1 << limbBits, 1<<44 + 5, math.MaxInt64, math.MinInt64} {
		limbs := [sumLimbs]int64{limb(amount, 0), limb(amount, 1), limb(amount, 2)}
		if sum, overflows := joinLimbs(&limbs); sum != amount || overflows {
			t.Errorf("%d has the limbs %v", amount, limbs)
		}
	}
}

func TestMultiplyingFindsTheSameBucketAsDividing(t *testing.T) {
	for _, size := range []uint32{1, 2, 7, 10, 3600, 86_400, 365 * 86_400} {
		s := newSeries(&feature.Feature{Step: int64(size) * feature.Second}, feature.Count, 0)
		last := math.MaxUint32 / size * size
		for _, second := range []uint32{0, size - 1, size, now / 1000, last - 1, last, math.MaxUint32} {
			if got := s.bucketOf(second); got != second/size {
				t.Errorf("second %d is in bucket %d of size %d", second, got, size)
			}
		}
	}
}

// The example of docs/formats/runs.md.
func TestTheLayoutOfARecord(t *testing.T) {
	got := applyAll(testShape(), []Edit{{Time: now - 3*feature.Minute, Features: 7, Amounts: [2]int64{5}}, {Time: now, Features: 1}})
	want := []byte{0x80, 0x08, 0x00, 0xa8, 0xda, 0x76, 0x9b, 0x01, 6, 0, 2, 2, 3, 5, 3, 2, 3, 10, 0, 0, 2, 52, 10}
	if !bytes.Equal(got, want) {
		t.Fatalf("got % x", got)
	}
}
