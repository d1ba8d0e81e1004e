package entry

import (
	"encoding/binary"
	"slices"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/raft"
	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/transport/wire"
)

const (
	// room holds a few hundred rows, so that applying one entry doesn't hold up the loop.
	room = 32 << 10
	// MaxBytes is where an entry of rows is closed. One more row seldom outgrows the room.
	MaxBytes = room - 240
)

// A Summary is what an entry's rows mean to the parts of a replica that don't count them.
type Summary struct {
	Time    int64 // the leader's, or zero
	Forward bool  // a row is marked so
	Erased  bool  // a row has an erased identifier
	// Needless says that nothing keeps a part of the entry, since the counters have their own copy of every frame.
	Needless bool
}

// BeginRows returns an entry to append rows to.
func BeginRows(logTime int64) []byte {
	return binary.AppendUvarint([]byte{Rows}, uint64(logTime))
}

// eachRow marks the rows of a frame that isn't Delivered as Forward.
func (f *Frame) eachRow(visit func(*event.Row) error) error {
	return event.EachRow(f.Rows, func(row *event.Row) error {
		if !f.Delivered {
			row.Flags |= event.Forward
		}
		return visit(row)
	})
}

// Owes reports whether a frame has events that other shards may lack. One under definitions from before a fence
// may also have been missed by the backfill.
func (f *Frame) Owes(fence uint32) (owes bool) {
	if f.ID != (wire.FrameID{}) {
		return !f.Delivered || f.Definitions < fence
	}
	_ = event.EachRow(f.Rows, func(row *event.Row) error { // whoever counts them finds any that are malformed
		owes = owes || row.Flags&event.Forward != 0
		return nil
	})
	return owes
}

// Owes reports whether any frame of an entry does.
func Owes(data []byte, fence uint32) (owes bool) {
	_, _ = EachFrame(data, func(f *Frame) error { // it decoded when it was first applied
		owes = owes || f.Owes(fence)
		return nil
	})
	return owes
}

// Scrub returns a stored entry's data without the erased identifiers, or nil if it has none. It takes the checksums of
// earlier releases from all events, since a slim one doesn't show which identifiers went into its own.
func Scrub(erasures *event.Erasures, stored shardlog.Entry) []byte {
	scrub := func(e *event.Event) []byte {
		if scrubbed := erasures.Scrubbed(e); scrubbed != nil || !e.HasChecksum() {
			return scrubbed
		}
		return e.WithoutChecksum()
	}
	return editFrames(stored, func(f *Frame) []byte { return edited(f.Rows, scrub) })
}

// editFrames returns a stored entry's data with the rows that edit returns for each frame, or nil if it returns nil for all.
// A frame that is left without rows goes.
func editFrames(stored shardlog.Entry, edit func(*Frame) []byte) []byte {
	e, err := raft.DecodeEntry(stored)
	if err != nil || e.Change != nil {
		return nil
	}
	var frames []Frame
	var changed bool
	logTime, err := EachFrame(e.Data, func(f *Frame) error {
		if rows := edit(f); rows != nil {
			f.Rows, changed = rows, true
		}
		frames = append(frames, *f)
		return nil
	})
	switch {
	case !changed || err != nil:
		return nil
	case e.Data[0] == Rows:
		return append(BeginRows(logTime), frames[0].Rows...)
	}
	data := BeginFrames(logTime, len(e.Data))
	for i := range frames {
		if len(frames[i].Rows) > 0 {
			data = frames[i].Append(data)
		}
	}
	return data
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
	if len(*last) > room/16 {
		*last = slices.Grow(*last, max(room-len(*last), 0))
	}
	*last = event.AppendRow(*last, row.Flags, row.Groups, row.Event.Bytes())
	return nil
}
