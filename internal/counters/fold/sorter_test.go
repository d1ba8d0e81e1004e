package fold

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/testing/must"
)

func (s *sorter) each(pace func() error, visit func([]item) error) (err error) {
	var on table
	defer on.free()
	for part := 0; part < len(s.parts) && err == nil; part++ {
		err = s.eachIn(part, &on, pace, visit)
	}
	return err
}

func TestTheSorterGroupsAsAStableSortDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	uniform := func() event.Hash { return event.Hash{Hi: random.Uint64(), Lo: random.Uint32()} }
	for name, draw := range map[string]func() event.Hash{
		"uniform":         uniform,
		"one key":         func() event.Hash { return event.Hash{Hi: 7} },
		"equal high bits": func() event.Hash { return event.Hash{Hi: 1 << 63, Lo: random.Uint32N(50)} },
		"the two ends": func() event.Hash {
			return event.Hash{Hi: math.MaxUint64 - 1 + random.Uint64N(4), Lo: random.Uint32N(2)}
		},
		"small piles": func() event.Hash {
			return event.Hash{Hi: random.Uint64()>>55<<55 | random.Uint64N(2), Lo: random.Uint32N(2)}
		},
		"hot neighbours": func() event.Hash {
			return []event.Hash{{Hi: 1<<62 + 1}, {Hi: 1 << 62}, uniform()}[random.IntN(3)]
		},
	} {
		for partBits := range mostPartBits + 2 {
			for _, count := range []int{0, 1, 2, itemsPerPage, itemsPerPage + 1, 3000} {
				s := newSorter(itemsPerPart << partBits / 2)
				var d dealer
				d.start(s, 1)
				want := make([]item, count)
				for i := range want {
					key := draw()
					want[i] = item{hi: key.Hi, lo: key.Lo, narrow: uint32(i), wide: random.Uint64(), head: head(-i)}
					d.add(key, want[i].head, want[i].wide, want[i].narrow)
					if i == count/3 {
						s.collect(&d)
					}
				}
				s.collect(&d)
				slices.SortStableFunc(want, func(a, b item) int { return a.key().Compare(b.key()) })
				must.Succeed(t, s.each(func() error { return nil }, func(sameKey []item) error {
					size := slices.IndexFunc(want, func(it item) bool { return it.key() != want[0].key() })
					if size < 0 {
						size = len(want)
					}
					if !slices.Equal(sameKey, want[:size]) {
						t.Fatalf("%s, %d items in %d parts: the items of %v is wrong", name, count, len(s.parts), sameKey[0].key())
					}
					want = want[size:]
					return nil
				}))
				if len(want) > 0 || len(s.parts) != 1<<min(partBits, mostPartBits) {
					t.Fatalf("%s, %d items in %d parts: %d were left out", name, count, len(s.parts), len(want))
				}
				d.free()
			}
		}
	}
}

func TestTheSorterStopsAtTheFirstError(t *testing.T) {
	s := newSorter(0)
	var d dealer
	d.start(s, 1)
	defer d.free()
	for n := range uint64(3) {
		d.add(event.Hash{Hi: n}, 0, 0, 0)
	}
	s.collect(&d)
	stop := errors.New("stop")
	for _, errs := range [][2]error{{stop, nil}, {nil, stop}} {
		visits := 0
		err := s.each(func() error { return errs[0] }, func([]item) error {
			visits++
			return errs[1]
		})
		if !errors.Is(err, stop) || visits != 1 {
			t.Errorf("%v came after %d visits", err, visits)
		}
	}
}
