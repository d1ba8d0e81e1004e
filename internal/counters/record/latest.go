package record

import (
	"slices"

	"example.com/velocity/internal/model/feature"
)

// mostGrowth bounds what an edit adds to a series: its size, a header and an entry.
const mostGrowth = 64

// arePlain reports whether some series are all additive, and slide by their buckets.
func arePlain(all []series) bool {
	return !slices.ContainsFunc(all, func(s series) bool { return !s.additive() || s.irregular != nil })
}

func putUvarint(out []byte, at int, v uint64) (end int) {
	for ; v >= 0x80; v >>= 7 {
		out[at] = byte(v) | 0x80
		at++
	}
	out[at] = byte(v)
	return at + 1
}

// latest is the state of the usual edit: its record's latest event, in a plain shape. Every request makes several,
// so this goes by positions, which take far fewer instructions than slices do.
type latest struct {
	in, out []byte
	written int
	// These are seconds: of the record's newest event so far, of the edit, of the horizon, and of the read.
	former, second, horizon, asOf uint32
	cancelled                     bool // some bucket has come to zero

	single Edit   // that of a record which has only one
	unread Values // for a caller that wants none
}

// appendLatest is appendSum, in a third of the time, for the usual edit. It returns nil for any other, or if a bucket would come to zero.
func (x *Editor) appendLatest(dst []byte, v *Values, record []byte, shape *Shape, e *Edit, horizon, asOf int64) []byte {
	u := &x.latest
	newest, at := headOf(record)
	if u.single.Features = 0; newest&singleBit != 0 {
		newest &^= singleBit
		shape.readSingle(&u.single, newest, record[at:])
		at = len(record)
	}
	if e.Time < max(newest, horizon) || e.Time >= singleBit {
		return nil
	} else if v == nil {
		v = &u.unread
	}
	dst = appendHead(slices.Grow(dst, mostHeadSize+len(record)-at+mostGrowth*len(shape.series)), shape, e.Time)
	u.in, u.out, u.written, u.cancelled = record, dst[:cap(dst)], len(dst), false
	u.former, u.second, u.horizon, u.asOf = seconds(newest), seconds(e.Time), seconds(horizon), seconds(asOf)
	*v = Values{}
	if x.extendAll(v, shape, e, at) || shape.nullable != 0 {
		x.setTotals(v, shape)
	}
	if u.cancelled {
		return nil
	}
	return u.out[:u.written]
}

// extendAll takes the series from a position on. It gives each feature the total of its first, and reports whether any other has one.
func (x *Editor) extendAll(v *Values, shape *Shape, e *Edit, at int) (inLimbs bool) {
	u := &x.latest
	for i := range shape.series {
		s, from := &shape.series[i], at
		if at < len(u.in) {
			var size uint64
			size, from = uvarint(u.in, at)
			at = from + int(size)
		}
		var head, value, total int64
		if u.single.Features&s.mask != 0 {
			head = s.value(&u.single)
		}
		if e.Features&s.mask != 0 {
			if value = 1; s.holds != ones {
				value = s.value(e)
			}
		}
		if from == at && head|value == 0 {
			u.out[u.written] = 0
			u.written++
		} else if total = u.extend(s, from, at, head, value); s.limb == 0 {
			v.Numbers[s.bit%feature.GroupSize] = total
		} else {
			inLimbs = true
		}
		x.totals[i] = total
	}
	return inLimbs
}

// extend writes a series with one more value, and returns its total for the read. The series lies between two positions, or else is a single head.
func (u *latest) extend(s *series, at, end int, head, value int64) (total int64) {
	newest, kept := s.bucketOf(u.former), max(s.slidingFirst(u.horizon), 1)
	if at < end {
		var back, packed uint64
		back, at = uvarint(u.in, at)
		packed, at = uvarint(u.in, at)
		newest, head = newest-uint32(back), unzigzag(packed)
	}
	now, read := s.bucketOf(u.second), s.slidingFirst(u.asOf)
	if now >= read {
		total = value
	}
	if head == 0 || newest < kept {
		u.begin(value)
		return total
	}
	older, oldest := int64(0), newest
	if at < end {
		var packed, span uint64
		packed, at = uvarint(u.in, at)
		span, at = uvarint(u.in, at)
		if older, oldest = unzigzag(packed), newest-uint32(span); oldest < kept {
			older, oldest, at = skipEntries(u.in, at, older, oldest, kept)
		}
	}
	if oldest >= read {
		total += head + older
	} else if newest >= read {
		counted, _, _ := skipEntries(u.in, at, older, oldest, read)
		total += head + counted
	}

	var former int64
	var gap uint32
	if value != 0 && now > newest {
		former, gap, older, newest, head = head, now-newest, older+head, now, value
	} else if head += value; head == 0 {
		u.cancelled = true
	}
	out, start := u.out, u.written
	n := putUvarint(out, putUvarint(out, start+1, uint64(now-newest)), zigzag(head))
	if oldest != newest {
		n = putUvarint(out, putUvarint(out, n, zigzag(older)), uint64(newest-oldest))
		if at < end {
			n += copy(out[n:], u.in[at:end])
		}
		if gap != 0 {
			n = putEntry(out, n, former, gap)
		}
	}
	if out[start] = byte(n - start - 1); n-start > 0x80 {
		n = len(endLongSeries(out[:n], start))
	}
	u.written = n
	return total
}

// begin writes a series that has only the edit's value, if that isn't zero.
func (u *latest) begin(value int64) {
	out, start := u.out, u.written
	n := start + 1
	if value != 0 {
		out[n] = 0 // buckets back
		n = putUvarint(out, n+1, zigzag(value))
	}
	out[start], u.written = byte(n-start-1), n
}
