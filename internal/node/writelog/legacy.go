package writelog

import (
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
)

// readVersion1 makes a frame for each shard of a run of events. One that the shard's log has already is logged again, and counts once.
//
//	event: count (1), then shares | the event (length and bytes)
//	share: shard | row flags (1) | groups | the shard's applied index when the event arrived
func readVersion1(in *codec.Reader, writes map[cluster.ShardID]*restored) {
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
