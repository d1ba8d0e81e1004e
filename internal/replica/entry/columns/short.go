package columns

import (
	"bytes"
	"encoding/binary"
	"slices"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
)

// Short rows are for the write-ahead log, where a request waits for them. They take one quick pass, and no secret.
// Each leaves out what it shares with earlier ones, and its other bytes are moved as they are. docs/formats/wal.md has the layout.

const (
	// mostHeads is how many a Shortener remembers. The everyday mix has about a dozen.
	mostHeads = 16
	formBits  = 2
)

// A Shortener holds the memory for shortening rows.
type Shortener struct {
	heads [mostHeads][]byte // where each stands in the result
	head  []byte
}

// Append appends the short form of some rows. It reports false if Lengthen wouldn't give back the same bytes.
func (s *Shortener) Append(dst, rows []byte) (_ []byte, ok bool) {
	var row event.Row
	var cut event.Cut
	var time int64
	var id []byte
	for listed := 0; len(rows) > 0; {
		size, err := row.Decode(rows)
		if err != nil || !row.Cut(rows[:size], &cut) {
			return dst, false
		}
		s.head = append(codec.AppendBytes(codec.AppendBytes(s.head[:0], cut.FlagsAndGroups), cut.Version), cut.TypeAndMasks...)
		number := slices.IndexFunc(s.heads[:min(listed, mostHeads)], func(head []byte) bool { return bytes.Equal(head, s.head) }) + 1
		if dst = append(dst, byte(number)); number == 0 {
			dst = codec.AppendBytes(dst, s.head)
			s.heads[listed%mostHeads] = dst[len(dst)-len(s.head):]
			listed++
		}
		dst = codec.AppendBytes(binary.AppendVarint(append(dst, cut.Prefix...), row.Event.Time-time), cut.Values)

		var uuid [uuidSize]byte
		form := formOf(cut.ID, &uuid)
		dst = append(binary.AppendUvarint(dst, uint64(len(cut.Stamp))<<formBits|uint64(form)), cut.Stamp...)
		switch form {
		case noText:
		case anyText:
			shared := sharedLength(cut.ID, id)
			dst, id = codec.AppendBytes(binary.AppendUvarint(dst, uint64(shared)), cut.ID[shared:]), cut.ID
		default:
			dst = append(dst, uuid[:]...)
		}
		rows, time = rows[size:], row.Event.Time
	}
	return dst, true
}

// Lengthen returns the rows that a Shortener was given.
func Lengthen(short []byte) (rows []byte, _ error) {
	var heads [mostHeads][]byte
	var time int64
	var id []byte
	var text [uuidTextSize]byte
	r := codec.NewReader(short)
	for listed := 0; r.Len() > 0; {
		number := int(r.Byte()) - 1
		if number < 0 {
			number = listed % mostHeads
			heads[number] = r.Bytes()
			listed++
		} else if number >= min(listed, mostHeads) {
			return nil, codec.ErrMalformed
		}
		head := codec.NewReader(heads[number])
		cut := event.Cut{FlagsAndGroups: head.Bytes(), Version: head.Bytes(), TypeAndMasks: head.Rest(), Prefix: r.Take(event.PrefixSize)}
		time += r.Varint()
		cut.Values = r.Bytes()
		stampAndForm := r.Uvarint()
		cut.Stamp = r.Take(int(stampAndForm >> formBits))
		switch form := idForm(stampAndForm % (1 << formBits)); form {
		case noText:
		case anyText:
			id = append(id[:min(r.Uvarint(), uint64(len(id)))], r.Bytes()...)
			cut.ID = id
		default:
			var uuid [uuidSize]byte
			copy(uuid[:], r.Take(uuidSize))
			spell(&text, &uuid, form)
			cut.ID = text[:]
		}
		if head.Err() != nil {
			return nil, codec.ErrMalformed
		}
		rows = cut.AppendRow(rows, time)
	}
	return rows, r.Err()
}
