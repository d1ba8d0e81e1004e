package batch

import (
	"cmp"
	"math/bits"
	"slices"

	"example.com/velocity/internal/event"
)

const (
	mostBinBits = 16
	stepSize    = 512 // items of work between calls to pace
)

// A pacer calls pace after every stepSize items of work.
type pacer struct {
	pace func()
	work int
}

func (p *pacer) did(items int) {
	if p.work += items; p.work >= stepSize {
		p.work = 0
		p.pace()
	}
}

// A tag is a hash and the number of the item that it belongs to, so that sorting moves 16 bytes.
type tag struct {
	hi       uint64
	lo, item uint32
}

func newTag(hash event.Hash, item int) tag { return tag{hash.Hi, hash.Lo, uint32(item)} }

func (t tag) hash() event.Hash { return event.Hash{Hi: t.hi, Lo: t.lo} }

func compareHashes(a, b event.Hash) int {
	if a.Hi != b.Hi {
		return cmp.Compare(a.Hi, b.Hi)
	}
	return cmp.Compare(a.Lo, b.Lo)
}

// A tagList sorts uniform hashes in about linear time.
type tagList struct {
	tags, spare []tag
	ends        []int
}

// reset empties the list, and makes room for about so many tags.
func (l *tagList) reset(tags int) { l.tags = emptied(l.tags, tags) }

// sort orders the tags by hash and then by item. It deals them into bins by their top bits, and sorts each bin.
func (l *tagList) sort(p *pacer) {
	binBits := min(bits.Len(uint(len(l.tags))), mostBinBits)
	shift := 64 - binBits
	l.ends = append(l.ends[:0], make([]int, 1<<binBits)...)
	for _, t := range l.tags {
		l.ends[t.hi>>shift]++
	}
	start := 0
	for bin, size := range l.ends {
		l.ends[bin], start = start, start+size
	}
	sorted := emptied(l.spare, len(l.tags))[:len(l.tags)]
	for chunk := range slices.Chunk(l.tags, 16*stepSize) {
		for _, t := range chunk {
			sorted[l.ends[t.hi>>shift]] = t
			l.ends[t.hi>>shift]++
		}
		p.did(len(chunk) / 16)
	}
	start = 0
	for _, end := range l.ends {
		if end-start > 1 {
			slices.SortFunc(sorted[start:end], func(a, b tag) int {
				if a.hi != b.hi {
					return cmp.Compare(a.hi, b.hi)
				}
				return cmp.Or(cmp.Compare(a.lo, b.lo), cmp.Compare(a.item, b.item))
			})
			p.did((end - start) / 2)
		}
		start = end
	}
	l.tags, l.spare = sorted, l.tags
}

// emptied returns an empty list with room for n items. Unlike slices.Grow, make clears a large block in steps
// that let the garbage collector stop the world, so requests don't wait for it.
func emptied[T any](list []T, n int) []T {
	if n <= cap(list) {
		return list[:0]
	}
	return make([]T, 0, n+n/4)
}

// leading returns how many items at the start of a non-empty list belong with the first.
func leading[T any](list []T, together func(first, other *T) bool) int {
	n := 1
	for n < len(list) && together(&list[0], &list[n]) {
		n++
	}
	return n
}
