package record

import "slices"

// A cell is one bucket of an additive series that is decoded in full, as all but the commonest changes need.
type cell struct {
	bucket uint32
	value  int64
}

// appendCells decodes the buckets from first on, oldest first.
func appendCells(dst []cell, body []byte, now, first uint32) []cell {
	var t totals
	t.decode(body, now, first)
	return t.appendCells(dst)
}

// appendCells takes all the entries.
func (t *totals) appendCells(dst []cell) []cell {
	for len(t.entries) > 0 {
		bucket := t.oldest
		dst = append(dst, cell{bucket, t.takeOldest()})
	}
	if t.head != 0 {
		dst = append(dst, cell{t.newest, t.head})
	}
	return dst
}

// appendBody is the inverse of appendCells. It may reorder the cells' memory.
func appendBody(dst []byte, cells []cell, now uint32) []byte {
	return appendBodyAfter(dst, nil, cell{}, cells, now)
}

// appendBodyAfter is appendBody for cells that may follow some entries, whose last gap leads to the first cell.
// Those come to a cell of their own: their oldest bucket, and their total.
func appendBodyAfter(dst, entries []byte, before cell, cells []cell, now uint32) []byte {
	cells = slices.DeleteFunc(cells, func(c cell) bool { return c.value == 0 })
	if len(cells) == 0 {
		return dst
	} else if len(entries) == 0 {
		before = cell{bucket: cells[0].bucket}
	}
	older, newest := cells[:len(cells)-1], cells[len(cells)-1]
	for _, c := range older {
		before.value += c.value
	}
	dst = append(appendHeader(dst, now-newest.bucket, newest.value, before.value, newest.bucket-before.bucket), entries...)
	for i, c := range older {
		dst = appendEntry(dst, c.value, cells[i+1].bucket-c.bucket)
	}
	return dst
}

// addCell puts a cell among others, which are in order.
func addCell(cells []cell, c cell) []cell {
	at := len(cells)
	for at > 0 && cells[at-1].bucket >= c.bucket {
		at--
	}
	if at < len(cells) && cells[at].bucket == c.bucket {
		cells[at].value += c.value
		return cells
	}
	return slices.Insert(cells, at, c)
}

// appendMerged appends the cells of two lists that are in order.
func appendMerged(dst, earlier, later []cell) []cell {
	for len(earlier) > 0 && len(later) > 0 {
		switch a, b := earlier[0], later[0]; {
		case a.bucket < b.bucket:
			dst, earlier = append(dst, a), earlier[1:]
		case a.bucket > b.bucket:
			dst, later = append(dst, b), later[1:]
		default:
			dst, earlier, later = append(dst, cell{a.bucket, a.value + b.value}), earlier[1:], later[1:]
		}
	}
	return append(append(dst, earlier...), later...)
}
