package record

import "encoding/binary"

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
func (t *totals) decode(body []byte, now, first uint32) {
	*t = totals{}
	if len(body) == 0 {
		return
	}
	back, at := uvarint(body, 0)
	if t.newest = now - uint32(back); t.newest < first {
		return
	}
	head, at := uvarint(body, at)
	t.head, t.oldest = unzigzag(head), t.newest
	if at == len(body) {
		return
	}
	older, at := uvarint(body, at)
	span, at := uvarint(body, at)
	t.older, t.oldest, t.entries = unzigzag(older), t.newest-uint32(span), body[at:]
	for t.oldest < first {
		t.takeOldest()
	}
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
	if gap == 1 {
		return binary.AppendUvarint(dst, zigzag(value)<<1)
	}
	return binary.AppendUvarint(binary.AppendUvarint(dst, zigzag(value)<<1|1), uint64(gap))
}

func (t *totals) appendHeader(dst []byte, now uint32) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(now-t.newest)), zigzag(t.head))
	if t.oldest != t.newest {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, zigzag(t.older)), uint64(t.newest-t.oldest))
	}
	return dst
}

// appendWith appends the series with a value added at its newest end. It reports false if that isn't where it belongs.
func (t *totals) appendWith(dst []byte, now, bucket uint32, value int64) (_ []byte, ok bool) {
	switch {
	case t.head == 0 && value == 0:
		return dst, true
	case t.head == 0:
		t.newest, t.oldest, t.head = bucket, bucket, value
	case value == 0:
	case bucket == t.newest && t.head+value != 0:
		t.head += value
	case bucket > t.newest:
		former, gap := t.head, bucket-t.newest
		t.newest, t.head, t.older = bucket, value, t.older+former
		return appendEntry(append(t.appendHeader(dst, now), t.entries...), former, gap), true
	default:
		return dst, false
	}
	return append(t.appendHeader(dst, now), t.entries...), true
}
