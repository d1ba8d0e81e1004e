package event

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func randomTombstones(random *rand.Rand, count int) (list TombstoneList) {
	for range count {
		list = Tombstone{Mark: Hash{random.Uint64(), random.Uint32()}, At: 1}.Append(list)
	}
	return list
}

func TestTheFilterOfMarksSeldomErrsHoweverManyThereAre(t *testing.T) {
	const strangers = 100_000
	random := rand.New(rand.NewPCG(1, 1))
	var s Sequence
	for s.Len() < 700_000 {
		s = s.With(randomTombstones(random, 1+s.Len()/3))
		for i := range s.Len() {
			if !s.index.filter.Load().mayHave(s.Get(i).Mark.Lo) {
				t.Fatalf("tombstone %d of %d is missing", i, s.Len())
			}
		}
		passed := 0
		for range strangers {
			if s.index.filter.Load().mayHave(random.Uint32()) {
				passed++
			}
		}
		if passed > strangers/250 {
			t.Errorf("with %d tombstones, %d of %d other marks pass", s.Len(), passed, strangers)
		}
	}
}

func BenchmarkRowsAgainstTombstones(b *testing.B) {
	const frames, rowsInFrame, identifiers = 1 << 12, 32, 5
	random, hasher := rand.New(rand.NewPCG(1, 1)), NewHasher(nil)
	var all [frames][]byte
	for i := range frames * rowsInFrame {
		var e Builder
		for field := range uint8(identifiers) {
			e.SetIdentifier(field, Hash{Hi: random.Uint64()})
		}
		all[i%frames] = AppendRow(all[i%frames], 0, 1, e.Append(nil, hasher, Head{ID: "a"}))
	}
	for _, count := range []int{400, 40_000, 400_000, 4_000_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			erasures := NewErasures(hasher.Marker(), randomTombstones(random, count), Declared{Names: []string{"a", "b", "c", "d", "e"}})
			for i := 0; b.Loop(); i++ {
				erasures.HasAnyIn(all[i%frames])
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*rowsInFrame), "ns/row")
		})
	}
}
