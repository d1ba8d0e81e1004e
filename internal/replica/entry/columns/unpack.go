package columns

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/klauspost/compress/huff0"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/storage/shardlog"
)

// An unpacker puts the entries of one block together again.
type unpacker struct {
	hasher   *event.Hasher
	columns  [columnCount]codec.Reader
	expanded [columnCount][]byte
	huffman  huff0.Scratch
	steps    steps

	frames      []entry.Frame // the latest of each source
	shapes      []shape
	labels      [][]byte
	identifiers []byte // the whole column
	untilRepeat uint64

	parts                 event.Parts
	uuid                  [uuidTextSize]byte
	id, event, rows, data []byte
}

func (u *unpacker) reset(hasher *event.Hasher, block []byte) error {
	u.hasher, u.columns, u.identifiers = hasher, [columnCount]codec.Reader{}, nil
	u.frames, u.shapes, u.labels, u.id, u.parts.Time = u.frames[:0], u.shapes[:0], u.labels[:0], u.id[:0], 0
	for r := codec.NewReader(block); r.Len() > 0; {
		number, how, size, stored := r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Bytes()
		if r.Err() != nil || number >= columnCount {
			return codec.ErrMalformed
		}
		column, err := expand(how, size, stored, &u.expanded[number], &u.huffman)
		if err != nil {
			return err
		}
		u.columns[number] = codec.NewReader(column)
		if number == identifierColumn {
			u.identifiers = column
		}
	}
	u.findRepeat()
	return nil
}

func (u *unpacker) err() error {
	for i := range u.columns {
		if err := u.columns[i].Err(); err != nil {
			return err
		}
	}
	return nil
}

// count reads from one column how many items of another follow, each of which takes at least a byte.
func (u *unpacker) count(column, of int) uint64 {
	count := u.columns[column].Uvarint()
	if count > uint64(u.columns[of].Len()) {
		u.columns[column].Fail()
		return 0
	}
	return count
}

func (u *unpacker) nextEntry() shardlog.Entry {
	heads := &u.columns[entryColumn]
	e := shardlog.Entry{Term: heads.Uvarint(), Type: heads.Byte()}
	kind := heads.Byte()
	if kind == rowless {
		e.Data = heads.Bytes()
		return e
	}
	u.data = binary.AppendUvarint(append(u.data[:0], kind), heads.Uvarint())
	for range u.count(entryColumn, rowCountColumn) {
		if kind == entry.Frames {
			u.data = u.nextFrame().Append(u.data)
		} else {
			u.data = u.appendRows(u.data)
		}
	}
	e.Data = u.data
	return e
}

func (u *unpacker) nextFrame() *entry.Frame {
	f := lookUp(&u.frames, &u.columns[coordinatorColumn], &u.columns[listColumn], func(r *codec.Reader) (f entry.Frame) {
		s := readSource(r)
		f.ID.Coordinator, f.Definitions, f.Delivered = s.coordinator, s.definitions, s.delivered
		return f
	})
	u.rows = u.appendRows(u.rows[:0])
	f.ID.Number, f.Rows = f.ID.Number+uint64(u.columns[frameNumberColumn].Varint()), u.rows
	return f
}

func (u *unpacker) appendRows(dst []byte) []byte {
	p := &u.parts
	for range u.count(rowCountColumn, shapeColumn) {
		s := lookUp(&u.shapes, &u.columns[shapeColumn], &u.columns[listColumn], readShape)
		p.Form, p.Call, p.Time = s.form, 0, p.Time+u.columns[timeColumn].Varint()
		if s.hasCall {
			p.Call = u.columns[callColumn].Uint64()
		}
		if s.form.Stamped {
			p.Arrived = p.Time + u.columns[arrivalColumn].Varint()
		}
		u.readID(s.idForm)
		u.readValues()
		u.event = p.Join(u.event[:0])
		dst = event.AppendRow(dst, s.flags, s.groups, u.event)
		u.steps.noteRow()
	}
	return dst
}

func (u *unpacker) readID(form idForm) {
	p := &u.parts
	switch form {
	case noText:
		var hash [event.HashSize]byte
		copy(hash[:], u.columns[idBytesColumn].Take(len(hash)))
		p.ID, p.IDHash = nil, event.ReadHash(hash[:])
		return
	case anyText:
		sizes := &u.columns[idSizeColumn]
		shared := min(sizes.Uvarint(), uint64(len(u.id)))
		u.id = append(u.id[:shared], u.columns[idTextColumn].Take(int(sizes.Uvarint()-shared))...)
		p.ID = u.id
	default:
		var uuid [uuidSize]byte
		if u.columns[uuidColumn].Len() > 0 {
			copy(uuid[:], u.columns[idBytesColumn].Take(uuidSize-1))
			uuid[uuidSize-1] = u.columns[uuidColumn].Byte()
			gather(&uuid)
		} else {
			copy(uuid[:], u.columns[idBytesColumn].Take(uuidSize))
		}
		spell(&u.uuid, &uuid, form)
		p.ID = u.uuid[:]
	}
	p.IDHash = u.hasher.ID(p.ID)
}

func (u *unpacker) readValues() {
	p := &u.parts
	p.Identifiers, p.Integers, p.Labels = p.Identifiers[:0], p.Integers[:0], p.Labels[:0]
	for left := uint64(bits.OnesCount64(uint64(p.Form.Identifiers))); left > 0; {
		fresh := min(left, u.untilRepeat)
		p.Identifiers = append(p.Identifiers, u.columns[identifierColumn].Take(int(fresh)*event.HashSize)...)
		left, u.untilRepeat = left-fresh, u.untilRepeat-fresh
		if left > 0 {
			p.Identifiers = append(p.Identifiers, u.nextRepeat()...)
			left--
		}
	}
	for m := p.Form.Integers; m != 0; m &= m - 1 {
		p.Integers = binary.AppendUvarint(p.Integers, u.columns[integerColumn].Uvarint())
	}
	for m := p.Form.Labels; m != 0; m &= m - 1 {
		p.Labels = codec.AppendBytes(p.Labels, *lookUp(&u.labels, &u.columns[labelColumn], &u.columns[listColumn], (*codec.Reader).Bytes))
	}
}

func (u *unpacker) nextRepeat() []byte {
	place := u.columns[repeatColumn].Uvarint()
	u.findRepeat()
	if place >= uint64(len(u.identifiers)/event.HashSize) {
		u.columns[repeatColumn].Fail()
		return nil
	}
	return u.identifiers[place*event.HashSize:][:event.HashSize]
}

func (u *unpacker) findRepeat() {
	u.untilRepeat = math.MaxUint64
	if repeats := &u.columns[repeatColumn]; repeats.Len() > 0 {
		u.untilRepeat = repeats.Uvarint()
	}
}
