package prefetch

import "unsafe"

// A Burst fetches lines that are probably in no cache, and whose pages the CPU must look up. It drops many such prefetches,
// so a Burst reads a byte of each line instead, and waits for all together: about 300 ns, and 15 more for each.
// See journal/aged-cpu.md. The zero value is empty.
type Burst struct {
	count uint
	bytes [128]*byte
	sum   byte // keeps the reads from being optimized away
}

// Add lists a byte's line. No other thread may write that byte before Issue, and it must not be freed.
func (b *Burst) Add(p *byte) {
	b.bytes[b.count%uint(len(b.bytes))] = p
	b.count++
	if b.count == uint(len(b.bytes)) {
		b.Issue()
	}
}

// AddAll lists the lines of some bytes.
func (b *Burst) AddAll(bytes []byte) {
	for at := 0; at < len(bytes); at += LineSize {
		b.Add(&bytes[at])
	}
	if len(bytes) > 0 {
		b.Add(&bytes[len(bytes)-1])
	}
}

// AddEach lists the lines of some items.
func AddEach[T any](b *Burst, items []T) {
	b.AddAll(unsafe.Slice(First(unsafe.SliceData(items)), Elements(items).bytes))
}

// Issue fetches the lines, and empties the list.
//
//go:noinline
func (b *Burst) Issue() {
	var sum byte
	for _, p := range b.bytes[:b.count] {
		sum += *p
	}
	clear(b.bytes[:b.count])
	b.count, b.sum = 0, sum
}

// First returns the first byte of something.
func First[T any](p *T) *byte { return (*byte)(unsafe.Pointer(p)) }
