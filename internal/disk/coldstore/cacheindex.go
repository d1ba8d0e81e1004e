package coldstore

import (
	"math"
	"runtime"
	"sync/atomic"

	"example.com/velocity/internal/machine/offheap"
)

const (
	slotsPerLine = lineSize / 8
	// An index doubles when half of its slots have records, and moves so many lines for each record that is added.
	fullAt      = slotsPerLine / 2
	movedAtOnce = 4

	maxUses = 3
)

// A slot is 32 bits of a key's digest | uses (2) | size class (2) | the place of its record (28).
// Without a place it is a ghost: it remembers the uses of a key that was evicted.
type slot uint64

const (
	placeBits = 28
	oneUse    = slot(1) << (placeBits + 2)
)

// classSpans are the bytes to prefetch for a record of each size class.
var classSpans = [4]int{80, 144, 400, 1024}

func newSlot(d digest, uses, size int, at place) slot {
	class := 0
	for class < len(classSpans)-1 && size > classSpans[class] {
		class++
	}
	return slot(d)<<32 | slot(uses)*oneUse | slot(class)<<placeBits | slot(at)
}

func (s slot) ghost() slot  { return s &^ (oneUse - 1) }
func (s slot) hash() uint32 { return uint32(s >> 32) }
func (s slot) uses() int    { return int(s / oneUse & maxUses) }
func (s slot) span() int    { return classSpans[s>>placeBits&3] }
func (s slot) place() place { return place(s & (1<<placeBits - 1)) }

// worth orders slots for replacement: empty ones, then ghosts, then records, and those by their uses.
func (s slot) worth() int {
	if s.place() == nowhere {
		return int(min(s, 1)) + s.uses()
	}
	return 2 + maxUses + s.uses()
}

// An indexLine holds the slots of the keys that hash to it. Keys with the same 32 bits take each other's slot.
type indexLine [slotsPerLine]uint64

func (l *indexLine) load(i int) slot     { return slot(atomic.LoadUint64(&l[i])) }
func (l *indexLine) store(i int, s slot) { atomic.StoreUint64(&l[i], uint64(s)) }

// find returns a key's slot and its position, or zeros.
func (l *indexLine) find(d digest) (int, slot) {
	for i := range l {
		if s := l.load(i); s.hash() == uint32(d) && s != 0 {
			return i, s
		}
	}
	return 0, 0
}

// vacancy returns the position of a slot of the least worth.
func (l *indexLine) vacancy(d digest) (at int) {
	least := math.MaxInt
	for n := 0; n < slotsPerLine && least > 0; n++ {
		i := (n + int(d%slotsPerLine)) % slotsPerLine
		if worth := l.load(i).worth(); worth < least {
			at, least = i, worth
		}
	}
	return at
}

// A cacheIndex finds a key's record from one line. It may be read without the lock, for hints.
// It doubles a few lines at a time, so nobody waits for that: line i becomes lines 2i and 2i+1 of the next table.
type cacheIndex struct {
	lines, doubled []indexLine // doubled is nil except during growth
	moved          atomic.Int64
	owners         [2]*linesOwner
}

// A linesOwner gives back the memory of a table once no index refers to it.
type linesOwner struct{ lines []indexLine }

func newLines(n int) *linesOwner {
	owner := &linesOwner{offheap.Make[indexLine](n)}
	runtime.AddCleanup(owner, offheap.Free[indexLine], owner.lines)
	return owner
}

func newCacheIndex() *cacheIndex { return &cacheIndex{lines: make([]indexLine, 1)} }

func (x *cacheIndex) line(d digest) *indexLine {
	i := scale(uint32(d), len(x.lines))
	if x.doubled != nil && int64(i) < x.moved.Load() {
		return &x.doubled[scale(uint32(d), len(x.doubled))]
	}
	return &x.lines[i]
}

func (x *cacheIndex) bytes() int64 { return int64(len(x.lines)+len(x.doubled)) * lineSize }

// grown takes one step of growth, if it has begun or is due, and returns the index to use.
func (x *cacheIndex) grown(due bool) *cacheIndex {
	if x.doubled == nil {
		if !due || !offheap.Ample() {
			return x
		}
		next := newLines(2 * len(x.lines))
		return &cacheIndex{lines: x.lines, doubled: next.lines, owners: [2]*linesOwner{x.owners[0], next}}
	}
	from := int(x.moved.Load())
	to := min(from+movedAtOnce, len(x.lines))
	for i := from; i < to; i++ {
		x.split(i)
	}
	x.moved.Store(int64(to))
	if to < len(x.lines) {
		return x
	}
	return &cacheIndex{lines: x.doubled, owners: [2]*linesOwner{x.owners[1]}}
}

func (x *cacheIndex) split(i int) {
	halves := x.doubled[2*i : 2*i+2]
	clear(halves)
	for at, s := range &x.lines[i] {
		halves[scale(slot(s).hash(), len(x.doubled))&1][at] = s
	}
}
