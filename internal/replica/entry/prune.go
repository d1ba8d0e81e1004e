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

// NewPruner returns an edit that takes out of an entry what no read from a horizon on needs.
//
// A guest is a row whose event is known to have its home on another shard. It goes once its own shard is done with it, and until then
// keeps only the fields that count it there. Other rows follow the feature.Retention.
func NewPruner(heritage *feature.Heritage, horizon int64) shardlog.Edit {
	defs := heritage.Definitions()
	retention := feature.RetentionOf(defs)
	return func(stored shardlog.Entry) []byte {
		logged := TimeOf(stored)
		return editFrames(stored, func(f *Frame) []byte {
			kept := make([]byte, 0, len(f.Rows))
			err := event.EachRow(f.Rows, func(row *event.Row) error {
				e := &row.Event
				isGuest := f.Delivered && row.Flags == 0 && !e.IsCarried() && !row.MayLackHome(defs.RenewedIn)
				switch age := horizon - max(e.Time, logged); { // an imported event is as young as its entry, so that backups have time to read it
				case isGuest && e.Time+defs.NeededFor(row) < horizon, !heritage.Prune(retention, e, age):
				case isGuest:
					kept = event.AppendSlimRow(kept, row.Groups, e, defs.Needs(row.Groups))
				default:
					kept = event.AppendRow(kept, row.Flags, row.Groups, e.Bytes())
				}
				return nil
			})
			if err != nil || len(kept) == len(f.Rows) {
				return nil
			}
			return kept
		})
	}
}
