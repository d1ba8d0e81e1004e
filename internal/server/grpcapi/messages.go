package grpcapi

import (
	"errors"
	"slices"
	"sync"
	"time"
	"unsafe"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/client"
)

// A responder holds one response at a time. A reused one doesn't allocate.
type responder struct {
	record   pb.RecordResponse
	features []*pb.Feature
	storage  []featureStorage

	counts         pb.CountsResponse
	streamed       pb.StreamResponse
	streamedRecord pb.StreamResponse_Record
	streamedCounts pb.StreamResponse_Counts
	encoded        []byte
}

var responders = sync.Pool{New: func() any { return new(responder) }}

type response interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// encode returns a message with its prefix.
func (r *responder) encode(message response) []byte {
	size := message.SizeVT()
	r.encoded = slices.Grow(appendPrefix(r.encoded[:0], size), size)[:prefixBytes+size]
	_, _ = message.MarshalToSizedBufferVT(r.encoded[prefixBytes:]) // generated code, which can't fail for these messages
	return r.encoded
}

// unaryResponse encodes the reply to an exchange that had no mistake.
func (r *responder) unaryResponse(x *exchange) []byte {
	if x.kind == recordRequest {
		return r.encode(r.recordResponse(x.id, &x.call.Reply))
	}
	return r.encode(r.countsResponse(&x.call.Reply))
}

func (r *responder) streamResponse(x *exchange) []byte {
	r.streamed.Tag = x.tag
	switch {
	case x.mistake != nil:
		r.streamed.Response = &pb.StreamResponse_Error{Error: errorMessage(x.mistake)}
	case x.kind == recordRequest:
		r.streamedRecord.Record, r.streamed.Response = r.recordResponse(x.id, &x.call.Reply), &r.streamedRecord
	default:
		r.streamedCounts.Counts, r.streamed.Response = r.countsResponse(&x.call.Reply), &r.streamedCounts
	}
	return r.encode(&r.streamed)
}

type featureStorage struct {
	message pb.Feature
	value   int64
}

func (s *featureStorage) set(f *client.Feature) *pb.Feature {
	s.message = pb.Feature{
		Name: f.Name, Status: statusOf(f.Status), AgeMs: f.Age.Milliseconds(), Reason: string(f.Reason), Progress: uint32(f.Progress),
	}
	if f.Status != client.Unavailable && !f.Empty {
		s.value, s.message.Value = f.Value, &s.value
	}
	if !f.Since.IsZero() {
		s.message.SinceMs = new(f.Since.UnixMilli())
	}
	return &s.message
}

func (r *responder) recordResponse(id []byte, reply *client.Reply) *pb.RecordResponse {
	r.record = pb.RecordResponse{
		Id: unsafe.String(unsafe.SliceData(id), len(id)), Outcome: outcomeOf(reply.Outcome), Duplicate: reply.Duplicate,
		AsOfMs: reply.AsOf.UnixMilli(), Features: r.featureMessages(reply.Features), Warnings: warningMessages(reply.Warnings),
		Windows: windowMessages(reply.Windows),
	}
	if !reply.Time.IsZero() {
		r.record.TimeMs = reply.Time.UnixMilli()
	}
	return &r.record
}

func (r *responder) countsResponse(reply *client.Reply) *pb.CountsResponse {
	r.counts = pb.CountsResponse{
		AsOfMs: reply.AsOf.UnixMilli(), Features: r.featureMessages(reply.Features), Warnings: warningMessages(reply.Warnings),
		Windows: windowMessages(reply.Windows),
	}
	return &r.counts
}

func (r *responder) featureMessages(features []client.Feature) []*pb.Feature {
	if len(r.storage) < len(features) {
		r.features, r.storage = make([]*pb.Feature, len(features)), make([]featureStorage, len(features))
	}
	for i := range features {
		r.features[i] = r.storage[i].set(&features[i])
	}
	return r.features[:len(features)]
}

func windowMessages(windows []client.WindowValue) (messages []*pb.WindowValue) {
	millis := func(t time.Time) *int64 {
		if t.IsZero() {
			return nil
		}
		return new(t.UnixMilli())
	}
	for i := range windows {
		w := &windows[i]
		messages = append(messages, &pb.WindowValue{Value: new(featureStorage).set(&w.Feature), FromMs: millis(w.From), ToMs: millis(w.To)})
	}
	return messages
}

func warningMessages(warnings []client.Warning) (messages []*pb.Warning) {
	for _, w := range warnings {
		messages = append(messages, &pb.Warning{Field: w.Field, Message: w.Message})
	}
	return messages
}

func errorMessage(err error) *pb.Error {
	message := &pb.Error{Message: err.Error()}
	if mistake, ok := errors.AsType[*client.Error](err); ok {
		message.Code, message.Field = string(mistake.Code), mistake.Field
	}
	return message
}

func outcomeOf(o client.Outcome) pb.Outcome {
	switch o {
	case client.Stored:
		return pb.Outcome_OUTCOME_STORED
	case client.Refused:
		return pb.Outcome_OUTCOME_REFUSED
	default:
		return pb.Outcome_OUTCOME_UNKNOWN
	}
}

func statusOf(s client.Status) pb.Status {
	switch s {
	case client.OK:
		return pb.Status_STATUS_OK
	case client.Stale:
		return pb.Status_STATUS_STALE
	default:
		return pb.Status_STATUS_UNAVAILABLE
	}
}
