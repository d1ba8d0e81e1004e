package prefetch

import "unsafe"

// A Span is a stretch of memory.
type Span struct{ address, bytes uintptr }

// Value returns where something lies.
func Value[T any](p *T) Span { return Span{Address(p), unsafe.Sizeof(*p)} }

// Elements returns where a slice's elements lie.
func Elements[T any](s []T) Span {
	first := Value(unsafe.SliceData(s))
	return Span{first.address, uintptr(len(s)) * first.bytes}
}

// Head returns where the first bytes of something lie. Taking a field's address instead would wait for a nil check's load.
func Head[T any](p *T, bytes uintptr) Span { return Span{Address(p), bytes} }

// ReadSpan adds lines that will be read.
func (l *List) ReadSpan(s Span) { l.ReadAll(s.address, s.bytes) }

// WriteSpan adds lines that will be changed.
func (l *List) WriteSpan(s Span) {
	for line := s.address &^ (LineSize - 1); line < s.address+s.bytes; line += LineSize {
		l.Write(line)
	}
}
