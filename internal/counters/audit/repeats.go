package audit

import (
	"hash/maphash"
	"math/bits"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/offheap"
	"example.com/velocity/internal/platform/prefetch"
)

// repeats has every id of a span that is in the log more than once, and a few others. It tells a pass what each row is.
type repeats struct {
	span
	ids  table[repeat]
	seed maphash.Seed
	pass uint32
}

type repeat struct {
	content uint64 // a hash of what the id's copies say, or differing
	pass    uint32 // the last that met it
}

const differing = 0

// A role is what a row is among the copies of its id.
type role uint8

const (
	ignored   role = iota // it equals an earlier one, or is for another pass
	sole                  // there is none that differs from it
	contested             // there are, so they must all be compared
)

func (r *repeats) content(row *event.Row) uint64 {
	header := [3]uint64{uint64(row.Groups), uint64(row.Event.Version), maphash.Bytes(r.seed, row.Event.Tags())}
	return max(maphash.Bytes(r.seed, row.Event.Content())^maphash.Comparable(r.seed, header), differing+1)
}

// filterBytes is the memory that find needs for a while. The runs' size stands for the number of ids, and decides only the speed.
func filterBytes(s *scope) int64 { return min(s.Runs.Exact().Sizes().Disk/4, s.Memory/4)&^7 + 8 }

// find reads the log once, for the ids of as many parts from one on as fit in a quarter of the memory.
// A filter remembers the ids that it has met, so that only their later copies need a place in the table.
func (r *repeats) find(s *scope, from int) error {
	r.ids.free()
	r.span, r.seed = span{from, parts}, maphash.MakeSeed()
	met := idFilter(offheap.Zeroed[uint64](offheap.ForJobs, int(filterBytes(s)/8)))
	defer offheap.Free(met)
	return s.eachRows(func(rows []event.Row) error {
		var lines prefetch.List
		for i := range rows {
			lines.Write(prefetch.Address(met.word(rows[i].Event.Copy.ID())))
		}
		lines.Issue()
		for i := range rows {
			if id := rows[i].Event.Copy.ID(); r.has(id) && met.add(id) && id != (event.Hash{}) {
				r.note(id, r.content(&rows[i]))
			}
		}
		for r.ids.bytes > s.Memory/4 && r.shrink() {
			r.ids.drop(r.to)
		}
		return nil
	})
}

func (r *repeats) note(id event.Hash, content uint64) {
	if known, isNew := r.ids.take(partOf(id), id); isNew {
		known.content = content
	} else if known.content != content {
		known.content = differing
	}
}

// beginPass comes before the first row of each pass that asks for roles.
func (r *repeats) beginPass() { r.pass++ }

func (r *repeats) prefetch(rows []event.Row) {
	var lines prefetch.List
	for i := range rows {
		id := rows[i].Event.Copy.ID()
		r.ids.prefetch(&lines, partOf(id), id)
	}
	lines.Issue()
}

// roleOf must be given the rows in order. An id's first copy is the one that find may not have compared.
func (r *repeats) roleOf(row *event.Row) role {
	id := row.Event.Copy.ID()
	if !r.has(id) {
		return ignored
	} else if id == (event.Hash{}) { // a carried copy's id may spell this hash, which no table can hold
		return contested
	}
	known := r.ids.find(partOf(id), id)
	switch {
	case known == nil:
		return sole
	case known.content == differing:
		return contested
	case known.pass == r.pass:
		return ignored
	case known.content == r.content(row):
		known.pass = r.pass
		return sole
	}
	known.content = differing
	return contested
}

// An idFilter is a Bloom filter in which an id sets five bits of one word.
type idFilter []uint64

func (f idFilter) word(id event.Hash) *uint64 { return &f[home(id.Hi, len(f))] }

// add reports whether the id may have been added before.
func (f idFilter) add(id event.Hash) bool {
	var mask uint64
	for n := range 5 {
		mask |= bits.RotateLeft64(1, int(id.Lo>>(6*n)))
	}
	word := f.word(id)
	had := *word&mask == mask
	*word |= mask
	return had
}
