package driver

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	velocityv1 "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/tools/load/traffic"
)

// This file spells the messages of velocity.proto by their field numbers. The generated code allocates dozens of times
// for a call, and collecting that would show in the latency.

var errMalformed = errors.New("malformed gRPC reply")

func appendNumber(dst []byte, field protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(dst, field, protowire.VarintType), value)
}

// enclose makes a field of what dst has from start on.
func enclose(dst []byte, start int, field protowire.Number) []byte {
	var room [16]byte
	head := protowire.AppendVarint(protowire.AppendTag(room[:0], field, protowire.BytesType), uint64(len(dst)-start))
	return slices.Insert(dst, start, head...)
}

func appendStreamRequest(dst []byte, tag uint64, q *traffic.Request, o *Options) []byte {
	kind := protowire.Number(2)
	if q.Class == traffic.Read {
		kind = 3
	}
	dst = appendNumber(dst, 1, tag)
	return enclose(appendRequest(dst, q, o), len(dst), kind)
}

// appendRequest appends a CountsRequest for a read, and else a RecordRequest.
func appendRequest(dst []byte, q *traffic.Request, o *Options) []byte {
	var fields, strict, timeout protowire.Number = 1, 3, 4
	if q.Class != traffic.Read {
		fields, strict, timeout = 4, 5, 6
		dst = enclose(q.AppendID(dst), len(dst), 1)
		dst = enclose(append(dst, q.Type.String()...), len(dst), 2)
		dst = appendNumber(dst, 3, uint64(q.Time))
	}
	for f, name := range q.Fields() {
		entry := len(dst)
		dst = enclose(append(dst, name...), entry, 1)
		dst = enclose(q.AppendValue(dst, f), len(dst), 2)
		dst = enclose(dst, entry, fields)
	}
	if o.Strict {
		dst = appendNumber(dst, strict, 1)
	}
	return appendNumber(dst, timeout, uint64(o.Timeout.Milliseconds()))
}

// A messageReader steps through the fields of a message.
type messageReader struct {
	rest   []byte
	field  protowire.Number
	number uint64 // the field's value, if it is a number
	bytes  []byte // or if it is text or a message
	err    error
}

func (r *messageReader) next() bool {
	if len(r.rest) == 0 || r.err != nil {
		return false
	}
	field, kind, size := protowire.ConsumeTag(r.rest)
	if size > 0 {
		r.field, r.rest = field, r.rest[size:]
		switch kind {
		case protowire.VarintType:
			r.number, size = protowire.ConsumeVarint(r.rest)
		case protowire.BytesType:
			r.bytes, size = protowire.ConsumeBytes(r.rest)
		default:
			size = protowire.ConsumeFieldValue(field, kind, r.rest)
		}
	}
	if size < 0 {
		r.err = errMalformed
		return false
	}
	r.rest = r.rest[size:]
	return true
}

func splitStreamResponse(message []byte) (tag uint64, response []byte, err error) {
	r := messageReader{rest: message}
	for r.next() {
		switch r.field {
		case 1:
			tag = r.number
		case 2, 3:
			response = r.bytes
		case 4:
			var mistake velocityv1.Error
			r.err = mistake.UnmarshalVT(r.bytes)
			err = RejectedError{mistake.Message}
		}
	}
	return tag, response, errors.Join(err, r.err)
}

// decodeResponse reads a CountsResponse for a read, and else a RecordResponse.
func (n names) decodeResponse(reply *traffic.Reply, class traffic.Class, response []byte) error {
	var outcome, duplicate, asOf, feature protowire.Number = 2, 3, 5, 6
	if class == traffic.Read {
		outcome, duplicate, asOf, feature = 0, 0, 1, 2
	}
	n.reset(reply)
	r := messageReader{rest: response}
	for r.next() {
		switch r.field {
		case feature:
			r.err = n.decodeFeature(reply, r.bytes)
		case outcome:
			reply.Outcome = grpcOutcomes[velocityv1.Outcome(r.number)]
		case duplicate:
			reply.Duplicate = r.number != 0
		case asOf:
			reply.AsOf = int64(r.number)
		}
	}
	return r.err
}

func (n names) decodeFeature(reply *traffic.Reply, message []byte) error {
	var name []byte
	var value answer.Value
	r := messageReader{rest: message}
	for r.next() {
		switch r.field {
		case 1:
			name = r.bytes
		case 2:
			value.Status = grpcStatuses[velocityv1.Status(r.number)]
		case 3:
			value.Value = int64(r.number)
		case 5:
			value.Reason = answer.Reason(r.bytes)
		}
	}
	if i, known := n[string(name)]; known {
		reply.Values[i] = value
	}
	return r.err
}
