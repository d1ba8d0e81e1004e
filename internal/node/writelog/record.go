package writelog

import (
	"maps"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/entry/columns"
	"example.com/velocity/internal/transport/wire"
)

// A record is one write: its shard, an index that the shard had applied when it came, the frame, and its cluster's mark.
// Releases before 0.5 wrote no mark. From version.Fourth, one more byte may say that the frame's rows are short.
const (
	recordVersion = 2
	// mostHead is enough for all of a record but its rows.
	mostHead = 64

	markSize     = 4
	hasShortRows = 1
)

func appendHead(dst []byte, shard cluster.ShardID, after uint64, f *entry.Frame) []byte {
	return f.AppendHead(codec.AppendUvarints(dst, uint64(shard), after))
}

// A restored is a write that was read back.
type restored struct {
	entry.Frame
	after uint64
}

func (j *Log) restore(version int, record []byte) error {
	return j.origin.eachWrite(j.Map(), version, record, func(shard cluster.ShardID, w *restored) {
		if version != recordVersion { // those had no frames, and so no ids
			w.ID = wire.FrameID{Coordinator: j.Host.Rand() | 1}
		}
		for _, r := range j.holders() {
			if r.Shard() == shard {
				r.Path().Restore(w.Frame, w.after)
			}
		}
	})
}

// eachWrite visits the writes in a record, unless it is another cluster's.
func (o *origin) eachWrite(m *cluster.Map, version int, record []byte, visit func(cluster.ShardID, *restored)) error {
	in := codec.NewReader(record)
	writes := map[cluster.ShardID]*restored{}
	if version == recordVersion {
		shard, after := cluster.ShardID(in.Uvarint()), in.Uvarint()
		writes[shard] = &restored{entry.ReadFrame(&in), after}
	} else {
		readVersion1(&in, writes)
	}
	if in.Len() > 0 {
		o.mark.Store(in.Uint32())
	} else if in.Err() == nil {
		o.unmarked.Store(true)
	}
	if err := o.check(m); err != nil {
		return err
	}
	short := in.Len() > 0 && in.Byte() == hasShortRows
	for _, shard := range slices.Sorted(maps.Keys(writes)) {
		w := writes[shard]
		if short {
			var err error
			if w.Rows, err = columns.Lengthen(w.Rows); err != nil {
				return err
			}
		}
		if in.Err() != nil || entry.CountRows(w.Rows) == 0 {
			return codec.ErrMalformed
		}
		visit(shard, w)
	}
	return in.Err()
}
