package shard

import (
	"bytes"
	"reflect"
	"testing"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/event"
)

var sampleMessages = []Message{
	&beat{
		id: 1, stamp: 2, echo: 3, wall: -4, term: 5, applied: 6, appliedTerm: 7, saved: 8, end: logEnd{9, 10}, seat: 4, reach: 3,
		known: [cluster.MaxSeats]uint32{11, 12, 13, 14, 15}, proven: proof{16, 17}, held: true, leading: true, prompt: true,
	},
	push{applied: 1, urgent: true, rows: []byte("rows")},
	proposal("entry"),
	Offer{Origin: 1, Token: 2, Definitions: 3, Kind: ImportHome, Rows: []byte("rows")},
	Escorted{1, 2},
	rebase{1, 2, 3, 4, []byte("{}")},
	diverged(1),
	ballot{1, logEnd{2, 3}, true},
	grant{1, 2, true},
}

func TestMessagesDecodeToWhatWasSent(t *testing.T) {
	for _, sent := range sampleMessages {
		if got, err := DecodeMessage(sent.Append(nil)); err != nil || !reflect.DeepEqual(got, sent) {
			t.Errorf("%+v became %+v, %v", sent, got, err)
		}
	}
}

func FuzzMessage(f *testing.F) {
	for _, m := range sampleMessages {
		f.Add(m.Append(nil))
	}
	f.Add([]byte{raftKind, 8, 3})
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := DecodeMessage(data)
		if err != nil {
			return
		}
		encoded := m.Append(nil)
		if again, err := DecodeMessage(encoded); err != nil || !bytes.Equal(again.Append(nil), encoded) {
			t.Fatalf("%+v became %+v, %v", m, again, err)
		}
	})
}

// FuzzEntry gives the same bytes to each decoder of an entry's body that needs no Raft group.
func FuzzEntry(f *testing.F) {
	f.Add(encodeEntry(markerEntry, 0, 4, 1, 2, 1))
	f.Add(encodeEntry(seatEntry, 0, 9))
	f.Add(event.AppendRow(beginRowsEntry(1), event.Home, 1, new(event.Builder).Append(nil, event.NewHasher(nil), event.Head{})))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = eachRow(data, func(*event.Row) error { return nil })
		r := &Replica{state: state{Incarnations: 4, Seats: []Seat{{Holder: 7, Learner: 9, Incarnation: 4}, {Incarnation: 2}, {}}}}
		for _, apply := range []func(*codec.Reader){
			r.applySeat, r.state.Delivery.apply, func(b *codec.Reader) { r.applyMarker(1, b) },
		} {
			body := codec.NewReader(data)
			body.Byte()
			apply(&body)
		}
		if r.state.Seats[0].DrainedAt != 0 || len(r.state.Delivery.Lagging) > len(data) {
			t.Fatalf("one entry made %+v", r.state)
		}
		if _, err := decodeState(r.state.encode(), 0); err != nil {
			t.Fatal(err)
		}
		_, _ = decodeState(data, 0)
	})
}
