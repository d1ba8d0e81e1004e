package node

import (
	"encoding/binary"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

// A record of the write-ahead log is a run of events, each stored once however many of the node's shards it touches:
//
//	count (1), then shares | event (length and bytes)
//	share: shard | row flags (1) | families | the shard's applied index when the event arrived

type recordedShare struct {
	shard    cluster.ShardID
	flags    event.RowFlags
	families event.FamilyMask
	applied  uint64
}

func appendRecorded(dst []byte, shares []recordedShare, encoded []byte) []byte {
	dst = append(dst, byte(len(shares)))
	for _, s := range shares {
		dst = append(binary.AppendUvarint(dst, uint64(s.shard)), byte(s.flags))
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(s.families)), s.applied)
	}
	return codec.AppendBytes(dst, encoded)
}

func eachRecorded(record []byte, visit func(recordedShare, *event.Event)) error {
	var e event.Event
	shares := make([]recordedShare, 0, feature.MaxFamilies)
	for r := codec.NewReader(record); r.Len() > 0; shares = shares[:0] {
		for range r.Byte() {
			shares = append(shares, recordedShare{
				cluster.ShardID(r.Uvarint()), event.RowFlags(r.Byte()), event.FamilyMask(r.Uvarint()), r.Uvarint(),
			})
		}
		if err := e.Decode(r.Bytes()); err != nil {
			return err
		}
		for _, s := range shares {
			visit(s, &e)
		}
	}
	return nil
}
