package wire

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/event"
)

func sampleRequest() []byte {
	encoded := new(event.Builder).Append(nil, event.NewHasher([]byte("secret")), event.Head{ID: "a"})
	var b RequestBuilder
	b.Confirm(7)
	b.Add(8, 1000, []Part{
		{Shard: 300, Flags: Scored | Store | Home, Families: 0b11, Since: 9}, {Shard: 1, Families: 1 << 40},
	}, encoded)
	b.Add(9, 998, []Part{{Flags: Settle, Families: 1}}, encoded)
	return b.Finish(2, 3)
}

func TestARequestDecodesToWhatWasBuilt(t *testing.T) {
	var q Request
	if err := q.Decode(sampleRequest()); err != nil {
		t.Fatal(err)
	}
	if q.MapVersion != 2 || q.Definitions != 3 || !slices.Equal(q.Confirmed, []uint32{7}) || len(q.Calls) != 2 ||
		q.Calls[1].AsOf != 998 || q.Calls[0].Parts[0] != (Part{300, Scored | Store | Home, 0b11, 9}) {
		t.Errorf("%+v", q)
	}
}

func FuzzRequest(f *testing.F) {
	f.Add(sampleRequest())
	f.Fuzz(func(t *testing.T, frame []byte) {
		var q, again Request
		err := q.Decode(frame)
		if items := len(q.Confirmed) + len(q.Calls) + len(q.parts); items > len(frame)+256 {
			t.Fatalf("%d bytes made %d items", len(frame), items)
		}
		if err != nil {
			return
		}
		var b RequestBuilder
		for _, call := range q.Calls {
			b.Add(call.Number, call.AsOf, call.Parts, call.Event.Bytes())
		}
		if err := again.Decode(b.Finish(q.MapVersion, q.Definitions)); err != nil || !reflect.DeepEqual(q.Calls, again.Calls) {
			t.Fatalf("%+v became %+v, %v", q.Calls, again.Calls, err)
		}
	})
}

func sampleSection(s *Standing) []byte {
	frame, section := BeginSection(nil, s)
	frame, answer := BeginAnswer(frame, 8, Stored|Snapshots, NotRefused)
	frame = append(frame, "snapshots"...)
	answer.End(frame)
	section.End(frame)
	return frame
}

func TestAnAgeIsRoundedUp(t *testing.T) {
	var got Reply
	sent := Standing{Shard: 5, Seat: 1, Seats: 3, Incarnation: 4, Known: [5]uint32{1, 4, 3}, Applied: 99, Age: time.Microsecond}
	err := got.Decode(sampleSection(&sent))
	sent.Age = time.Millisecond
	if err != nil || got.Sections[0].Standing != sent {
		t.Errorf("%+v, %v", got, err)
	}
}

func TestAReplacedHolderAgreesWithNobodyWhoKnows(t *testing.T) {
	old := &Standing{Seat: 0, Incarnation: 1, Known: [5]uint32{1, 2, 3}}
	unaware := &Standing{Seat: 1, Incarnation: 2, Known: [5]uint32{1, 2, 3}}
	aware := &Standing{Seat: 2, Incarnation: 3, Known: [5]uint32{4, 2, 3}}
	if !old.Agrees(unaware) || !aware.Agrees(unaware) || old.Agrees(aware) || aware.Agrees(old) || old.Agrees(old) {
		t.Error("the wrong pairs agree")
	}
}

func FuzzReply(f *testing.F) {
	f.Add(sampleSection(&Standing{Seat: 1, Seats: 3}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		var reply Reply
		if reply.Decode(frame) != nil {
			return
		}
		size := 0
		for _, s := range reply.Sections {
			for _, a := range s.Answers {
				size += 1 + len(a.Snapshots)
			}
			if size > len(frame) || s.Agrees(&s.Standing) {
				t.Fatalf("%+v", s)
			}
		}
	})
}
