package tiers

import (
	"encoding/binary"
	"math"
	"math/bits"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/storage/vfs"
)

// An Entry lists one log entry, or one of the marks of package ids, under a key from ids.Key or a name.
type Entry struct {
	Key   event.Hash
	Index uint64
	Stay  Stay // a name's is whole
}

// A page is one block of the disk:
//
//	where its entries end, plus spills (2) | entries | zeros | checksum (4)
//	entry = lengths | gap | how far its index is before the tier's last | for a name, its low bits (4)
//
// The gap is the key's high bits less those of the entry before, or all of them in a page's first.
const (
	pageSize   = vfs.BlockSize
	entriesAt  = 2
	checksumAt = pageSize - 4
	// No entry starts after lastEntryAt, so that one can be written and read in whole words.
	lastEntryAt = checksumAt - (1 + 8 + 8 + 4)
	// spills says that the page had no room for the entry that follows.
	spills = 1 << 15
	// An entry's first byte has the length less 1 of the gap in three bits, that of the index in the next three, and then its stay, or isName.
	stayShift = 6
	isName    = byte(stays) << stayShift
)

type page [pageSize]byte

// sum also covers which page of which file it is, since a file may be written over an older one.
func (p *page) sum(file, number uint64) uint32 {
	return vfs.Checksum(uint32(file<<20+number), p[:checksumAt])
}

func bytesOf(number uint64) int { return (bits.Len64(number|1) + 7) / 8 }

// put writes an entry, and returns where it ends.
func (p *page) put(at int, gap, back uint64, low uint32, stay Stay) int {
	gapSize, backSize := bytesOf(gap), bytesOf(back)
	end := at + 1 + gapSize + backSize
	p[at] = byte((gapSize-1)|(backSize-1)<<3) | byte(stay)<<stayShift
	binary.LittleEndian.PutUint64(p[at+1:], gap)
	binary.LittleEndian.PutUint64(p[at+1+gapSize:], back)
	if low == 0 {
		return end
	}
	p[at] |= isName
	binary.LittleEndian.PutUint32(p[end:], low)
	return end + 4
}

// pagesFor returns so many that about one key in a thousand lies past its home.
func pagesFor(c Counts, info Info) uint64 {
	const fill, longerBy = 0.92, 12
	gapBytes := 1.0
	for size := 1; size < 8; size++ { // gaps are spread exponentially
		gapBytes += math.Exp(-math.Ldexp(float64(c.Keys), 8*size-64))
	}
	bytes := float64(c.Keys)*(gapBytes-1) + float64(c.Entries*int64(2+bytesOf(info.Through-info.After))+c.Long*longerBy)
	return uint64(bytes/(fill*lastEntryAt)) + 1
}

// A pageReader goes through the entries of a page.
type pageReader struct {
	Entry
	page    *page
	at, end int
	spills  bool
	through uint64
}

// enter starts before the first entry of a file's page.
func (r *pageReader) enter(t *Tier, f *file, number uint64, p *page) error {
	if p.sum(f.number, number) != binary.LittleEndian.Uint32(p[checksumAt:]) {
		return vfs.Damaged(f.path(), "wrong checksum at offset %d", number*pageSize)
	}
	head := int(binary.LittleEndian.Uint16(p[:]))
	*r = pageReader{page: p, at: entriesAt, end: head &^ spills, spills: head&spills != 0, through: t.Through}
	return nil
}

// next moves to the next entry, and reports whether there is one.
func (r *pageReader) next() bool {
	if r.at >= r.end {
		return false
	}
	entry := (*[checksumAt - lastEntryAt]byte)(r.page[r.at:])
	gapSize, backSize := int(entry[0]&7)+1, int(entry[0]>>3&7)+1
	r.Key = event.Hash{Hi: r.Key.Hi + lowBytes(binary.LittleEndian.Uint64(entry[1:]), gapSize)}
	r.Index = r.through - lowBytes(binary.LittleEndian.Uint64(entry[1+gapSize:]), backSize)
	r.at, r.Stay = r.at+1+gapSize+backSize, Stay(entry[0]>>stayShift)
	if entry[0] >= isName {
		r.Key.Lo = binary.LittleEndian.Uint32(entry[1+gapSize+backSize:])
		r.at, r.Stay = r.at+4, WholeStay
	}
	return true
}

// skipBelow passes over the entries with lesser high bits, for less than next takes. That must follow.
func (r *pageReader) skipBelow(high uint64) {
	at, reached := r.at, r.Key.Hi
	for at < r.end {
		entry := (*[1 + 8]byte)(r.page[at:])
		next := reached + lowBytes(binary.LittleEndian.Uint64(entry[1:]), int(entry[0]&7)+1)
		if next >= high {
			break
		}
		at, reached = at+int(entry[0]&7+entry[0]>>3&7)+3, next
		if entry[0] >= isName {
			at += 4
		}
	}
	r.at, r.Key.Hi = at, reached
}

func lowBytes(word uint64, count int) uint64 { return word & (math.MaxUint64 >> ((64 - 8*count) & 63)) }
