package h2

// A streamSet has a connection's open streams. Most connections have one at a time, so the newest is kept out of the map,
// each use of which costs cache misses. The zero value is empty.
type streamSet struct {
	count  int
	newest *Stream // nil once it has closed
	older  map[uint32]*Stream
}

// get returns nil unless the stream is open.
func (set *streamSet) get(id uint32) *Stream {
	switch {
	case set.count == 0:
		return nil
	case set.newest != nil && set.newest.id == id:
		return set.newest
	}
	return set.older[id]
}

func (set *streamSet) add(s *Stream) {
	if set.newest != nil {
		if set.older == nil {
			set.older = map[uint32]*Stream{}
		}
		set.older[set.newest.id] = set.newest
	}
	set.newest = s
	set.count++
}

func (set *streamSet) remove(s *Stream) {
	if set.newest == s {
		set.newest = nil
	} else {
		delete(set.older, s.id)
	}
	set.count--
}

// all yields each stream. Any may be removed meanwhile.
func (set *streamSet) all(yield func(*Stream) bool) {
	for _, s := range set.older {
		if !yield(s) {
			return
		}
	}
	if set.newest != nil {
		yield(set.newest)
	}
}
