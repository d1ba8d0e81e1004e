package shard

import (
	"testing"

	"example.com/velocity/internal/codec"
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
		r := &Replica{state: state{Seats: []Seat{{Holder: 1, Incarnation: 9, Founder: c.founder}}}}
		for incarnation := uint32(2); incarnation <= 5; incarnation++ {
			r.state.Seats = append(r.state.Seats, Seat{Holder: uint64(incarnation), Incarnation: incarnation})
		}
		for _, m := range c.markers {
			body := codec.NewReader(codec.AppendUvarints(nil, 0, m.incarnation, m.writer, m.writerIncarnation, m.vouched))
			r.applyMarker(100, &body)
		}
		if drained := r.state.Seats[0].DrainedAt != 0; drained != c.drained {
			t.Errorf("%s: drained is %v", name, drained)
		}
	}
}
