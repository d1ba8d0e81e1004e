package event

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

// lettered makes a tombstone for each letter.
func lettered(letters string) (list TombstoneList) {
	for _, letter := range letters {
		list = Tombstone{At: int64(letter)}.Append(list)
	}
	return list
}

func numbered(from, to int) (list TombstoneList) {
	for i := from; i < to; i++ {
		list = Tombstone{Marker{}.Mark(Hash{Hi: uint64(i)}), int64(i + 1)}.Append(list)
	}
	return list
}

func TestSequencesAreComparedByContent(t *testing.T) {
	for _, c := range []struct {
		wanted, logged, missing, extra string
		counts                         []int // for each start of the logged one
	}{
		{"abc", "ab", "c", "", []int{0, 1, 2}},
		{"a", "ab", "", "b", []int{0, 1, 1}},
		{"ac", "ab", "c", "b", []int{0, 1, 1}},
		{"acb", "abc", "", "", []int{0, 1, 1, 3}},
		{"ab", "b", "a", "", []int{0, 0}},
	} {
		for _, before := range []int{0, 2*PageTombstones - 2} {
			start := Sequence{}.With(numbered(0, before))
			wanted, logged := start.With(lettered(c.wanted)), start.With(lettered(c.logged))
			var counts []int
			for n := range len(c.logged) + 1 {
				counts = append(counts, wanted.CountIn(logged, before+n)-before)
			}
			missing, extra := wanted.Without(logged), logged.Without(wanted)
			if !bytes.Equal(missing, lettered(c.missing)) || !bytes.Equal(extra, lettered(c.extra)) || !slices.Equal(counts, c.counts) {
				t.Errorf("%+v: got %x, %x, and the counts %v", c, missing, extra, counts)
			}
		}
	}
}

// Each is cut and extended from an earlier one, so they share an index.
func TestSequencesThatPartWaysEachKeepTheirOwnTombstones(t *testing.T) {
	const pool = 6000
	random := rand.New(rand.NewPCG(1, 2))
	sequences, lists := []Sequence{{}}, []TombstoneList{nil}
	for range 60 {
		parent, from := random.IntN(len(lists)), random.IntN(pool)
		keep := []int{random.IntN(lists[parent].Len() + 1), PageTombstones, pool * 60}[random.IntN(3)]
		added := numbered(from, from+[]int{1, PageTombstones, random.IntN(2500)}[random.IntN(3)])
		sequences, lists = append(sequences, sequences[parent].First(keep).With(added)), append(lists, slices.Concat(lists[parent].First(keep), added))
	}
	for i, s := range sequences {
		list, other := lists[i], random.IntN(len(lists))
		if !bytes.Equal(s.List(0, s.Len()), list) || s.Place() != (Sequence{}).With(list).Place() || s.Reaches(sequences[other].Place()) != bytes.HasPrefix(list, lists[other]) {
			t.Fatalf("sequence %d differs from its list", i)
		}
		from, counts := random.IntN(s.Len()+1), map[int64]int{}
		for at := from; at < list.Len(); at++ {
			counts[list.Get(at).At]++
		}
		x := s.Erasures(Marker{}, from, Declared{Names: []string{"card"}})
		for n := int64(0); n < pool && x != nil; n++ {
			if got := x.Times(0, Hash{Hi: uint64(n)}); len(got) != counts[n+1] || x.newest != list.From(from).Newest() {
				t.Fatalf("sequence %d, from %d on, erases %d at %v", i, from, n, got)
			}
		}
	}
}

func TestAUnionAddsEachNewTombstoneOnce(t *testing.T) {
	s := Sequence{}.With(lettered("ab")).Union(lettered("cbcdae"), 2)
	if !bytes.Equal(s.List(0, s.Len()), lettered("abcd")) {
		t.Errorf("got %x", s.List(0, s.Len()))
	}
}

func TestASequenceCanBeReadWhileOthersGrowFromIt(t *testing.T) {
	start := Sequence{}.With(numbered(0, 1000))
	var all sync.WaitGroup
	for branch := range 4 {
		all.Go(func() {
			for s := start; s.Len() < 20_000; {
				s = s.With(numbered(branch<<20+s.Len(), branch<<20+s.Len()+100))
				if !s.Has(start.Get(s.Len()%997), s.Len()) || !s.Has(s.Get(s.Len()-1), s.Len()) {
					t.Errorf("at %d, a tombstone is lost", s.Len())
				}
			}
		})
	}
	all.Wait()
}

func BenchmarkAMillionTombstones(b *testing.B) {
	const count = 1_000_000
	list := numbered(0, count)
	s := Sequence{}.With(list)
	b.Run("load", func(b *testing.B) {
		for b.Loop() {
			Sequence{}.With(list)
		}
	})
	b.Run("look up", func(b *testing.B) {
		x := s.Erasures(Marker{}, 0, Declared{Names: []string{"card"}})
		for n := uint64(count); b.Loop(); n++ {
			x.Times(0, Hash{Hi: n})
		}
	})
	b.Run("add one", func(b *testing.B) {
		for n := count; b.Loop(); n++ {
			s.With(numbered(n, n+1))
		}
	})
}
