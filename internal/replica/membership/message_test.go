package membership

import (
	"reflect"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/storage/trust"
)

func TestMessagesDecodeToWhatWasSent(t *testing.T) {
	for _, sent := range []Message{
		&beat{
			id: 1, stamp: 2, echo: 3, wall: -4, term: 5, applied: 6, appliedTerm: 7, saved: 8, end: logEnd{9, 10}, seat: 4, reach: 3,
			known: [cluster.MaxSeats]uint64{11, 12, 13, 14, 15}, proven: proof{16, 17}, recounted: 18, held: true, leading: true, prompt: true,
			reminders: []trust.Reminder{{Shard: cluster.Control, Holder: 19, Term: 20, Index: 21, Known: [cluster.MaxSeats]uint64{4: 22}}, {Holder: 23, Promise: trust.Promise{ID: 25, Term: 26}}},
		},
		&beat{latestResume: 1, history: trust.History{From: 2, Applied: 3, Resumes: []trust.Resume{{Index: 4, ID: 5, Accepted: true}, {Index: 6, ID: 1}}}},
		diverged{1, true, true},
		ballot{1, logEnd{2, 3}, true, nil},
		ballot{1, logEnd{2, 3}, true, []uint64{4, 5}},
		grant{1, 2, true, true},
	} {
		r := codec.NewReader(sent.Append(nil))
		if got := Decode(r.Byte(), &r); r.Err() != nil || !reflect.DeepEqual(got, sent) {
			t.Errorf("%+v became %+v, %v", sent, got, r.Err())
		}
	}
}
