package record

import (
	"encoding/binary"
	"slices"
)

// totals is an additive series with its header decoded, which is all that an ordinary touch needs:
//
//	series = [ back, newest value [ total of the older values, newest bucket - oldest, entry... ] ]
//	entry  = value<<1 | gapped [ buckets to the next entry, if not 1 ]
//
// Entries are oldest first, and no value is zero.
type totals struct {
	newest, oldest uint32 // buckets
	head, older    int64  // head is zero if the series is empty
	entries        []byte
}

// decode reads a series whose record's newest event is in the bucket now, without the buckets before first.
// The totals must be empty. But if there is no body, they may have a head for that bucket.
func (t *totals) decode(body []byte, now, first uint32) {
	if len(body) == 0 {
		if t.newest, t.oldest = now, now; now < max(first, 1) {
			t.head = 0
		}
		return
	}
	back, at := uvarint(body, 0)
	newest := now - uint32(back)
	if newest < first {
		return
	}
	head, at := uvarint(body, at)
	t.head, t.newest, t.oldest = unzigzag(head), newest, newest
	if at < len(body) {
		t.older, t.oldest, t.entries = decodeOlder(body[at:], newest, first)
	}
}

// decodeOlder reads what follows a series' head, without the buckets before first. A busy key's read passes over ten seconds of those.
func decodeOlder(body []byte, newest, first uint32) (total int64, oldest uint32, entries []byte) {
	older, at := uvarint(body, 0)
	span, at := uvarint(body, at)
	total, oldest, at = skipEntries(body, at, unzigzag(older), newest-uint32(span), first)
	return total, oldest, body[at:]
}

// skipEntries passes over the entries from a position on that are before a bucket. It takes and returns the total and the oldest bucket of all the rest.
func skipEntries(body []byte, at int, total int64, oldest, first uint32) (_ int64, _ uint32, end int) {
	for oldest < first {
		var packed uint64
		gap := uint64(1)
		packed, at = uvarint(body, at)
		if packed&1 != 0 {
			gap, at = uvarint(body, at)
		}
		total, oldest = total-unzigzag(packed>>1), oldest+uint32(gap)
	}
	return total, oldest, at
}

// move makes empty totals those of a member's move, from first on. They may use some room.
func (t *totals) move(m Move, first uint32, room []byte) {
	t.newest, t.head = max(m.From, m.To), 1
	if m.From > m.To {
		t.head = -1
	}
	switch t.oldest = min(m.From, m.To); {
	case t.newest < max(first, 1):
		t.head = 0
	case t.oldest < max(first, 1):
		t.oldest = t.newest
	default:
		t.older, t.entries = -t.head, appendEntry(room, -t.head, t.newest-t.oldest)
	}
}

func (t *totals) reachesBefore(bucket uint32) bool { return t.head != 0 && t.oldest < bucket }

// totalOf adds up a series from some bucket on.
func totalOf(body []byte, now, first uint32) int64 {
	var t totals
	t.decode(body, now, first)
	return t.head + t.older
}

func (t *totals) takeOldest() (value int64) {
	packed, at := uvarint(t.entries, 0)
	gap := uint64(1)
	if packed&1 != 0 {
		gap, at = uvarint(t.entries, at)
	}
	value = unzigzag(packed >> 1)
	t.older, t.oldest, t.entries = t.older-value, t.oldest+uint32(gap), t.entries[at:]
	return value
}

func appendEntry(dst []byte, value int64, gap uint32) []byte {
	dst = slices.Grow(dst, binary.MaxVarintLen64+binary.MaxVarintLen32)
	return dst[:putEntry(dst[:cap(dst)], len(dst), value, gap)]
}

func putEntry(out []byte, at int, value int64, gap uint32) (end int) {
	if gap == 1 {
		return putUvarint(out, at, zigzag(value)<<1)
	}
	return putUvarint(out, putUvarint(out, at, zigzag(value)<<1|1), uint64(gap))
}

func appendHeader(dst []byte, back uint32, head, older int64, span uint32) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(back)), zigzag(head))
	if span != 0 {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, zigzag(older)), uint64(span))
	}
	return dst
}

// appendSumOfTotals copies the entries as they are if b begins where a ends, or later, as it nearly always does.
func (x *Editor) appendSumOfTotals(dst []byte, a, b *totals, now uint32) []byte {
	switch {
	case a.head == 0 && b.head == 0:
		return dst
	case a.head == 0:
		return append(appendHeader(dst, now-b.newest, b.head, b.older, b.newest-b.oldest), b.entries...)
	case b.head == 0:
		return append(appendHeader(dst, now-a.newest, a.head, a.older, a.newest-a.oldest), a.entries...)
	case b.oldest > a.newest:
		dst = append(appendHeader(dst, now-b.newest, b.head, a.older+a.head+b.older, b.newest-a.oldest), a.entries...)
		return append(appendEntry(dst, a.head, b.oldest-a.newest), b.entries...)
	case b.oldest == a.newest && b.newest == a.newest && a.head+b.head != 0:
		return append(appendHeader(dst, now-a.newest, a.head+b.head, a.older, a.newest-a.oldest), a.entries...)
	}
	return x.appendSumOfOverlapping(dst, *a, *b, now)
}

// appendSumOfOverlapping decodes only the entries of a from where b begins, and the one before.
func (x *Editor) appendSumOfOverlapping(dst []byte, a, b totals, now uint32) []byte {
	whole, rest := a, a
	for len(rest.entries) > 0 {
		if rest.takeOldest(); rest.oldest >= b.oldest {
			break
		}
		a = rest
	}
	entries, before := whole.entries[:len(whole.entries)-len(a.entries)], cell{whole.oldest, whole.older - a.older}
	x.earlier, x.later = a.appendCells(x.earlier[:0]), b.appendCells(x.later[:0])
	x.merged = appendMerged(x.merged[:0], x.earlier, x.later)
	return appendBodyAfter(dst, entries, before, x.merged, now)
}
