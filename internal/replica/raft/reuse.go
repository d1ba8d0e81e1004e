package raft

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"example.com/velocity/internal/platform/buffers"
	"example.com/velocity/internal/platform/fifo"
)

// A follower reuses the memory of the entries that it receives, which the Group owns. An entry's data is read by:
//
//  1. the machine, until it calls Release;
//  2. the writer's job and Raft's library, until the entry has left the tail;
//  3. the threads that encode messages, for an unknown time. So an entry that has been sent is left to the collector.

// The numbers of Message.Entries and Entry.Data.
const entriesField, dataField = 7, 4

// A recycler has the entries that the machine has released, and that are still in the tail.
type recycler struct {
	released    fifo.Queue[Entry]
	sentThrough uint64
}

// Release says that the machine keeps no part of the entry that it is applying, and won't turn it down.
func (g *Group) Release(e Entry) { g.recycler.released.Add(e) }

func (r *recycler) noteSent(m *raftpb.Message) {
	if entries := m.GetEntries(); len(entries) > 0 {
		r.sentThrough = max(r.sentThrough, entries[len(entries)-1].GetIndex())
	}
}

// recycle reuses the memory of the released entries, up to the last one that has left the tail.
func (r *recycler) recycle(through uint64) {
	for r.released.Len() > 0 && r.released.At(0).Index <= through {
		if e := r.released.TakeFirst(); e.Index > r.sentThrough {
			buffers.Put(e.Data)
		}
	}
}

// unmarshal is proto.Unmarshal, but copies the entries' data into reused buffers.
func unmarshal(encoded []byte, m *raftpb.Message) error {
	return unmarshalExcept(encoded, m, entriesField, func(encoded []byte) error {
		e := new(raftpb.Entry)
		m.Entries = append(m.Entries, e)
		return unmarshalExcept(encoded, e, dataField, func(data []byte) error {
			e.Data = append(buffers.Get(len(data)), data...)
			return nil
		})
	})
}

// unmarshalExcept decodes a message, and passes the bytes of one field to take instead.
func unmarshalExcept(encoded []byte, m proto.Message, field protowire.Number, take func([]byte) error) error {
	merge := proto.UnmarshalOptions{Merge: true}
	for at := 0; at < len(encoded); {
		number, kind, size := protowire.ConsumeField(encoded[at:])
		if size < 0 {
			return protowire.ParseError(size)
		}
		if number != field || kind != protowire.BytesType {
			at += size
			continue
		}
		if err := merge.Unmarshal(encoded[:at], m); err != nil {
			return err
		}
		_, _, tagSize := protowire.ConsumeTag(encoded[at:])
		value, _ := protowire.ConsumeBytes(encoded[at+tagSize:])
		if err := take(value); err != nil {
			return err
		}
		encoded, at = encoded[at+size:], 0
	}
	return merge.Unmarshal(encoded, m)
}
