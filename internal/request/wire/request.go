// Package wire encodes the frames between a coordinator and a node. The link's handshake carries their version.
//
// A request frame is:
//
//	map version | definitions version | hot keys (length and bytes) | count, then the numbers of calls now stored everywhere | calls
//	call: number | as_of, as a difference from the call before | count, then parts | event (length and bytes)
//	part: shard | flags (1) | families | since
//
// A call's number takes four bytes. Other numbers without a size are varints.
package wire

import (
	"encoding/binary"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

// PartFlags say what a replica is to do with its share of a call.
type PartFlags uint8

const (
	// Scored makes the answer include the event. Without it the call is a read.
	Scored PartFlags = 1 << iota
	// Store asks the replica to store the event.
	Store
	// Home marks the shard that keeps the whole event.
	Home
	// Settle asks for an answer from the log alone, once all that is pending has been applied.
	Settle
	// Again says that this call was sent before, so that the node's meters count its event once.
	Again
	// Spare says that the other replicas will probably answer first, so a busy one may store the event and give no snapshots.
	Spare
)

// A Part is one shard's share of a call.
type Part struct {
	Shard    cluster.ShardID
	Flags    PartFlags
	Families event.FamilyMask
	Since    uint64 // the coordinator expects every replica to have applied this much
}

// A Call is one event or read.
type Call struct {
	Number uint32
	AsOf   int64
	Parts  []Part
	Event  event.Event
	// Following is the frame's snapshot.Following.
	Following []byte
}

// A RequestBuilder collects the calls for one node. The zero value is empty.
type RequestBuilder struct {
	Following []byte // for the next Finish

	confirmed, calls, frame []byte
	confirmations           uint64
	asOf                    int64
}

// Confirm tells the node that every shard has stored a call's event.
func (b *RequestBuilder) Confirm(number uint32) {
	if n := len(b.confirmed); n > 0 && binary.LittleEndian.Uint32(b.confirmed[n-4:]) == number {
		return
	}
	b.confirmed = binary.LittleEndian.AppendUint32(b.confirmed, number)
	b.confirmations++
}

// Add adds a call.
func (b *RequestBuilder) Add(number uint32, asOf int64, parts []Part, encodedEvent []byte) {
	dst := binary.LittleEndian.AppendUint32(b.calls, number)
	dst = append(binary.AppendVarint(dst, asOf-b.asOf), byte(len(parts)))
	for _, p := range parts {
		dst = append(binary.AppendUvarint(dst, uint64(p.Shard)), byte(p.Flags))
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(p.Families)), p.Since)
	}
	b.calls, b.asOf = codec.AppendBytes(dst, encodedEvent), asOf
}

// CallBytes returns the size of the calls added so far.
func (b *RequestBuilder) CallBytes() int { return len(b.calls) }

// HasConfirmations reports whether any wait to be sent.
func (b *RequestBuilder) HasConfirmations() bool { return b.confirmations > 0 }

// Finish returns the frame, which is valid until the next Finish, and empties the builder.
func (b *RequestBuilder) Finish(mapVersion uint64, definitions uint32) []byte {
	b.frame = codec.AppendUvarints(b.frame[:0], mapVersion, uint64(definitions))
	b.frame = binary.AppendUvarint(codec.AppendBytes(b.frame, b.Following), b.confirmations)
	b.frame = append(append(b.frame, b.confirmed...), b.calls...)
	b.confirmed, b.calls, b.confirmations, b.asOf = b.confirmed[:0], b.calls[:0], 0, 0
	return b.frame
}

// maxCalls bounds what one frame can make a node allocate.
const maxCalls = 1 << 13

// A Request is a decoded frame. Decode reuses its slices, and its events point into the frame.
type Request struct {
	MapVersion  uint64
	Definitions uint32
	Confirmed   []uint32
	Calls       []Call

	parts []Part
}

// Decode decodes a frame.
func (q *Request) Decode(frame []byte) error {
	r := codec.NewReader(frame)
	q.MapVersion, q.Definitions = r.Uvarint(), uint32(r.Uvarint())
	following := r.Bytes()
	q.Confirmed, q.Calls, q.parts = q.Confirmed[:0], q.Calls[:0], q.parts[:0]
	for range r.Count() {
		q.Confirmed = append(q.Confirmed, r.Uint32())
	}
	for asOf := int64(0); r.Len() > 0; {
		q.Calls = append(q.Calls, Call{Number: r.Uint32(), Following: following})
		asOf += r.Varint()
		first, count := len(q.parts), int(r.Byte())
		if count > feature.MaxFamilies || len(q.Calls) > maxCalls {
			return codec.ErrMalformed
		}
		for range count {
			q.parts = append(q.parts, Part{
				cluster.ShardID(r.Uvarint()), PartFlags(r.Byte()), event.FamilyMask(r.Uvarint()), r.Uvarint(),
			})
		}
		call := &q.Calls[len(q.Calls)-1]
		call.AsOf, call.Parts = asOf, q.parts[first:]
		if err := call.Event.Decode(r.Bytes()); err != nil {
			return err
		}
	}
	return r.Err()
}
