package rollout

import (
	"bytes"
	"encoding/json"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/testing/must"
)

// mapWith returns a map whose tombstones depend on a history's number.
func mapWith(tombstones int, history uint32) *Document {
	m := cluster.Map{Version: uint64(tombstones), Removed: []string{string(tombstonesField)}}
	for i := range tombstones {
		m.Tombstones = m.Tombstones.With(event.Tombstone{Mark: event.Hash{Hi: uint64(i), Lo: history}, At: 1})
	}
	return &Document{m.Encode(), m.Version}
}

func (d *Document) after(data []byte) []byte {
	body := codec.NewReader(data[1:])
	body.Uvarint()
	return d.whole(body.Rest())
}

func TestAnEntryLeavesOutTheTombstonesThatTheLogHas(t *testing.T) {
	const most = 12
	next, empty := mapWith(most, 0), mapWith(0, 0)
	for proposedAt := range most + 3 { // the last have been overtaken
		data := mapWith(proposedAt, 0).Entry(next.Version, next.JSON)
		if added := 27 * max(most-proposedAt, 0); len(data) > len(empty.JSON)+added+40 {
			t.Errorf("after %d tombstones, the entry has %d bytes", proposedAt, len(data))
		}
		for appliedAt := proposedAt; appliedAt <= most; appliedAt++ {
			if got := mapWith(appliedAt, 0).after(data); !bytes.Equal(got, next.JSON) {
				t.Errorf("from %d tombstones, and applied at %d: %s", proposedAt, appliedAt, got)
			}
		}
	}
}

func TestAnAbridgedMapIsNotCompletedFromOtherTombstones(t *testing.T) {
	next := mapWith(6, 0)
	data := mapWith(5, 0).Entry(next.Version, next.JSON)
	for _, other := range []*Document{mapWith(5, 1), mapWith(4, 0), {}} {
		if got := other.after(data); got != nil {
			t.Errorf("%s made %s of it", other.JSON, got)
		}
		if got := other.after(other.Entry(next.Version, next.JSON)); !bytes.Equal(got, next.JSON) {
			t.Errorf("%s made %s of its own entry", other.JSON, got)
		}
	}
}

func TestAMapThatHasLostToAnotherIsAbridgedToo(t *testing.T) {
	const before = 1000
	var m cluster.Map
	must.Succeed(t, json.Unmarshal(mapWith(before, 0).JSON, &m))
	m.Tombstones = m.Tombstones.With(event.Tombstone{Mark: event.Hash{Lo: 1}, At: 1})
	winner, loser := mapWith(before+1, 0), m.Encode()
	if data := winner.Entry(winner.Version, loser); len(data) > len(loser)/10 || !bytes.Equal(winner.after(data), loser) {
		t.Errorf("the entry has %d bytes of %d", len(data), len(loser))
	}
}
