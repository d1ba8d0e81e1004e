package raft

import (
	"math"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"example.com/velocity/internal/platform/buffers"
	"example.com/velocity/internal/platform/fifo"
)

// A replica reuses the memory of the entries that it receives or proposes, which the Group owns. An entry's data is read by:
//
//  1. the machine, until it calls Release;
//  2. the writer's job and Raft's library, until the entry has left the tail;
//  3. the threads that encode messages, until they release those. An entry that leaves the tail before that is left to the collector.

// The numbers of Message.Entries and Entry.Data.
const entriesField, dataField = 7, 4

// A recycler has the entries that the machine has released, and that are still in the tail.
type recycler struct {
	released fifo.Queue[Entry]
	sendings []*sending // those that weren't released at the last look, and the later ones
	// lostThrough is the last entry of any message that was given up on.
	lostThrough uint64
}

// A sending is a message with entries, on its way to be encoded.
type sending struct {
	first, last uint64
	released    atomic.Bool
}

// mostSendings bounds the list while the tail stands still, or messages are dropped.
const mostSendings = 1 << 10

// Release says that the machine keeps no part of the entry that it is applying, and won't turn it down.
func (g *Group) Release(e Entry) { g.recycler.released.Add(e) }

// noteSent returns nil for a message without entries.
func (r *recycler) noteSent(m *raftpb.Message) *sending {
	entries := m.GetEntries()
	if len(entries) == 0 {
		return nil
	}
	if len(r.sendings) >= mostSendings {
		r.endSendings(math.MaxUint64)
	}
	s := &sending{first: entries[0].GetIndex(), last: entries[len(entries)-1].GetIndex()}
	r.sendings = append(r.sendings, s)
	return s
}

// endSendings forgets those that are released, and gives up on the others that have an entry up to some.
func (r *recycler) endSendings(through uint64) {
	r.sendings = slices.DeleteFunc(r.sendings, func(s *sending) bool {
		released := s.released.Load()
		if !released && s.first <= through {
			r.lostThrough = max(r.lostThrough, s.last)
		}
		return released || s.first <= through
	})
}

// recycle reuses the memory of the released entries, up to the last one that has left the tail.
func (r *recycler) recycle(through uint64) {
	r.endSendings(through)
	for r.released.Len() > 0 && r.released.At(0).Index <= through {
		if e := r.released.TakeFirst(); e.Index > r.lostThrough {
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
