package check

// A table maps scrambled numbers to values. Unlike a map, it can take its page faults before the run, and a look-up is one cache miss.
type table[V any] struct {
	cells []cell[V]
	used  int
}

type cell[V any] struct {
	key   uint64
	taken bool
	value V
}

// newTable returns one that takes so many keys without growing.
func newTable[V any](room int) table[V] {
	return table[V]{cells: touched[cell[V]](2*room+1, 2*room+1)}
}

// find returns the key's cell, or else the free one where it belongs.
func (t *table[V]) find(key uint64) *cell[V] {
	at := int(key >> 32 * uint64(len(t.cells)) >> 32)
	for t.cells[at].taken && t.cells[at].key != key {
		if at++; at == len(t.cells) {
			at = 0
		}
	}
	return &t.cells[at]
}

// add returns the key's value, which stays in place until the next call. That of a new key is zero.
func (t *table[V]) add(key uint64) (value *V, found bool) {
	c := t.find(key)
	if c.taken {
		return &c.value, true
	}
	if 4*(t.used+1) > 3*len(t.cells) {
		t.grow()
		c = t.find(key)
	}
	c.key, c.taken = key, true
	t.used++
	return &c.value, false
}

func (t *table[V]) grow() {
	old := t.cells
	t.cells = make([]cell[V], 2*len(old)+1)
	for _, c := range old {
		if c.taken {
			*t.find(c.key) = c
		}
	}
}

func (t *table[V]) clear() {
	clear(t.cells)
	t.used = 0
}
