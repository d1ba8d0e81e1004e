package export

import (
	"encoding/json"
	"errors"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/ops/history/transfer"
)

// An eventRow is an event, a note, or both.
type eventRow struct {
	event *event.Event
	note  []byte
}

// notedRows puts a note on the first row and on the last. It holds each row back until it knows that another follows.
type notedRows struct {
	rows  encoder[eventRow]
	note  transfer.ExportNote
	total transfer.Total
	held  []byte
	event event.Event // that held decodes to
}

func (n *notedRows) add(e *event.Event) error {
	if n.total.Rows > 0 {
		if err := n.write(n.total.Rows == 1); err != nil {
			return err
		}
	}
	n.total.Count(string(e.ID()), e.Time)
	n.held = append(n.held[:0], e.Bytes()...)
	return n.event.Decode(n.held)
}

// finish writes the last row, whose note has the total. Without events, only tombstones are worth a row,
// but Parquet has room for the note elsewhere.
func (n *notedRows) finish() (err error) {
	if n.note.Total = &n.total; n.total.Rows > 0 || n.note.Tombstones.Len() > 0 {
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
