package columns

import (
	"encoding/binary"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
)

// Short rows are for the write-ahead log, where a request waits for them. They take one quick pass, and no secret.
// Only a row's time and its id are shortened. Its other bytes are moved as they are, so it comes back however oddly it is encoded.
// docs/formats/entries.md has the layout.

// mostShared is how much of an id may come from the one before. One or two more stand for a UUID in lower or upper case.
const mostShared = 253

// Shorten appends the short form of some rows, unless one is malformed.
func Shorten(dst, rows []byte) (_ []byte, ok bool) {
	var row event.Row
	var time int64
	var before []byte // the last id that was no UUID, with its stamp
	for len(rows) > 0 {
		size, err := row.Decode(rows)
		if err != nil {
			return dst, false
		}
		timeAt, _ := event.PeekTime(rows)
		end, idSize := row.Event.IDAndStamp()
		dst = binary.AppendVarint(append(dst, rows[:timeAt]...), row.Event.Time-time)
		dst = codec.AppendBytes(dst, rows[timeAt+event.TimeSize:size-len(end)])
		var uuid [uuidSize]byte
		if form := formOf(end[:idSize], &uuid); form > anyText {
			dst = append(append(append(dst, mostShared+byte(form-anyText)), uuid[:]...), end[idSize:]...)
		} else {
			shared := min(sharedLength(end, before), mostShared)
			dst, before = append(append(dst, byte(shared)), end[shared:]...), end
		}
		rows, time = rows[size:], row.Event.Time
	}
	return dst, true
}

// Lengthen returns the rows that Shorten was given.
func Lengthen(short []byte) (rows []byte, _ error) {
	var time int64
	var before []byte
	for len(short) > 0 {
		timeAt, size := event.PeekTime(short)
		r, start := codec.NewReader(short), len(rows)
		rows = append(rows, r.Take(timeAt)...)
		time += r.Varint()
		rows = append(binary.LittleEndian.AppendUint64(rows, uint64(time)), r.Bytes()...)
		idAt, shared := len(rows), int(r.Byte())
		if shared > mostShared {
			var uuid [uuidSize]byte
			var text [uuidTextSize]byte
			copy(uuid[:], r.Take(uuidSize))
			spell(&text, &uuid, anyText+idForm(shared-mostShared))
			rows = append(rows, text[:]...)
		} else {
			rows = append(rows, before[:min(shared, len(before))]...)
		}
		if rows = append(rows, r.Take(int(size)-(len(rows)-start))...); r.Err() != nil {
			return nil, r.Err()
		}
		if short = r.Rest(); shared <= mostShared {
			before = rows[idAt:]
		}
	}
	return rows, nil
}
