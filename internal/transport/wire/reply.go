package wire

import (
	"encoding/binary"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/codec"
)

// What a node sends starts with one of these. A Reply follows, a cluster map in JSON, an Answer, a cluster.Difference, a Load,
// replies that a door passes back, a DoorState,
// the shard and the share of the ration for calls like the one whose answer comes next, or a cluster map that is compressed.
const (
	ReplyMessage byte = iota + 1
	MapMessage
	AnswerMessage
	TombstonesMessage
	LoadMessage
	PassedBackMessage
	DoorStateMessage
	RationMessage
	PackedMapMessage
)

// A Refusal says why a replica declined a frame.
type Refusal uint8

// The refusals.
const (
	NotRefused Refusal = iota
	NotServing         // the node has no replica of the shard that has caught up
	NoMajority
	Overloaded
	DiskFailure
	ClockSkew
	UnknownDefinitions  // the shard's log hasn't reached the frame's definitions
	OutdatedDefinitions // the shard no longer takes frames under them
)

// Reason returns what a caller is told.
func (r Refusal) Reason() answer.Reason {
	switch r {
	case NotServing, UnknownDefinitions, OutdatedDefinitions:
		return answer.CatchingUp
	case NoMajority:
		return answer.NoMajority
	case Overloaded:
		return answer.Overloaded
	case DiskFailure:
		return answer.DiskFailure
	case ClockSkew:
		return answer.ClockSkew
	default:
		return answer.Timeout
	}
}

// A Reply is some of what a replica has to say of a frame. More may follow.
type Reply struct {
	Number uint64 // of the frame's id
	// Refusal says that the replica has declined the frame, so this request has stored nothing there.
	Refusal Refusal
	// Synced says that the frame is on the disk of the replica that Voice names.
	Synced bool
	Voice  Voice
	// Crowded, with Synced, says that the shard will soon decline writes unless fewer come.
	Crowded bool
	// Values is a sequence of Figures. Those of a key that had to wait come in a later reply.
	Values []byte
	// Cover has the replicas whose frames the values count. Without any the values are stale, and
	// count every event that was acknowledged longer ago than Age. An Age on any other reply says that
	// another cluster may have been active for so long.
	Cover Majority
	Age   time.Duration
}

// Doubts reports that the reply's Age is about another cluster, and not about stale values.
func (r *Reply) Doubts() bool { return r.Age != 0 && (r.Cover.size > 0 || len(r.Values) == 0) }

// Append appends the message:
//
//	ReplyMessage | number | refusal (1) | synced (1), and if so the voice and crowded (1) | count (1) and voices of the cover | age in ms | values
func (r *Reply) Append(dst []byte) []byte {
	dst = codec.AppendBool(append(binary.AppendUvarint(append(dst, ReplyMessage), r.Number), byte(r.Refusal)), r.Synced)
	if r.Synced {
		dst = codec.AppendBool(r.Voice.Append(dst), r.Crowded)
	}
	dst = append(dst, byte(r.Cover.size))
	for _, v := range r.Cover.Voices() {
		dst = v.Append(dst)
	}
	return append(binary.AppendUvarint(dst, uint64((r.Age+time.Millisecond-1).Milliseconds())), r.Values...)
}

// oldestAge, in ms, is over a century, and leaves room in a Duration for the coordinator's wait.
const oldestAge = 1 << 42

// Decode decodes what follows ReplyMessage. Values points into it.
func (r *Reply) Decode(data []byte) error {
	in := codec.NewReader(data)
	*r = Reply{Number: in.Uvarint(), Refusal: Refusal(in.Byte()), Synced: in.Bool()}
	if r.Synced {
		r.Voice, r.Crowded = ReadVoice(&in), in.Bool()
	}
	if r.Cover.size = int(in.Byte()); r.Cover.size > len(r.Cover.voices) {
		return codec.ErrMalformed
	}
	for i := range r.Cover.Voices() {
		r.Cover.voices[i] = ReadVoice(&in)
	}
	r.Age, r.Values = time.Duration(min(in.Uvarint(), oldestAge))*time.Millisecond, in.Rest()
	return in.Err()
}
