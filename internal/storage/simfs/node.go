package simfs

import (
	"maps"
	"math/rand/v2"
	"slices"
)

const sectorSize = 512

// A node is a file or a folder: what programs see, what the disk holds, and the changes between the two.
type node struct {
	data, storedData []byte
	writes           []write
	readErr          error

	children, storedChildren map[string]*node // nil in a file
	relinks                  [][]link         // each is atomic
}

// A write puts data at offset. With nil data it sets the size to offset.
type write struct {
	offset int
	data   []byte
}

// A link points a name at a node, or at nothing.
type link struct {
	name string
	node *node
}

func newFolder() *node {
	return &node{children: map[string]*node{}, storedChildren: map[string]*node{}}
}

func (n *node) isFolder() bool { return n != nil && n.children != nil }

func (n *node) relink(links ...link) {
	applyLinks(n.children, links)
	n.relinks = append(n.relinks, links)
}

func applyLinks(children map[string]*node, links []link) {
	for _, l := range links {
		if l.node == nil {
			delete(children, l.name)
		} else {
			children[l.name] = l.node
		}
	}
}

func (n *node) removeAll(name string) {
	child := n.children[name]
	for _, inner := range child.names() {
		child.removeAll(inner)
	}
	n.relink(link{name: name})
}

func (n *node) syncFolder() { n.storedChildren, n.relinks = maps.Clone(n.children), nil }

func (n *node) write(w write) {
	n.data = w.apply(n.data)
	n.writes = append(n.writes, w)
}

func (n *node) syncFile() { n.storedData, n.writes = n.applyWrites(n.storedData), nil }

func (n *node) applyWrites(data []byte) []byte {
	for _, w := range n.writes {
		data = w.apply(data)
	}
	return data
}

func (w write) apply(data []byte) []byte {
	data = extend(data, w.offset+len(w.data))
	if w.data == nil {
		return data[:w.offset]
	}
	copy(data[w.offset:], w.data)
	return data
}

func extend(data []byte, size int) []byte {
	if size > cap(data) {
		data = slices.Grow(data, max(size, 2*cap(data))-len(data)) // append alone would copy a growing log many more times
	}
	return append(data, make([]byte, max(0, size-len(data)))...)
}

// tear applies a write that a power loss interrupted.
func (w write) tear(data []byte, r *rand.Rand) []byte {
	end := w.offset + len(w.data)
	if r.IntN(2) == 0 {
		data = extend(data, end)
	}
	for start := w.offset / sectorSize * sectorSize; start < end; start += sectorSize {
		from, to := max(start, w.offset), min(start+sectorSize, end)
		switch r.IntN(8) {
		case 0, 1:
		case 2:
			for i := start; i < min(start+sectorSize, len(data)); i++ {
				data[i] = byte(r.Uint32())
			}
		default:
			data = write{from, w.data[from-w.offset : to-w.offset]}.apply(data)
		}
	}
	return data
}

// crash keeps, loses or tears each unsynced change under n.
func (n *node) crash(r *rand.Rand) {
	for _, w := range n.writes {
		switch fate := r.IntN(3); {
		case fate == 0:
			n.storedData = w.apply(n.storedData)
		case fate == 1 && w.data != nil:
			n.storedData = w.tear(n.storedData, r)
		}
	}
	for _, links := range n.relinks {
		if r.IntN(2) == 0 {
			applyLinks(n.storedChildren, links)
		}
	}
	n.data, n.writes = slices.Clone(n.storedData), nil
	n.children, n.relinks = maps.Clone(n.storedChildren), nil
	for _, name := range n.names() {
		n.children[name].crash(r)
	}
}

// clone copies what programs see, as fully synced.
func (n *node) clone() *node {
	if !n.isFolder() {
		return &node{data: slices.Clone(n.data), storedData: slices.Clone(n.data)}
	}
	folder := newFolder()
	for name, child := range n.children {
		folder.children[name] = child.clone()
	}
	folder.syncFolder()
	return folder
}
