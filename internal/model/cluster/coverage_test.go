package cluster

import (
	"bytes"
	"slices"
	"testing"

	"example.com/velocity/internal/model/event"
)

// tombstones makes one for each letter.
func tombstones(letters string) (list event.TombstoneList) {
	for _, letter := range letters {
		list = list.With(event.Tombstone{At: int64(letter)})
	}
	return list
}

func TestTombstonesAreComparedByContent(t *testing.T) {
	for _, c := range []struct {
		wanted, logged, missing, extra string
		counts                         []int // for each start of the shard's list
	}{
		{"abc", "ab", "c", "", []int{0, 1, 2}},
		{"a", "ab", "", "b", []int{0, 1, 1}},
		{"ac", "ab", "c", "b", []int{0, 1, 1}},
		{"acb", "abc", "", "", []int{0, 1, 1, 3}},
		{"ab", "b", "a", "", []int{0, 0}},
	} {
		got := (&Map{Tombstones: tombstones(c.wanted)}).Cover(tombstones(c.logged))
		var counts []int
		for n := range len(c.logged) + 1 {
			counts = append(counts, got.Count(n))
		}
		if !bytes.Equal(got.Missing, tombstones(c.missing)) || !bytes.Equal(got.Extra, tombstones(c.extra)) || !slices.Equal(counts, c.counts) {
			t.Errorf("%+v: got %+v, and the counts %v", c, got, counts)
		}
	}
}
