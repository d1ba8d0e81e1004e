package ribbon

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/velocity/internal/testing/needs"
)

func sortedKeys(random *rand.Rand, count int) []uint64 {
	keys := make([]uint64, count)
	for i := range keys {
		keys[i] = random.Uint64()
	}
	slices.Sort(keys)
	return keys
}

func build(shape Shape, keys []uint64) *Filter {
	b := NewBuilder(shape)
	for _, key := range keys {
		b.Add(key)
	}
	return b.Finish()
}

// narrowed reads a filter back with fewer planes, as from a file.
func narrowed(whole *Filter, planes int) *Filter {
	f := New(whole.Shape, planes)
	for i, band := range f.Bands() {
		copy(band, whole.Bands()[i])
	}
	f.Narrow(planes)
	return f
}

func passes(f *Filter, key uint64) bool {
	var b Batch
	b.Ask(f, &Keys{5: key}, 1<<5)
	return b.Finish() == 1<<5
}

func TestEveryKeyPassesWithAnyPlanesAndAnyRoom(t *testing.T) {
	needs.FullRun(t)
	random := rand.New(rand.NewPCG(1, 1))
	for _, count := range []int{0, 1, 63, 64, 1000, 3 * keysPerPiece} {
		for _, room := range []int{0, count / 2, count, 5 * count} {
			keys := sortedKeys(random, count)
			whole := build(ShapeFor(int64(room), 8+random.IntN(5)), keys)
			for planes := 1; planes <= whole.Planes; planes++ {
				f := narrowed(whole, planes)
				if i := slices.IndexFunc(keys, func(key uint64) bool { return !passes(f, key) }); i >= 0 {
					t.Fatalf("key %d of %d is lost with room for %d, and %d planes", i, count, room, planes)
				}
			}
		}
	}
}

func TestEachPlaneHalvesTheErrors(t *testing.T) {
	needs.FullRun(t)
	const count = 400_000
	random := rand.New(rand.NewPCG(2, 2))
	keys := sortedKeys(random, count)
	for _, c := range []struct {
		built, kept    int
		bits, mostRate float64
	}{{8, 8, 8.8, 0.0046}, {8, 6, 6.6, 0.017}, {8, 3, 3.3, 0.13}, {12, 12, 13.4, 0.0004}} {
		f, errors := narrowed(build(ShapeFor(count, c.built), keys), c.kept), 0
		for range count {
			if passes(f, random.Uint64()) {
				errors++
			}
		}
		if bits, rate := float64(8*f.Bytes())/count, float64(errors)/count; bits > c.bits || rate > c.mostRate {
			t.Errorf("%+v: it takes %.2f bits a key, and passes %.5f of other keys", c, bits, rate)
		}
	}
}

func BenchmarkBuild(b *testing.B) {
	keys := sortedKeys(rand.New(rand.NewPCG(3, 3)), 1<<20)
	for b.Loop() {
		build(ShapeFor(int64(len(keys)), MostPlanes), keys)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(keys)), "ns/key")
}
