package door

import (
	"encoding/binary"

	"example.com/velocity/internal/model/codec"
)

// A Request is what a door sends to a replica's node.
type Request struct {
	// Senders is how many requests for the shard have come to the door since its last frame.
	Senders int
	// LatestAsOf is the greatest of its parts'. The frame has the least, and the replica's clock must allow both.
	LatestAsOf int64
	// Encoded is as a coordinator's request: a head, and one frame or one confirmation.
	Encoded []byte
}

// Append appends the fields in order.
func (r *Request) Append(dst []byte) []byte {
	return append(binary.AppendVarint(binary.AppendUvarint(dst, uint64(r.Senders)), r.LatestAsOf), r.Encoded...)
}

// ReadRequest is the inverse of Append. It doesn't copy.
func ReadRequest(in *codec.Reader) Request {
	return Request{int(min(in.Uvarint(), mostRows)), in.Varint(), in.Rest()}
}
