package record

import "slices"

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

// appendLatest is appendSum, in about half the time, for the usual edit: its record's latest event, in a plain shape.
// It returns nil if a bucket would come to zero.
func (x *Editor) appendLatest(dst []byte, v *Values, shape *Shape, e *Edit, horizon, asOf int64) []byte {
	a := &x.parts[0]
	rest, second, horizonSecond, asOfSecond := a.series, seconds(e.Time), seconds(horizon), seconds(asOf)
	dst = appendHead(dst, shape, e.Time)
	n := len(dst)
	dst = slices.Grow(dst, len(rest)+mostGrowth*len(shape.series))
	out := dst[:cap(dst)]
	for i := range shape.series {
		s := &shape.series[i]
		var body []byte
		var t totals
		var value int64
		if body, rest = nextSeries(rest); a.single.Features>>s.bit&1 != 0 {
			t.head = s.value(&a.single)
		}
		if e.Features>>s.bit&1 != 0 {
			value = s.value(e)
		}
		if len(body) != 0 || t.head != 0 {
			t.decode(body, s.bucketOf(a.tick), s.slidingFirst(horizonSecond))
		}
		if t.head|value == 0 {
			out[n], n, x.totals[i] = 0, n+1, 0
			continue
		}
		now, start := s.bucketOf(second), n
		var former int64
		var gap uint32
		switch {
		case value == 0:
		case t.head == 0:
			t.newest, t.oldest, t.head = now, now, value
		case now > t.newest:
			former, gap = t.head, now-t.newest
			t.newest, t.head, t.older = now, value, t.older+former
		case t.head+value != 0:
			t.head += value
		default:
			return nil
		}
		n = putUvarint(out, putUvarint(out, n+1, uint64(now-t.newest)), zigzag(t.head))
		if t.oldest != t.newest {
			n = putUvarint(out, putUvarint(out, n, zigzag(t.older)), uint64(t.newest-t.oldest))
			if n += copy(out[n:], t.entries); gap != 0 {
				n = len(appendEntry(out[:n], former, gap))
			}
		}
		x.totals[i] = t.head + t.older
		if first := s.slidingFirst(asOfSecond); t.oldest < first {
			x.totals[i] = totalOf(out[start+1:n], now, first)
		}
		if out[start] = byte(n - start - 1); n-start > 0x80 {
			n = len(endLongSeries(out[:n], start))
		}
	}
	if v != nil {
		v.Empty, v.Overflow, v.Unsure = 0, 0, 0
		x.setTotals(v, shape)
	}
	return out[:n]
}
