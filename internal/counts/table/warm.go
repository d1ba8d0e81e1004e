package table

import "example.com/velocity/internal/event"

// A Warmer loads items into the CPU's cache ahead of their use. Its loops are tight and their loads independent,
// so the CPU has many misses in flight at once. The zero value is ready.
type Warmer struct {
	found, level []Ref
	sum          Ref // keeps loads from being optimised away
}

// Search loads the slots of some hashes, and returns the first candidate of each that has one.
// The result is valid until the next Search.
func (w *Warmer) Search(x *Index, hashes []event.Hash) []Ref {
	w.found = w.found[:0]
	if x.used == 0 {
		return nil
	}
	var sum Ref
	for _, hash := range hashes {
		if slots := x.parts[partOf(uint32(hash.Hi))].slots(); len(slots) > 0 {
			sum += slots[uint32(hash.Hi)&uint32(len(slots)-1)].ref
		}
	}
	w.sum += sum
	for _, hash := range hashes {
		for r := range x.Candidates(hash.Hi) {
			w.found = append(w.found, r)
			break
		}
	}
	return w.found
}

// Follow loads the items of some Refs through link, and returns the Refs that they lead to, without zeros.
// The result is valid until the next Follow, which may be given it.
func (w *Warmer) Follow(refs []Ref, link func(Ref) Ref) []Ref {
	w.level = append(w.level[:0], refs...)
	for i, r := range w.level {
		w.level[i] = link(r)
	}
	kept := 0
	for _, r := range w.level {
		w.level[kept] = r
		kept += int(min(r, 1))
	}
	return w.level[:kept]
}
