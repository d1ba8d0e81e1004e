package writelog

import (
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/ordering"
	"example.com/velocity/internal/storage/owner"
	"example.com/velocity/internal/transport/wire"
)

// A record is one write: its shard, an index that the shard had applied when it came, the frame, and its cluster's mark.
// Release 0.4 writes no mark, and passes over one.
const (
	recordVersion = 2
	// mostHead is enough for all of a record but its rows.
	mostHead = 64
)

func appendHead(dst []byte, shard cluster.ShardID, w *ordering.Write) []byte {
	return w.AppendHead(codec.AppendUvarints(dst, uint64(shard), w.After))
}

func markOf(m *cluster.Map) uint32 { return crc32.ChecksumIEEE([]byte(m.ID)) | 1 }

// checkMark finds out another cluster's records, also in a folder that has lost its label.
func (j *Log) checkMark(m *cluster.Map) error {
	if found := j.foundMark.Load(); found != 0 && !m.Provisional() && found != markOf(m) {
		return fmt.Errorf("%s %w: its records are another cluster's", j.Dir, owner.ErrForeign)
	}
	return nil
}

// A restored is a write that was read back.
type restored struct {
	entry.Frame
	after uint64
}

func (j *Log) restore(version int, record []byte) error {
	return j.eachWrite(version, record, func(shard cluster.ShardID, w *restored) {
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

func (j *Log) eachWrite(version int, record []byte, visit func(cluster.ShardID, *restored)) error {
	in := codec.NewReader(record)
	writes := map[cluster.ShardID]*restored{}
	if version == recordVersion {
		shard, after := cluster.ShardID(in.Uvarint()), in.Uvarint()
		writes[shard] = &restored{entry.ReadFrame(&in), after}
		if in.Len() > 0 {
			j.foundMark.Store(in.Uint32())
		}
		if err := j.checkMark(j.Map()); err != nil {
			return err
		}
	} else {
		j.readVersion1(&in, writes)
	}
	for _, shard := range slices.Sorted(maps.Keys(writes)) {
		w := writes[shard]
		if in.Err() != nil || entry.CountRows(w.Rows) == 0 {
			return codec.ErrMalformed
		}
		visit(shard, w)
	}
	return in.Err()
}

// readVersion1 makes a frame for each shard of a run of events. One that the shard's log has already is logged again, and counts once.
//
//	event: count (1), then shares | the event (length and bytes)
//	share: shard | row flags (1) | groups | the shard's applied index when the event arrived
func (j *Log) readVersion1(in *codec.Reader, writes map[cluster.ShardID]*restored) {
	type share struct {
		shard   cluster.ShardID
		flags   event.RowFlags
		groups  event.GroupMask
		applied uint64
	}
	for in.Len() > 0 {
		shares := make([]share, in.Byte())
		for i := range shares {
			shares[i] = share{cluster.ShardID(in.Uvarint()), event.RowFlags(in.Byte()), event.GroupMask(in.Uvarint()), in.Uvarint()}
		}
		var e event.Event
		if e.Decode(in.Bytes()) != nil {
			in.Fail()
			return
		}
		for _, s := range shares {
			w := writes[s.shard]
			if w == nil {
				w = &restored{after: s.applied}
				writes[s.shard] = w
			}
			w.Definitions, w.Rows = max(w.Definitions, e.Version), event.AppendRow(w.Rows, s.flags, s.groups, e.Bytes())
		}
	}
}
