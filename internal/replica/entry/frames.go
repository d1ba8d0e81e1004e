package entry

import (
	"encoding/binary"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/transport/wire"
)

// A Frame is a coordinator's write as logs and peers have it: id | flags (1) | definitions version | rows (length and bytes).
// The rows of an entry of the kind Rows are like one frame without an id.
type Frame struct {
	ID wire.FrameID
	// Delivered says that every other shard has its share of the events, if there is any.
	Delivered   bool
	Definitions uint32
	Rows        []byte
}

// AppendHead appends all of the frame but the bytes of its rows.
func (f *Frame) AppendHead(dst []byte) []byte {
	return codec.AppendUvarints(codec.AppendBool(f.ID.Append(dst), f.Delivered), uint64(f.Definitions), uint64(len(f.Rows)))
}

// Append appends the frame.
func (f *Frame) Append(dst []byte) []byte { return append(f.AppendHead(dst), f.Rows...) }

// ReadFrame is the inverse of Append. It neither checks nor copies the rows.
func ReadFrame(in *codec.Reader) Frame {
	return Frame{wire.ReadFrameID(in), in.Bool(), uint32(in.Uvarint()), in.Bytes()}
}

// BeginFrames returns an entry to append about so many bytes of frames to.
func BeginFrames(logTime int64, room int) []byte {
	return AppendFramesHead(make([]byte, 0, room+2*binary.MaxVarintLen64), logTime)
}

// AppendFramesHead appends what comes before an entry's frames.
func AppendFramesHead(dst []byte, logTime int64) []byte {
	return binary.AppendUvarint(append(dst, Frames), uint64(logTime))
}

// HasRows reports whether an entry is of a kind that holds rows.
func HasRows(data []byte) bool { return len(data) > 0 && (data[0] == Rows || data[0] == Frames) }

// EachFrame visits an entry's frames, if it has any, and returns its time. A frame is valid during its visit.
func EachFrame(data []byte, visit func(*Frame) error) (logTime int64, err error) {
	if !HasRows(data) {
		return 0, nil
	}
	in := codec.NewReader(data[1:])
	logTime = int64(in.Uvarint())
	f := Frame{Delivered: true} // its rows say for themselves
	for in.Len() > 0 && err == nil {
		if data[0] == Rows {
			f.Rows = in.Rest()
		} else if f = ReadFrame(&in); in.Err() != nil {
			break
		}
		err = visit(&f)
	}
	if err == nil {
		err = in.Err()
	}
	return logTime, err
}

// Scrubbed returns well-formed rows without the erased identifiers, or nil if they have none.
func Scrubbed(erasures *event.Erasures, rows []byte) []byte {
	if erasures == nil {
		return nil
	}
	return edited(rows, erasures.Scrubbed)
}

// edited returns rows with the events that edit returns in the place of theirs, or nil if it returns none.
func edited(rows []byte, edit func(*event.Event) []byte) (scrubbed []byte) {
	var row event.Row
	for at := 0; at < len(rows); {
		size, err := row.Decode(rows[at:])
		if err != nil {
			return nil
		}
		if without := edit(&row.Event); without != nil {
			if scrubbed == nil {
				scrubbed = append(make([]byte, 0, len(rows)), rows[:at]...)
			}
			scrubbed = event.AppendRow(scrubbed, row.Flags, row.Groups, without)
		} else if scrubbed != nil {
			scrubbed = append(scrubbed, rows[at:at+size]...)
		}
		at += size
	}
	return scrubbed
}

// CountRows returns how many rows some bytes are, or zero if any is malformed.
func CountRows(rows []byte) (count int) {
	var row event.Row
	for ; len(rows) > 0; count++ {
		size, err := row.Decode(rows)
		if err != nil {
			return 0
		}
		rows = rows[size:]
	}
	return count
}
