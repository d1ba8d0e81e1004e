package simfs

import (
	"maps"
	"math/rand/v2"
)

// A node is a file or a folder: what programs see, what the disk holds, and the changes between the two.
type node struct {
	data, storedData content
	writes           []write

	children, storedChildren map[string]*node // nil in a file
	relinks                  [][]link         // each is atomic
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
	n.data.apply(w)
	n.writes = append(n.writes, w)
}

func (n *node) syncFile() {
	n.storedData.apply(n.writes...)
	n.writes = nil
}

// crash keeps, loses or tears each unsynced change under n.
func (n *node) crash(r *rand.Rand) {
	for _, w := range n.writes {
		switch fate := r.IntN(3); {
		case fate == 0:
			n.storedData.apply(w)
		case fate == 1 && w.pieces != nil:
			n.storedData.tear(w, r)
		}
	}
	for _, links := range n.relinks {
		if r.IntN(2) == 0 {
			applyLinks(n.storedChildren, links)
		}
	}
	n.data, n.writes = n.storedData.clone(), nil
	n.children, n.relinks = maps.Clone(n.storedChildren), nil
	for _, name := range n.names() {
		n.children[name].crash(r)
	}
}

// clone copies what programs see, as fully synced.
func (n *node) clone() *node {
	if !n.isFolder() {
		return &node{data: n.data.clone(), storedData: n.data.clone()}
	}
	folder := newFolder()
	for name, child := range n.children {
		folder.children[name] = child.clone()
	}
	folder.syncFolder()
	return folder
}
