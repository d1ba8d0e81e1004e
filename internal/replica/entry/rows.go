package entry

import (
	"encoding/binary"

	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/disk/shardlog"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/replica/raft"
)

const (
	// room holds about 55 rows, so that applying one entry doesn't hold up the loop.
	room = 4 << 10
	// MaxBytes is where an entry of rows is closed. One more row seldom outgrows the room.
	MaxBytes = room - 240
)

// A Summary is what an entry's rows mean to the parts of a replica that don't count them.
type Summary struct {
	Time     int64 // the leader's, or zero
	Forward  bool  // a row is marked so
	Erased   bool  // a row has an erased identifier
	Imported bool
}

// BeginRows returns an entry to append rows to.
func BeginRows(logTime int64) []byte {
	return binary.AppendUvarint(append(make([]byte, 0, room), Rows), uint64(logTime))
}

// EachRow visits an entry's rows, if it has any, and returns its time.
func EachRow(data []byte, visit func(*event.Row) error) (logTime int64, err error) {
	if len(data) == 0 || data[0] != Rows {
		return 0, nil
	}
	body := codec.NewReader(data[1:])
	logTime = int64(body.Uvarint())
	return logTime, event.EachRow(body.Rest(), visit)
}

// HasForward reports whether an entry has a row that is marked Forward.
func HasForward(data []byte) (found bool) {
	_, _ = EachRow(data, func(row *event.Row) error { // it decoded when it was first applied
		found = found || row.Flags&event.Forward != 0
		return nil
	})
	return found
}

// Scrub returns a stored entry's data without the erased identifiers, or nil if it has none.
func Scrub(erasures *event.Erasures, stored shardlog.Entry) []byte {
	e, err := raft.DecodeEntry(stored)
	if err != nil || e.Change != nil {
		return nil
	}
	var erased event.FieldMask
	logTime, err := EachRow(e.Data, func(row *event.Row) error {
		erased |= erasures.Fields(&row.Event)
		return nil
	})
	if erased == 0 || err != nil {
		return nil
	}
	scrubbed := BeginRows(logTime)
	_, _ = EachRow(e.Data, func(row *event.Row) error { // it decoded a moment ago
		erasures.Scrub(&row.Event)
		scrubbed = event.AppendRow(scrubbed, row.Flags, row.Families, row.Event.Bytes())
		return nil
	})
	return scrubbed
}

// A Packer splits rows among entries of about MaxBytes, and leaves out erased identifiers.
type Packer struct {
	Time     int64
	Erasures *event.Erasures
	Entries  [][]byte
}

// Begin starts another entry.
func (p *Packer) Begin() { p.Entries = append(p.Entries, BeginRows(p.Time)) }

// Add never fails, and has the shape that event.EachRow visits with.
func (p *Packer) Add(row *event.Row) error {
	if len(p.Entries) == 0 || len(p.Entries[len(p.Entries)-1]) >= MaxBytes {
		p.Begin()
	}
	p.Erasures.Scrub(&row.Event)
	last := &p.Entries[len(p.Entries)-1]
	*last = event.AppendRow(*last, row.Flags, row.Families, row.Event.Bytes())
	return nil
}
