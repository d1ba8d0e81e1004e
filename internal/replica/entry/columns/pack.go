package columns

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/huff0"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/storage/shardlog"
)

// rowless stands in the place of the kind of an entry that is stored as it is.
const rowless = 0

// A packer takes the entries of one block apart.
type packer struct {
	columns [columnCount][]byte
	huffman huff0.Scratch
	steps   steps

	sources      list[source]
	frameNumbers []uint64 // the latest of each source
	shapes       list[shape]
	labels       list[[]byte]
	identifiers  [1 << 13]uint16 // by some bits of a hash, its place in the column
	sinceRepeat  uint64
	time         int64
	id           []byte
}

func (p *packer) reset() {
	for i := range p.columns {
		p.columns[i] = p.columns[i][:0]
	}
	p.sources.reset()
	p.shapes.reset()
	p.labels.reset()
	clear(p.identifiers[:])
	p.frameNumbers, p.sinceRepeat, p.time, p.id = p.frameNumbers[:0], 0, 0, nil
}

func (p *packer) put(column int, data []byte) { p.columns[column] = append(p.columns[column], data...) }

func (p *packer) putUvarint(column int, v uint64) {
	p.columns[column] = binary.AppendUvarint(p.columns[column], v)
}

func (p *packer) putVarint(column int, v int64) {
	p.columns[column] = binary.AppendVarint(p.columns[column], v)
}

// addEntry may garble a malformed entry. The log checks each block, and stores such a one in another way.
func (p *packer) addEntry(e shardlog.Entry) {
	head := append(binary.AppendUvarint(p.columns[entryColumn], e.Term), e.Type)
	if e.Type != 0 || !entry.HasRows(e.Data) {
		p.columns[entryColumn] = codec.AppendBytes(append(head, rowless), e.Data)
		return
	}
	kind, frames := e.Data[0], uint64(0)
	logTime, _ := entry.EachFrame(e.Data, func(f *entry.Frame) error {
		frames++
		if kind == entry.Frames {
			p.addFrameHead(f)
		}
		p.addRows(f.Rows)
		return nil
	})
	p.columns[entryColumn] = codec.AppendUvarints(append(head, kind), uint64(logTime), frames)
}

func (p *packer) addFrameHead(f *entry.Frame) {
	s := source{f.ID.Coordinator, f.Definitions, f.Delivered}
	number := p.sources.number(s, s.coordinator, func(listed *source) bool { return *listed == s })
	p.putUvarint(coordinatorColumn, number)
	if number == 0 {
		p.columns[listColumn], p.frameNumbers = s.append(p.columns[listColumn]), append(p.frameNumbers, 0)
		number = uint64(len(p.frameNumbers))
	}
	p.putVarint(frameNumberColumn, int64(f.ID.Number-p.frameNumbers[number-1]))
	p.frameNumbers[number-1] = f.ID.Number
}

func (p *packer) addRows(rows []byte) {
	var row event.Row
	var count uint64
	for ; len(rows) > 0; count++ {
		size, err := row.Decode(rows)
		if err != nil {
			break
		}
		p.addRow(&row)
		p.steps.noteRow()
		rows = rows[size:]
	}
	p.putUvarint(rowCountColumn, count)
}

func (p *packer) addRow(row *event.Row) {
	var parts event.Parts
	row.Event.Split(&parts)
	s := shape{parts.Form, row.Groups, row.Flags, p.addID(&parts), parts.Call != 0}
	number := p.shapes.number(s, s.hash(), func(listed *shape) bool { return *listed == s })
	p.putUvarint(shapeColumn, number)
	if number == 0 {
		p.columns[listColumn] = s.append(p.columns[listColumn])
	}
	if s.hasCall {
		p.columns[callColumn] = binary.LittleEndian.AppendUint64(p.columns[callColumn], parts.Call)
	}
	if parts.Form.Stamped {
		p.putVarint(arrivalColumn, parts.Arrived-parts.Time)
	}
	p.putVarint(timeColumn, parts.Time-p.time)
	p.time = parts.Time
	p.put(integerColumn, parts.Integers)
	p.addIdentifiers(parts.Identifiers)
	for labels := codec.NewReader(parts.Labels); labels.Len() > 0; {
		p.addLabel(labels.Bytes())
	}
}

func (p *packer) addID(parts *event.Parts) idForm {
	var uuid [uuidSize]byte
	form := formOf(parts.ID, &uuid)
	switch form {
	case noText:
		p.columns[idBytesColumn] = parts.IDHash.Append(p.columns[idBytesColumn])
	case anyText:
		id, shared := parts.ID, sharedLength(parts.ID, p.id)
		p.putUvarint(idSizeColumn, uint64(shared))
		p.putUvarint(idSizeColumn, uint64(len(id)))
		p.put(idTextColumn, id[shared:])
		p.id = id
	default:
		gather(&uuid)
		p.put(idBytesColumn, uuid[:uuidSize-1])
		p.put(uuidColumn, uuid[uuidSize-1:])
	}
	return form
}

func (p *packer) addIdentifiers(hashes []byte) {
	type hash = [event.HashSize]byte
	column := p.columns[identifierColumn]
	for ; len(hashes) >= event.HashSize; hashes = hashes[event.HashSize:] {
		slot := &p.identifiers[int(binary.LittleEndian.Uint16(hashes))%len(p.identifiers)]
		// An empty slot is taken for the first identifier's, which saves a branch that can't be predicted.
		if len(column) > 0 && hash(column[int(*slot)*event.HashSize:]) == hash(hashes) {
			p.putUvarint(repeatColumn, p.sinceRepeat)
			p.putUvarint(repeatColumn, uint64(*slot))
			p.sinceRepeat = 0
			continue
		}
		*slot = uint16(len(column) / event.HashSize)
		column = append(column, hashes[:event.HashSize]...)
		p.sinceRepeat++
	}
	p.columns[identifierColumn] = column
}

func (p *packer) addLabel(label []byte) {
	number := p.labels.number(label, xxhash.Sum64(label), func(listed *[]byte) bool { return bytes.Equal(*listed, label) })
	p.putUvarint(labelColumn, number)
	if number == 0 {
		p.columns[listColumn] = codec.AppendBytes(p.columns[listColumn], label)
	}
}
