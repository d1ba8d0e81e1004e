package record

import (
	"encoding/binary"
	"slices"

	"example.com/velocity/internal/model/feature"
)

// A cell is one bucket of a series that is decoded in full, as all but the commonest changes need.
type cell struct {
	bucket uint32
	flags  uint8
	value  int64
}

// An extreme can't be subtracted, so a bucket that has lost its extreme is written anew in a later record.
const (
	replaces = 1 << iota // what earlier records have for the bucket is void
	vacant               // and it has no event
	flagBits = iota
)

// origin is what an extreme's value is stored as a difference from.
func (s *series) origin(bucket uint32) int64 {
	if s.kind == feature.Max {
		return 0
	}
	return s.start(bucket)
}

// appendCells decodes the buckets from first on, oldest first. An extreme's series is a list of back<<flagBits | flags, value.
func (s *series) appendCells(dst []cell, body []byte, now, first uint32) []cell {
	if s.additive() {
		var t totals
		for t.decode(body, now, first); len(t.entries) > 0; {
			bucket := t.oldest
			dst = append(dst, cell{bucket: bucket, value: t.takeOldest()})
		}
		if t.head != 0 {
			dst = append(dst, cell{bucket: t.newest, value: t.head})
		}
		return dst
	}
	for at := 0; at < len(body); {
		var packed, value uint64
		packed, at = uvarint(body, at)
		value, at = uvarint(body, at)
		if bucket := now - uint32(packed>>flagBits); bucket >= first {
			dst = append(dst, cell{bucket, uint8(packed % (1 << flagBits)), unzigzag(value) + s.origin(bucket)})
		}
	}
	return dst
}

// appendBody is the inverse of appendCells. It may reorder the cells' memory.
func (s *series) appendBody(dst []byte, cells []cell, now uint32) []byte {
	if !s.additive() {
		for _, c := range cells {
			dst = binary.AppendUvarint(dst, uint64(now-c.bucket)<<flagBits|uint64(c.flags))
			dst = binary.AppendVarint(dst, c.value-s.origin(c.bucket))
		}
		return dst
	}
	cells = slices.DeleteFunc(cells, func(c cell) bool { return c.value == 0 })
	if len(cells) == 0 {
		return dst
	}
	older, newest := cells[:len(cells)-1], cells[len(cells)-1]
	t := totals{newest: newest.bucket, oldest: cells[0].bucket, head: newest.value}
	for _, c := range older {
		t.older += c.value
	}
	dst = t.appendHeader(dst, now)
	for i, c := range older {
		dst = appendEntry(dst, c.value, cells[i+1].bucket-c.bucket)
	}
	return dst
}

// combine returns the cell for two of one bucket.
func (s *series) combine(earlier, later cell) cell {
	switch {
	case s.additive():
		later.value += earlier.value
	case later.flags&replaces != 0:
	case earlier.flags&vacant != 0:
		later.flags = replaces
	default:
		later.flags, later.value = earlier.flags, s.extreme(earlier.value, later.value)
	}
	return later
}

func (s *series) extreme(a, b int64) int64 {
	if s.kind == feature.FirstSeen {
		return min(a, b)
	}
	return max(a, b)
}

// add puts a cell among others, which are in order.
func (s *series) add(cells []cell, c cell) []cell {
	at := len(cells)
	for at > 0 && cells[at-1].bucket >= c.bucket {
		at--
	}
	if at < len(cells) && cells[at].bucket == c.bucket {
		cells[at] = s.combine(cells[at], c)
		return cells
	}
	return slices.Insert(cells, at, c)
}

// appendMerged appends the cells of two lists that are in order.
func (s *series) appendMerged(dst, earlier, later []cell) []cell {
	for len(earlier) > 0 && len(later) > 0 {
		switch a, b := earlier[0], later[0]; {
		case a.bucket < b.bucket:
			dst, earlier = append(dst, a), earlier[1:]
		case a.bucket > b.bucket:
			dst, later = append(dst, b), later[1:]
		default:
			dst, earlier, later = append(dst, s.combine(a, b)), earlier[1:], later[1:]
		}
	}
	return append(append(dst, earlier...), later...)
}
