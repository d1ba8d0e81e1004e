package prefetch

import (
	"reflect"
	"slices"
	"unsafe"
)

// A Footprint lists the scattered objects that one connection's request passes through. A quiet connection's have left the cache
// by its next request, and each would be found only by way of the one before. See journal/cold-connections.md.
//
// It keeps nothing alive, and an object that has gone only wastes a fetch. The zero value is empty.
type Footprint struct {
	count int
	// Each has the address of its first line, and in the spare bits the number of lines.
	stretches [31]uintptr
}

// Add lists what pointers and functions point to, and the bytes of strings. It passes over any other value, and any that there is no room for.
func (f *Footprint) Add(objects ...any) {
	for _, object := range objects {
		if v := reflect.ValueOf(object); v.Kind() == reflect.Func {
			closure := (*[2]uintptr)(unsafe.Pointer(&object))[1] // reflection gives only the code's address
			f.add(Span{closure, 1})
		} else {
			f.addTarget(v)
		}
	}
}

// AddPath is Add for each of the fields that lead on from a root, which may be another package's private ones.
// It reports whether they all exist.
func (f *Footprint) AddPath(root any, fields ...string) (found bool) {
	v := reflect.ValueOf(root)
	for _, name := range fields {
		v = reflect.Indirect(v)
		if v.Kind() != reflect.Struct {
			return false
		}
		v = v.FieldByName(name)
		if v.Kind() == reflect.Interface {
			v = v.Elem()
		}
		f.addTarget(v)
	}
	return v.IsValid()
}

func (f *Footprint) addTarget(v reflect.Value) {
	const usualMessage = 8 * LineSize
	switch kind := v.Kind(); {
	case kind == reflect.Pointer && !v.IsNil():
		f.add(Span{v.Pointer(), v.Type().Elem().Size()})
	case kind == reflect.String:
		f.add(Span{v.Pointer(), uintptr(min(v.Len(), usualMessage))})
	case kind == reflect.Slice:
		f.add(Span{v.Pointer(), min(uintptr(v.Cap())*v.Type().Elem().Size(), usualMessage)})
	}
}

func (f *Footprint) add(s Span) {
	first := s.address &^ (LineSize - 1)
	stretch := first | min((s.address+s.bytes-first+LineSize-1)/LineSize, LineSize-1)
	if s.bytes > 0 && f.count < len(f.stretches) && !slices.Contains(f.stretches[:f.count], stretch) {
		f.stretches[f.count] = stretch
		f.count++
	}
}

// Fetch starts loading all of it, side by side.
func (f *Footprint) Fetch() {
	var lines List
	for _, stretch := range f.stretches[:f.count] {
		lines.ReadAll(stretch&^(LineSize-1), stretch%LineSize*LineSize)
	}
	lines.Issue()
}
