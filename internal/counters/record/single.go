package record

import "encoding/binary"

// Most records have one event, and such a record just states it: its features, and the amounts that those read.
// A member's that can have only one feature doesn't state that. singleBit in the time tells it from a record of series.
// A shape with Recents has no such form.
const singleBit = 1 << (8*timeSize - 1)

// IsSingle reports that a record states a single event.
func IsSingle(record []byte) bool {
	_, _, single := split(record)
	return single
}

// standsAlone reports whether an edit of an empty record can be stated as a single event.
func (s *Shape) standsAlone(e *Edit) bool {
	return !e.Undo && s.Recents == 0 && uint64(e.Time) < singleBit && (s.key == nil && e.Moved == 0 || s.key != nil && e.Features&s.features != 0)
}

func (s *Shape) statesFeatures() bool { return s.key == nil || s.features != 1<<s.lead }

func appendSingle(dst []byte, s *Shape, e *Edit) []byte {
	dst = appendHead(dst, s, e.Time|singleBit)
	if s.statesFeatures() {
		dst = append(dst, e.Features&s.features)
	}
	for i := 0; i < len(s.OfAmount) && e.Features&(s.OfAmount[0]|s.OfAmount[1]) != 0; i++ {
		if e.Features&s.OfAmount[i] != 0 {
			dst = binary.AppendVarint(dst, e.Amounts[i])
		}
	}
	return dst
}

// readSingle fills in the event of a record that split has found to be single, and returns what follows the record.
func (s *Shape) readSingle(e *Edit, time int64, body []byte) (rest []byte) {
	at := 0
	e.Time, e.Undo, e.Moved, e.Features = time, false, 0, s.features
	if s.statesFeatures() {
		at, e.Features = 1, body[0]
	}
	for i, readers := range s.OfAmount {
		if e.Features&readers != 0 {
			var amount uint64
			amount, at = uvarint(body, at)
			e.Amounts[i] = unzigzag(amount)
		}
	}
	return body[at:]
}

// seriesOf is split for a record of either form. The series of a single one are made in room.
func (x *Editor) seriesOf(record []byte, shape *Shape, horizon int64, room *[]byte) (newest int64, series []byte) {
	newest, series, single := split(record)
	if single {
		*room = x.Merge((*room)[:0], record, nil, shape, horizon)
		_, series, _ = split(*room)
	}
	return newest, series
}
