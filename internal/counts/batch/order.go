package batch

import (
	"cmp"
	"math/bits"
	"slices"

	"example.com/velocity/internal/event"
)

const (
	partBits    = 8
	mostBinBits = 16
	stepSize    = 512 // items of work between calls to pace
)

// A pacer calls pace after every stepSize items of work.
type pacer struct {
	pace func()
	work int
}

func (p *pacer) did(items int) {
	p.work += items
	if p.work >= stepSize {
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

// A tagList sorts uniform hashes in about linear time.
type tagList struct {
	tags, spare []tag
	binEnds     []int32
}

// reset empties the list, and makes room for about so many tags.
func (l *tagList) reset(tags int) { l.tags = emptied(l.tags, tags) }

// sort orders the tags by hash and then by item. It deals them into parts by their top bits, and each part, which fits
// in the CPU's cache, into bins of about one tag.
func (l *tagList) sort(p *pacer) {
	var partEnds [1 << partBits]int32
	l.spare = emptied(l.spare, len(l.tags))[:len(l.tags)]
	deal(l.spare, l.tags, partEnds[:], 0, p)
	var start int32
	for _, end := range partEnds {
		if part := l.tags[start:end]; len(part) > 0 {
			bins := 1 << min(bits.Len(uint(len(part)-1)), mostBinBits)
			l.binEnds = append(l.binEnds[:0], make([]int32, bins)...)
			deal(part, l.spare[start:end], l.binEnds, partBits, p)
			sortBins(part, l.binEnds)
		}
		start = end
	}
}

// deal copies tags into a power of two of bins, by the bits that follow those skipped. ends must be all zero.
func deal(dst, tags []tag, ends []int32, skipped uint, p *pacer) {
	shift := uint(64 - bits.TrailingZeros(uint(len(ends))))
	for _, t := range tags {
		ends[t.hi<<skipped>>shift]++
	}
	var start int32
	for bin, size := range ends {
		ends[bin], start = start, start+size
	}
	for chunk := range slices.Chunk(tags, 16*stepSize) {
		for _, t := range chunk {
			end := &ends[t.hi<<skipped>>shift]
			dst[*end] = t
			*end++
		}
		p.did(len(chunk) / 16)
	}
}

func sortBins(tags []tag, ends []int32) {
	var start int32
	for _, end := range ends {
		if bin := tags[start:end]; len(bin) == 2 && bin[0].hi != bin[1].hi {
			if bin[0].hi > bin[1].hi {
				bin[0], bin[1] = bin[1], bin[0]
			}
		} else if len(bin) > 1 {
			slices.SortFunc(bin, compareTags)
		}
		start = end
	}
}

func compareTags(a, b tag) int {
	if a.hi != b.hi {
		return cmp.Compare(a.hi, b.hi)
	}
	return cmp.Or(cmp.Compare(a.lo, b.lo), cmp.Compare(a.item, b.item))
}

// emptied returns an empty list with room for n items. Unlike slices.Grow, make clears a large block in steps
// that let the garbage collector stop the world, so requests don't wait for it.
func emptied[T any](list []T, n int) []T {
	if n <= cap(list) {
		return list[:0]
	}
	return make([]T, 0, 2*n)
}

// leading returns how many items at the start of a non-empty list belong with the first.
func leading[T any](list []T, together func(first, other *T) bool) int {
	n := 1
	for n < len(list) && together(&list[0], &list[n]) {
		n++
	}
	return n
}
