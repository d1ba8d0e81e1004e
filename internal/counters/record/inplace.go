package record

import "math/bits"

// A patch is a series' new head, which is as long as the old one.
type patch struct {
	at   int
	head uint64
}

// CountInPlace is Count for a busy key, whose edit mostly just raises the newest bucket of each series.
// For any other it reports false, and leaves the record alone. It drops no bucket, since it adds none.
func (x *Editor) CountInPlace(v *Values, record []byte, shape *Shape, e *Edit, horizon, asOf int64) bool {
	newest, rest, single := split(record)
	second := seconds(newest)
	if seconds(e.Time) != second || single || !shape.plain || e.Undo || e.Moved != 0 {
		return false
	}
	if e.Time < horizon || e.Time >= singleBit || shape.Before(e.Time, asOf) != 0 {
		return false
	}
	patches, at, asOfSecond := x.patches[:0], len(record)-len(rest), seconds(asOf)
	for i := range shape.series {
		s := &shape.series[i]
		var value int64
		if e.Features>>(s.bit%8)&1 != 0 {
			value = 1
			if s.holds != ones {
				value = s.value(e)
			}
		}
		size, start := uvarint(record, at)
		at, x.totals[i] = start+int(size), 0
		switch {
		case value != 0:
			former, end := uint64(0), start
			if size != 0 && record[start] == 0 { // the newest bucket is the event's
				former, end = uvarint(record, start+1)
			}
			head := zigzag(unzigzag(former) + value)
			if (uint(bits.Len64(head))+6)/7 != uint(end-start-1) { // as for a head of zero
				return false
			}
			patches = append(patches, patch{start + 1, head})
			x.totals[i] = unzigzag(head) + olderFrom(record[end:at], s.bucketOf(second), s.slidingFirst(asOfSecond))
		case size != 0:
			x.totals[i] = totalOf(record[start:at], s.bucketOf(second), s.slidingFirst(asOfSecond))
		}
	}
	for _, p := range patches {
		putUvarint(record, p.at, p.head)
	}
	appendHead(record[:0], shape, max(newest, e.Time))
	if v != nil {
		v.Empty, v.Overflow, v.Unsure = 0, 0, 0
		x.setTotals(v, shape)
	}
	return true
}

// olderFrom adds up the older buckets of a series from one on. It takes what follows the head.
func olderFrom(rest []byte, newest, first uint32) int64 {
	if len(rest) == 0 {
		return 0
	}
	total, _, _ := decodeOlder(rest, newest, first)
	return total
}
