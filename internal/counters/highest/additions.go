package highest

import (
	"sort"

	"example.com/velocity/internal/model/event"
)

// additions are what the tail adds to some records, in the order of their hashes. They hold no pointers, so a collection skips them.
type additions struct {
	hashes  []event.Hash
	ends    []int // of each one's record
	records []byte
}

func (a *additions) append(hash event.Hash, record []byte) {
	a.records = append(a.records, record...)
	a.hashes, a.ends = append(a.hashes, hash), append(a.ends, len(a.records))
}

func (a *additions) record(i int) []byte {
	if i == 0 {
		return a.records[:a.ends[0]]
	}
	return a.records[a.ends[i-1]:a.ends[i]]
}

// find returns nil if the tail adds nothing.
func (a *additions) find(hash event.Hash) []byte {
	if i, found := sort.Find(len(a.hashes), func(i int) int { return hash.Compare(a.hashes[i]) }); found {
		return a.record(i)
	}
	return nil
}
