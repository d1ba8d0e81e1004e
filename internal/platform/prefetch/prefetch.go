// Package prefetch asks the CPU for cache lines ahead of their use. A miss costs as much as hundreds of
// instructions, but dozens of misses side by side cost little more than one.
package prefetch

import "unsafe"

// LineSize is the size of a CPU cache line.
const LineSize = 64

// forWriting marks an address whose line is wanted exclusively.
const forWriting = 1

// A List gathers addresses, which needn't be valid. Issued in one tight loop, their page table walks overlap too.
// The zero value is empty.
type List struct {
	count     uint
	addresses [32]uintptr
}

// Read adds a line that will be read.
func (l *List) Read(address uintptr) { l.add(address &^ forWriting) }

// Write adds a line that will be changed.
func (l *List) Write(address uintptr) { l.add(address | forWriting) }

// ReadAll adds the lines of some bytes.
func (l *List) ReadAll(address, bytes uintptr) {
	for line := address &^ (LineSize - 1); line < address+bytes; line += LineSize {
		l.add(line)
	}
}

// ReadBytes adds the lines of a slice.
func (l *List) ReadBytes(b []byte) { l.ReadAll(Address(unsafe.SliceData(b)), uintptr(len(b))) }

func (l *List) add(address uintptr) {
	l.addresses[l.count%uint(len(l.addresses))] = address
	l.count++
	if l.count == uint(len(l.addresses)) {
		l.Issue()
	}
}

// Issue starts loading the lines, and empties the list. It doesn't wait for them.
//
//go:noinline
func (l *List) Issue() {
	issue(l.addresses[:l.count])
	l.count = 0
}

// ForWriting starts loading one line that will be changed.
func ForWriting(address uintptr) { issue([]uintptr{address | forWriting}) }

// Address returns where something is. Don't take that of a field of a cold struct: Go's nil check waits for the struct.
func Address[T any](p *T) uintptr { return uintptr(unsafe.Pointer(p)) }
