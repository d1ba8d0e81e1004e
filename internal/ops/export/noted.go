package export

import (
	"encoding/json"
	"errors"
	"strconv"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/transfer"
)

// An eventRow is an event, a note, or both.
type eventRow struct {
	event *event.Event
	note  []byte
}

// notedRows puts a note on the first row and on the last. It holds each row back until it knows that another follows.
type notedRows struct {
	rows  encoder[eventRow]
	defs  *feature.Set
	note  transfer.ExportNote
	total transfer.Total
	parts [event.MaxFields]transfer.Part
	held  []byte
	event event.Event // that held decodes to
}

func (n *notedRows) add(e *event.Event) error {
	if n.total.Rows > 0 {
		if err := n.write(n.total.Rows == 1); err != nil {
			return err
		}
	}
	n.count(e)
	n.held = append(n.held[:0], e.Bytes()...)
	return n.event.Decode(n.held)
}

func (n *notedRows) count(e *event.Event) {
	row := transfer.NewRowSum(string(e.ID()), n.defs.Types[e.Type], e.Time)
	var room [2 * event.HashSize]byte
	for number := range n.defs.Fields {
		if field := uint8(number); e.Present().Has(field) {
			n.parts[field] += row.AddField(n.defs.Fields[field].Name, string(valueText(room[:0], e, field)))
		}
	}
	n.total.Types += row.TypePart()
	n.total.Add(row.Checksums())
}

// valueText spells a field's value, in the room given if it needs any.
func valueText(room []byte, e *event.Event, field uint8) []byte {
	switch {
	case e.Identifiers.Has(field):
		return appendHash(room, e.Identifier(field))
	case e.Integers.Has(field):
		return strconv.AppendInt(room, e.Integer(field), 10)
	default:
		return e.Label(field)
	}
}

// finish writes the last row, whose note has the total. Without events, only tombstones are worth a row,
// but Parquet has room for the note elsewhere.
func (n *notedRows) finish() (err error) {
	n.note.Total, n.total.Fields = &n.total, map[string]transfer.Part{}
	n.total.Values = 0 // a reader works it out from the parts
	for number, field := range n.defs.Fields {
		if n.parts[number] != 0 {
			n.total.Fields[field.Name] = n.parts[number]
		}
	}
	if n.total.Rows > 0 || n.note.Tombstones.Len() > 0 {
		err = n.write(true)
	} else if file, isParquet := n.rows.(*eventParquet); isParquet {
		file.noteInFooter(n.encodedNote())
	}
	return errors.Join(err, n.rows.close())
}

func (n *notedRows) write(noted bool) error {
	var row eventRow
	if n.total.Rows > 0 {
		row.event = &n.event
	}
	if noted {
		row.note = n.encodedNote()
	}
	return n.rows.write(row)
}

func (n *notedRows) encodedNote() []byte {
	note, _ := json.Marshal(n.note) // it holds only names, numbers and bytes
	return note
}
