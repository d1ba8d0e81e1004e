package wire

import (
	"encoding/binary"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// CallFlags say what a Call asks.
type CallFlags uint8

// The flags.
const (
	Records CallFlags = 1 << iota // it is an event, and no read
	Strict
	Plain   // its body is a plain form, which the node must hash
	Reports // it is no call: its body is Totals, and it gets no answer
	// chooses is set only in the encoding.
	chooses
	// Stamped says that its event has a stamp, and that Clock is that stamp's. Release 0.6 ignores the flag.
	Stamped
)

// LongestTimeout bounds a Call's.
const LongestTimeout = time.Minute

// A Call asks a node to coordinate one event or read.
type Call struct {
	Number      uint64
	Flags       CallFlags
	Definitions uint32
	Marks       event.Call // which are the same in every send of the call
	Clock       int64      // the caller's
	Timeout     time.Duration
	Groups      event.GroupMask
	Body        []byte
	Choices     []feature.Choice
}

// Append appends a call to a request.
func (c *Call) Append(dst []byte) []byte {
	flags := byte(c.Flags) | flagIf(len(c.Choices) > 0, byte(chooses))
	dst = binary.AppendUvarint(append(binary.AppendUvarint(dst, c.Number), flags), uint64(c.Definitions))
	dst = binary.AppendVarint(binary.LittleEndian.AppendUint64(dst, uint64(c.Marks.Sender)<<33|uint64(c.Marks.Variant)), c.Clock)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(c.Timeout.Microseconds())), uint64(c.Groups))
	if dst = codec.AppendBytes(dst, c.Body); len(c.Choices) > 0 {
		dst = appendChoices(dst, c.Choices)
	}
	return dst
}

// Read reads a request's next call, without checking or copying its body.
func (c *Call) Read(in *codec.Reader) {
	*c = Call{
		Number: in.Uvarint(), Flags: CallFlags(in.Byte()), Definitions: uint32(in.Uvarint()), Marks: event.NewCall(in.Uint64()), Clock: in.Varint(),
		Timeout: time.Duration(min(in.Uvarint(), uint64(LongestTimeout.Microseconds()))) * time.Microsecond,
		Groups:  event.GroupMask(in.Uvarint()), Body: in.Bytes(),
	}
	if c.Flags&chooses != 0 {
		c.Flags, c.Choices = c.Flags&^chooses, readChoices(in)
	}
}

// Totals count what a client has told its caller since its last report.
type Totals struct {
	Calls    uint64
	Flagged  uint64 // replies with a value that a fault or a delay has flagged
	Unstored uint64 // events that weren't acknowledged
	Rejected uint64 // events that were mistakes, which aren't among the calls
	// A client of release 0.6 sends neither of these, and a node of 0.6 ignores them.
	Invalid   uint64 // bad values
	Uncounted uint64 // events that lacked a field, and so count nowhere
}

// Append appends the totals.
func (t Totals) Append(dst []byte) []byte {
	return codec.AppendUvarints(dst, t.Calls, t.Flagged, t.Unstored, t.Rejected, t.Invalid, t.Uncounted)
}

// ReadTotals is the inverse of Append. Those that are cut off are zero.
func ReadTotals(body []byte) Totals {
	in := codec.NewReader(body)
	return Totals{in.Uvarint(), in.Uvarint(), in.Uvarint(), in.Uvarint(), in.Uvarint(), in.Uvarint()}
}

// An Answer is all that a node says of a Call.
type Answer struct {
	Number uint64
	// Refusal says that the node didn't begin the call. Nothing follows it.
	Refusal Refusal
	// Whole says that a majority of each of the call's shards has answered, so that no other node could do better.
	Whole     bool
	Outcome   answer.Outcome
	Duplicate bool
	Outranked bool
	AsOf      int64
}

// These share a byte of an Answer.
const (
	answerDuplicate = 1 << iota
	answerOutranked
)

// Append appends the message, up to where its answer.Values follow.
func (a *Answer) Append(dst []byte) []byte {
	dst = append(binary.AppendUvarint(append(dst, AnswerMessage), a.Number), byte(a.Refusal))
	if a.Refusal != NotRefused {
		return dst
	}
	dst = a.Outcome.Append(codec.AppendBool(dst, a.Whole))
	return binary.AppendVarint(append(dst, flagIf(a.Duplicate, answerDuplicate)|flagIf(a.Outranked, answerOutranked)), a.AsOf)
}

// Read reads what follows AnswerMessage, up to the values.
func (a *Answer) Read(in *codec.Reader) {
	*a = Answer{Number: in.Uvarint(), Refusal: Refusal(in.Byte())}
	if a.Refusal == NotRefused {
		a.Whole, a.Outcome = in.Bool(), answer.ReadOutcome(in)
		flags := in.Byte()
		a.Duplicate, a.Outranked, a.AsOf = flags&answerDuplicate != 0, flags&answerOutranked != 0, in.Varint()
	}
}
