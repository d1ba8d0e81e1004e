package entry

import (
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/replica/raft"
	"example.com/velocity/internal/storage/shardlog"
)

// NewUnmarker returns an edit that takes the calls' marks off the frames that every shard has. The marks stay on what is
// delivered, so that a shard which is offered that again can tell that it has it. Each result lasts until the next.
func NewUnmarker() shardlog.Edit {
	var data []byte
	return func(stored shardlog.Entry) []byte {
		e, err := raft.DecodeEntry(stored)
		if err != nil || KindOf(e) != Frames {
			return nil
		}
		changed := false
		data = append(data[:0], e.Data...)
		_, err = EachFrame(data, func(f *Frame) error {
			changed = f.Delivered && event.Unmark(f.Rows) || changed
			return nil
		})
		if err != nil || !changed {
			return nil
		}
		return data
	}
}

// Prune returns a stored entry's data without the guests that no read from a horizon on needs, or nil if that changes nothing.
// The other guests keep only the fields that count them. A guest is a row whose event is known to have its home on another shard.
func Prune(defs *feature.Set, horizon int64, stored shardlog.Entry) []byte {
	return editFrames(stored, func(f *Frame) []byte {
		if !f.Delivered {
			return nil
		}
		kept := make([]byte, 0, len(f.Rows))
		err := event.EachRow(f.Rows, func(row *event.Row) error {
			switch {
			case row.Flags != 0 || row.MayLackHome(defs.RenewedIn):
				kept = event.AppendRow(kept, row.Flags, row.Groups, row.Event.Bytes())
			case row.Event.Time+defs.NeededFor(row) >= horizon:
				kept = event.AppendSlimRow(kept, row.Groups, &row.Event, defs.Needs(row.Groups))
			}
			return nil
		})
		if err != nil || len(kept) == len(f.Rows) {
			return nil
		}
		return kept
	})
}
