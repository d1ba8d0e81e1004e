package batch

import (
	"math/bits"
	"slices"

	"example.com/velocity/internal/event"
)

const (
	shortBin    = 12
	mostBinBits = 13

	stepSize     = 512 // items of work between calls to pace, which make about 100 µs
	skimsPerItem = 32  // how many tags can be counted or moved in the time of one item
)

// A pacer calls pace after every stepSize items of work.
type pacer struct {
	pace  func()
	skims int
}

func (p *pacer) did(items int) { p.skimmed(items * skimsPerItem) }

func (p *pacer) skimmed(tags int) {
	p.skims += tags
	if p.skims >= stepSize*skimsPerItem {
		p.skims = 0
		p.pace()
	}
}

// alike returns how many tags at the start of a non-empty list have the same hash, which may be millions.
func (p *pacer) alike(tags []tag) int {
	n := 1
	for ; n < len(tags) && sameHash(&tags[0], &tags[n]); n++ {
		p.skimmed(1)
	}
	return n
}

// A tag is a hash and the number of the item that it belongs to, so that sorting moves 16 bytes.
type tag struct {
	hi       uint64
	lo, item uint32
}

func (t tag) hash() event.Hash { return event.Hash{Hi: t.hi, Lo: t.lo} }

func (t *tag) rehash(hash event.Hash) { t.hi, t.lo = hash.Hi, hash.Lo }

func sameHash(a, b *tag) bool { return a.hi == b.hi && a.lo == b.lo }

// A tagList sorts uniform hashes in about linear time. Equal ones keep their order.
type tagList struct {
	tags, spare []tag
	binEnds     []int32 // a stack, with the bins of each level of the sort
}

// reset empties the list, and makes room for about so many tags.
func (l *tagList) reset(tags int) { l.tags = emptied(l.tags, tags) }

// reserve makes room for so many more tags, which spares a long list the copying as it grows.
func (l *tagList) reserve(more int) {
	if len(l.tags)+more > cap(l.tags) {
		l.tags = append(emptied(l.tags, 2*len(l.tags)+more), l.tags...)
	}
}

func (l *tagList) add(hash event.Hash, item uint32) {
	l.tags = append(l.tags, tag{hash.Hi, hash.Lo, item})
}

// sort orders the tags, whose first so many bits must all be the same.
func (l *tagList) sort(skipped uint, p *pacer) {
	l.spare = emptied(l.spare, len(l.tags))
	l.sortBin(l.tags, skipped, p)
}

// sortBin deals tags into smaller bins by the bits that follow those skipped, and sorts each of those.
func (l *tagList) sortBin(tags []tag, skipped uint, p *pacer) {
	if len(tags) <= shortBin || skipped >= 64 {
		insertionSort(tags)
		return
	}
	if p.alike(tags) == len(tags) { // a busy key
		return
	}
	binBits, level := min(uint(bits.Len(uint(len(tags)))), mostBinBits), len(l.binEnds)
	l.binEnds = append(l.binEnds, make([]int32, 1<<binBits)...)
	ends := l.binEnds[level:]
	deal(tags, l.spare[:len(tags)], ends, skipped, p)
	var start int32
	for _, end := range ends {
		if end-start > 1 {
			l.sortBin(tags[start:end], skipped+binBits, p)
			p.skimmed(int(end - start))
		}
		start = end
	}
	l.binEnds = l.binEnds[:level]
}

// deal groups tags into a power of two of bins, by the bits that follow those skipped. ends must be all zero.
func deal(tags, spare []tag, ends []int32, skipped uint, p *pacer) {
	const chunkTags = stepSize * skimsPerItem
	shift := uint(64-bits.TrailingZeros(uint(len(ends)))) % 64
	skipped %= 64
	for at := 0; at < len(tags); at += chunkTags {
		chunk := tags[at:min(at+chunkTags, len(tags))]
		for _, t := range chunk {
			ends[t.hi<<skipped>>shift]++
		}
		p.skimmed(copy(spare[at:], chunk))
	}
	var start int32
	for bin, size := range ends {
		ends[bin], start = start, start+size
	}
	for chunk := range slices.Chunk(spare, chunkTags) {
		for _, t := range chunk {
			end := &ends[t.hi<<skipped>>shift]
			tags[*end] = t
			*end++
		}
		p.skimmed(len(chunk))
	}
}

func insertionSort(tags []tag) {
	for i := 1; i < len(tags); i++ {
		t, at := tags[i], i
		for ; at > 0 && t.hash().Less(tags[at-1].hash()); at-- {
			tags[at] = tags[at-1]
		}
		tags[at] = t
	}
}

// emptied returns an empty list with room for n items. Unlike slices.Grow, make clears a large block in steps
// that let the garbage collector stop the world, so requests don't wait for it.
func emptied[T any](list []T, n int) []T {
	if n <= cap(list) {
		return list[:0]
	}
	return make([]T, 0, n+n/4)
}
