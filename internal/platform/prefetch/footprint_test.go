package prefetch

import "testing"

func (f *Footprint) covers(s Span) bool {
	for _, stretch := range f.stretches[:f.count] {
		first := stretch &^ (LineSize - 1)
		if first <= s.address && s.address+s.bytes <= first+stretch%LineSize*LineSize {
			return true
		}
	}
	return false
}

type (
	outer struct {
		half   struct{ next any }
		buffer []byte
	}
	inner struct{ keys *[300]byte }
)

var root *outer // on the heap, where nothing moves

func TestAPathListsEveryObjectAlongIt(t *testing.T) {
	next := &inner{keys: new([300]byte)}
	root = &outer{buffer: make([]byte, 0, 4096)}
	root.half.next = next
	var f Footprint
	if found := f.AddPath(root, "half", "next", "keys") && f.AddPath(root, "buffer"); !found {
		t.Error("a path wasn't found")
	}
	if !f.covers(Value(next)) || !f.covers(Value(next.keys)) || !f.covers(Elements(root.buffer[:200])) || f.covers(Elements(root.buffer[:4096])) {
		t.Errorf("it lists %x", f.stretches)
	}
	if found := f.AddPath(root, "half", "renamed") || f.AddPath(root, "buffer", "keys") || f.AddPath(new(outer), "half", "next", "keys"); found {
		t.Error("a path that doesn't exist was found")
	}
}

func TestAFootprintStaysBounded(t *testing.T) {
	var f Footprint
	root = new(outer)
	f.Add(root, root, nil, "", 7)
	if f.count != 1 {
		t.Errorf("one object is listed as %d", f.count)
	}
	for range 100 {
		f.Add(new([LineSize]byte))
	}
	f.Fetch()
	if !f.covers(Value(root)) {
		t.Error("the first object was displaced")
	}
}
