package table

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestIndexAgreesWithAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var index Index
		var pool Pool[uint64]
		model := map[uint64][]Ref{}
		// Few parts and few positions, so that runs collide and wrap around.
		hashes := rapid.Map(rapid.Uint64Range(0, 63), func(n uint64) uint64 { return n&1<<31 | n>>1*5 })
		// Start just short of the split, or far from it.
		for n := range rapid.SampledFrom([]uint64{0, splitAt - 20}).Draw(t, "others") {
			index.Insert(n<<21|0x100000|n, 1)
		}
		for range 300 {
			hash := hashes.Draw(t, "hash")
			if refs := model[hash]; len(refs) > 0 && rapid.Bool().Draw(t, "delete") {
				index.Delete(hash, refs[0])
				pool.Give(refs[0])
				model[hash] = refs[1:]
				continue
			}
			r, item := pool.Take()
			*item, model[hash] = hash, append(model[hash], r)
			index.Insert(hash, r)
		}
		defer func() {
			index.Free()
			if len(slices.Collect(index.Candidates(0))) != 0 || index.Bytes() != 0 {
				t.Fatal("a freed index isn't empty")
			}
		}()
		for hash, want := range model {
			got := slices.Sorted(index.Candidates(hash))
			slices.Sort(want)
			if !slices.Equal(got, want) ||
				slices.ContainsFunc(got, func(r Ref) bool { return *pool.At(r) != hash }) {
				t.Fatalf("hash %x has %v, want %v", hash, got, want)
			}
		}
	})
}
