package membership

import (
	"testing"

	"example.com/velocity/internal/model/codec"
)

func TestWhichMarkersDrainAHolder(t *testing.T) {
	type marker struct{ incarnation, writer, writerIncarnation, vouched uint64 }
	for name, c := range map[string]struct {
		founder bool
		markers []marker
		drained bool
	}{
		"a serving majority":          {false, []marker{{9, 1, 2, 1}, {9, 2, 3, 1}, {9, 4, 5, 1}}, true},
		"one seat three times":        {false, []marker{{9, 1, 2, 1}, {9, 1, 2, 1}, {9, 1, 2, 1}}, false},
		"one for an earlier holder":   {false, []marker{{9, 1, 2, 1}, {9, 2, 3, 1}, {8, 4, 5, 1}}, false},
		"one from a replaced holder":  {false, []marker{{9, 1, 2, 1}, {9, 2, 3, 1}, {9, 4, 1, 1}}, false},
		"all, but two aren't serving": {false, []marker{{9, 1, 2, 1}, {9, 2, 3, 1}, {9, 3, 4, 0}, {9, 4, 5, 0}}, false},
		"all, for a founder":          {true, []marker{{9, 1, 2, 0}, {9, 2, 3, 0}, {9, 3, 4, 0}, {9, 4, 5, 0}}, true},
		"a majority of founders":      {true, []marker{{9, 1, 2, 0}, {9, 2, 3, 0}, {9, 3, 4, 0}}, false},
	} {
		s := &State{Seats: []Seat{{Holder: 1, Incarnation: 9, Founder: c.founder}}}
		for incarnation := uint64(2); incarnation <= 5; incarnation++ {
			s.Seats = append(s.Seats, Seat{Holder: incarnation, Incarnation: incarnation})
		}
		for _, m := range c.markers {
			body := codec.NewReader(codec.AppendUvarints(nil, 0, m.incarnation, m.writer, m.writerIncarnation, m.vouched))
			s.applyMarker(100, &body)
		}
		if drained := s.Seats[0].DrainedAt != 0; drained != c.drained {
			t.Errorf("%s: drained is %v", name, drained)
		}
	}
}

func FuzzOneEntryDrainsNoSeat(f *testing.F) {
	f.Add(codec.AppendUvarints(nil, 0, 4, 1, 2, 1))
	f.Add(codec.AppendUvarints(nil, 0, 9))
	f.Fuzz(func(t *testing.T, data []byte) {
		s := State{Incarnations: 4, Seats: []Seat{{Holder: 7, Learner: 9, Incarnation: 4}, {Incarnation: 2}, {}}}
		asSeat, asMarker := codec.NewReader(data), codec.NewReader(data)
		s.applySeat(&asSeat)
		if s.applyMarker(1, &asMarker); s.Seats[0].DrainedAt != 0 {
			t.Fatalf("one entry made %+v", s)
		}
	})
}
