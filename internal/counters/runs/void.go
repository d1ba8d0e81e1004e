package runs

import (
	"encoding/binary"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
)

// A void takes back all that earlier runs have for a key or a member, which is how an erasure removes a record. Its value is
// this byte, with which no record starts, and the time until which those runs' parts are needed. A later record may follow.
// Merges keep it, and a lap leaves out both it and what it has taken back.
const voidMark = 0

// AddVoid takes back a record, which is the sum of the earlier runs.
func (w *Writer) AddVoid(key event.Hash, shape *record.Shape, earlier []byte) {
	until := shape.Until(record.Newest(earlier))
	w.Add(key, appendVoid(nil, until), until)
}

func appendVoid(dst []byte, until int64) []byte {
	return binary.AppendUvarint(append(dst, voidMark), uint64(until))
}

// addVoid takes a part that starts with a void.
func (a *adder) addVoid(part []byte) {
	until, size := binary.Uvarint(part[1:])
	a.record, a.voidUntil = nil, max(a.voidUntil, int64(until))
	if later := part[1+size:]; len(later) > 0 {
		a.add(later)
	}
}

// addSum writes what a merge has added up.
func (w *Writer) addSum(key event.Hash, sum *adder) error {
	switch {
	case sum.voidUntil > max(sum.horizon, 0): // the horizon is negative until the log has a time
		until := sum.voidUntil
		if sum.record != nil {
			until = max(until, sum.until)
		}
		w.Add(key, append(appendVoid(nil, sum.voidUntil), sum.record...), until)
	case sum.record != nil:
		w.Add(key, sum.record, sum.until)
	}
	return w.err
}
