package grpcapi

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/internal/testing/apitest"
	"example.com/velocity/internal/testing/must"
)

var (
	fullRecord = &pb.RecordRequest{
		Id: "a", Type: "auth", TimeMs: new(int64(-1)), Fields: map[string]string{"card": "c", "": "", "ip": ""}, Strict: true, TimeoutMs: 4,
		Features: []string{"f", ""},
		Windows:  []*pb.Window{{Name: "w", Feature: "f", From: &pb.Window_FromMs{FromMs: -1}, To: &pb.Window_ToAgoMs{}}, {}},
	}
	fullCounts = &pb.CountsRequest{
		Fields: map[string]string{"card": "d"}, Features: []string{"g"}, Strict: true, TimeoutMs: 1 << 31,
		Windows: []*pb.Window{{From: &pb.Window_FromAgoMs{FromAgoMs: 5}, To: &pb.Window_ToMs{ToMs: 6}}},
	}
)

func TestTheExamplesHaveEveryFieldOfTheProtoFile(t *testing.T) {
	for _, example := range []proto.Message{fullRecord, fullCounts} {
		message := example.ProtoReflect()
		for fields, i := message.Descriptor().Fields(), 0; i < fields.Len(); i++ {
			if !message.Has(fields.Get(i)) {
				t.Errorf("%s must be added to the example, and to the decoder", fields.Get(i).FullName())
			}
		}
	}
}

func (r *request) generated() *pb.StreamRequest {
	message, fields := &pb.StreamRequest{Tag: r.tag}, map[string]string{}
	for _, f := range r.fields {
		fields[f.Name()] = f.Written()
	}
	windows := apitest.WindowMessages(r.windows)
	switch r.kind {
	case recordRequest:
		record := &pb.RecordRequest{Id: r.id, Type: r.typ, Fields: fields, Strict: r.strict, TimeoutMs: r.timeoutMS, Features: r.features, Windows: windows}
		if r.hasTime {
			record.TimeMs = &r.timeMS
		}
		message.Request = &pb.StreamRequest_Record{Record: record}
	case countsRequest:
		message.Request = &pb.StreamRequest_Counts{Counts: &pb.CountsRequest{
			Fields: fields, Features: r.features, Strict: r.strict, TimeoutMs: r.timeoutMS, Windows: windows,
		}}
	}
	return message
}

func FuzzRequestsAreReadAsTheLibraryReadsThem(f *testing.F) {
	record := must.Get(proto.Marshal(&pb.StreamRequest{Tag: 7, Request: &pb.StreamRequest_Record{Record: fullRecord}}))
	counts := must.Get(proto.Marshal(&pb.StreamRequest{Request: &pb.StreamRequest_Counts{Counts: fullCounts}}))
	const unknownField = "\x7d\x01\x02\x03\x04"
	for _, first := range []string{"", string(record), string(counts), unknownField} {
		f.Add(append([]byte(first), record...))
		f.Add(append([]byte(first), counts...))
	}
	f.Add(record[:len(record)-1])
	f.Fuzz(func(t *testing.T, message []byte) {
		r, want := decodeRequest(noRequest, message), new(pb.StreamRequest)
		defer r.release()
		err := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(message, want)
		if err == nil && (r.malformed || !proto.Equal(r.generated(), want)) {
			t.Errorf("got %v, malformed: %v; want %v", r.generated(), r.malformed, want)
		}
		if len(message) == len(record)-1 && string(message) == string(record[:len(message)]) && !r.malformed {
			t.Error("a message that was cut short passed")
		}
	})
}
