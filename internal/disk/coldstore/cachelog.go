package coldstore

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"example.com/velocity/internal/event"
	"example.com/velocity/internal/machine/offheap"
	"example.com/velocity/internal/machine/prefetch"
)

// A place is where a record starts, in units of recordAlign: its chunk's number, and then its offset.
type place uint32

const (
	nowhere     = place(0)
	recordAlign = 8
	// mostStoreBytes leaves some places over, for the chunks that eviction itself takes.
	mostStoreBytes = (recordAlign << placeBits) / 16 * 15

	// maxCachedValue leaves longer values to the page cache, where the system call costs less than the copy.
	maxCachedValue = 8 << 10
)

// A record is: key | commit (4) | expiry (4) | place of the record that it replaced (4) | length (2) | value.
// Its value is the key's from that commit on, until a record replaces it.
type record []byte

const (
	commitAt         = event.HashSize
	expiryOffset     = commitAt + 4
	replacedAt       = expiryOffset + 4
	lengthAt         = replacedAt + 4
	recordHeaderSize = lengthAt + 2
)

func recordSize(value int) int {
	return (recordHeaderSize + value + recordAlign - 1) &^ (recordAlign - 1)
}

func (r record) key() event.Hash { return event.ReadHash(r) }
func (r record) commit() uint32  { return binary.LittleEndian.Uint32(r[commitAt:]) }
func (r record) expires() expiry { return expiry(binary.LittleEndian.Uint32(r[expiryOffset:])) }
func (r record) replaced() place { return place(binary.LittleEndian.Uint32(r[replacedAt:])) }
func (r record) length() int     { return int(binary.LittleEndian.Uint16(r[lengthAt:])) }
func (r record) value() []byte   { return r[recordHeaderSize:][:r.length()] }

func (r record) fill(e *entry, commit uint32, replaced place) {
	e.key.Append(r[:0])
	binary.LittleEndian.PutUint32(r[commitAt:], commit)
	binary.LittleEndian.PutUint32(r[expiryOffset:], uint32(e.expires))
	binary.LittleEndian.PutUint32(r[replacedAt:], uint32(replaced))
	binary.LittleEndian.PutUint16(r[lengthAt:], uint16(len(e.value)))
	copy(r[recordHeaderSize:], e.value)
}

// A tier is one of a cache's two queues.
type tier uint8

const (
	probation tier = iota // where records start
	regular
)

// A recordLog keeps records in two queues of chunks. Records are only ever added at a queue's end.
type recordLog struct {
	chunkShift int
	addresses  atomic.Pointer[[]atomic.Uintptr] // of the chunks, for prefetching without the lock

	chunks []chunk // by number; the first is never used
	unused []int   // numbers
	queues [2]queue
	newest uint32 // the latest commit that a record may have
}

type chunk struct {
	data []byte
	born uint32 // recordLog.newest when it was made
	tier tier
}

type queue struct {
	chunks []int // oldest first
	swept  int   // bytes of the oldest
}

func (l *recordLog) chunkSize() int { return 1 << l.chunkShift }

func (l *recordLog) bytes() int64 {
	return int64(len(l.queues[probation].chunks)+len(l.queues[regular].chunks)) << l.chunkShift
}

func (l *recordLog) holds(value []byte) bool {
	return len(value) <= min(l.chunkSize()/4, maxCachedValue)
}

func (l *recordLog) placeOf(number, offset int) place {
	return place((number<<l.chunkShift + offset) / recordAlign)
}

func (l *recordLog) split(at place) (number, offset int) {
	return int(at) * recordAlign >> l.chunkShift, int(at) * recordAlign & (l.chunkSize() - 1)
}

func (l *recordLog) chunkOf(at place) *chunk {
	number, _ := l.split(at)
	return &l.chunks[number]
}

// record returns bytes that start with the record at a place.
func (l *recordLog) record(at place) record {
	number, offset := l.split(at)
	return l.chunks[number].data[offset:]
}

// before returns the record that r replaced, or nil if there was none or its chunk has gone.
func (l *recordLog) before(r record) record {
	if c := l.chunkOf(r.replaced()); c.data == nil || c.born >= r.commit() {
		return nil
	}
	return l.record(r.replaced())
}

// prefetch needs no lock.
func (l *recordLog) prefetch(lines *prefetch.List, s slot) {
	number, offset := l.split(s.place())
	if addresses := *l.addresses.Load(); number < len(addresses) {
		lines.ReadAll(addresses[number].Load()+uintptr(offset), uintptr(s.span()))
	}
}

// fits reports whether a queue takes a record without a new chunk.
func (l *recordLog) fits(t tier, size int) bool {
	chunks := l.queues[t].chunks
	return len(chunks) > 0 && len(l.chunks[chunks[len(chunks)-1]].data)+size <= l.chunkSize()
}

// add returns room for a record at the end of a queue.
func (l *recordLog) add(t tier, size int) (record, place) {
	q := &l.queues[t]
	if !l.fits(t, size) {
		q.chunks = append(q.chunks, l.newChunk(t))
	}
	number := q.chunks[len(q.chunks)-1]
	c := &l.chunks[number]
	offset := len(c.data)
	c.data = c.data[:offset+size]
	return c.data[offset:], l.placeOf(number, offset)
}

func (l *recordLog) newChunk(t tier) (number int) {
	if len(l.unused) == 0 {
		l.addNumbers()
	}
	number, l.unused = l.unused[len(l.unused)-1], l.unused[:len(l.unused)-1]
	data := offheap.Make[byte](l.chunkSize())
	l.chunks[number] = chunk{data[:0], l.newest, t}
	(*l.addresses.Load())[number].Store(prefetch.Address(&data[0]))
	return number
}

// addNumbers doubles the tables of chunks. The lowest number is used first.
func (l *recordLog) addNumbers() {
	old, addresses := *l.addresses.Load(), make([]atomic.Uintptr, 2*len(l.chunks))
	for i := range old {
		addresses[i].Store(old[i].Load())
	}
	l.addresses.Store(&addresses)
	for number := len(addresses) - 1; number >= len(l.chunks); number-- {
		l.unused = append(l.unused, number)
	}
	l.chunks = slices.Concat(l.chunks, make([]chunk, len(l.chunks)))
}

// oldest fills dst with the places of some of a queue's oldest records, which stay valid until dropSwept.
func (l *recordLog) oldest(t tier, dst []place) []place {
	q := &l.queues[t]
	data := l.chunks[q.chunks[0]].data
	for len(dst) < cap(dst) && q.swept < len(data) {
		dst = append(dst, l.placeOf(q.chunks[0], q.swept))
		q.swept += recordSize(record(data[q.swept:]).length())
	}
	return dst
}

// dropSwept frees a queue's oldest chunk, once oldest has returned all of its records.
func (l *recordLog) dropSwept(t tier) {
	q := &l.queues[t]
	if number := q.chunks[0]; q.swept == len(l.chunks[number].data) {
		offheap.Free(l.chunks[number].data)
		l.chunks[number], l.unused = chunk{}, append(l.unused, number)
		q.chunks, q.swept = q.chunks[1:], 0
	}
}

func (l *recordLog) clear() {
	for _, c := range l.chunks {
		offheap.Free(c.data)
	}
	l.chunks, l.unused, l.queues = make([]chunk, 1), nil, [2]queue{}
	l.addresses.Store(new([]atomic.Uintptr))
}
