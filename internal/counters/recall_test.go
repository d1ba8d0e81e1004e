package counters_test

import (
	"encoding/binary"
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/must"
)

func TestARecallIsNoLaterThanTheFifthCopyOnceTheFirstFewHaveExpired(t *testing.T) {
	s := newStory(t, withoutOracle)
	for n := range int64(4) {
		s.record(auth{id: -1, device: 1, time: start - n})
	}
	s.play(10, 1)
	fifth := s.now
	s.record(auth{id: -1, device: 1, time: fifth})
	s.play(int(s.defs().Retention()/feature.Day)-5, 1)
	if first := s.recall(); first > fifth {
		t.Errorf("the id was first seen %d ms after a copy that the log has", first-fifth)
	}
}

func TestARecallIsNoLaterThanACopyFromTheMiddleOfARun(t *testing.T) {
	s := newStory(t, withoutOracle)
	for n := range int64(5) {
		s.record(auth{id: -1, device: 1, time: start + n})
	}
	for range 2 {
		s.now += 10 * feature.Day
		s.record(auth{id: -1, device: 1, time: s.now})
	}
	s.play(int(s.defs().Retention()/feature.Day)-15, 1)
	if first, middle := s.recall(), start+10*feature.Day; first > middle {
		t.Errorf("the id was first seen %d ms after a copy that the log has", first-middle)
	}
}

// The tier with the first copy is deleted whole, and all the copies that are still listed are later than one that isn't.
func TestARecallIsNoLaterThanAnUnlistedCopyOnceTheEarliestHasLeftWithItsTier(t *testing.T) {
	s := newStory(t, withoutOracle)
	s.record(auth{id: -1, device: 1, time: start, flags: event.Home})
	s.play(20, 1)
	unlisted := s.now - feature.Day
	for _, time := range []int64{s.now, s.now + 1, s.now + 2, s.now + 3, unlisted, s.now + 4} {
		s.record(auth{id: -1, device: 1, time: time, flags: event.Home})
	}
	s.play(int(s.defs().Retention()/feature.Day)-5, 1)
	if first := s.recall(); first > unlisted {
		t.Errorf("the id was first seen %d ms after a copy that the log has", first-unlisted)
	}
}

func TestARecallOfManyCopiesIsExactWhileNoneHasExpired(t *testing.T) {
	s := newStory(t, withoutOracle)
	s.play(int(s.defs().Retention()/feature.Day)+5, 1)
	want := s.now
	for n := range int64(7) {
		s.record(auth{id: -1, device: 1, time: want + n})
	}
	s.play(10, 1)
	if first := s.recall(); first != want {
		t.Errorf("the id was first seen at %d, not %d", first, want)
	}
}

func TestARecallIsNoLaterThanAnUnlistedCopyOnceALeanLogHasLostTheFirst(t *testing.T) {
	s := newStory(t, withoutOracle, func(r *replica) { r.defs().Lean = true })
	s.record(auth{id: -1, device: 1, time: start, flags: event.Home})
	s.play(20, 1)
	unlisted := s.now - feature.Day
	for _, time := range []int64{s.now, s.now + 1, s.now + 2, s.now + 3, unlisted, s.now + 4} {
		s.record(auth{id: -1, device: 1, time: time, flags: event.Home})
	}
	s.play(5, 1)
	s.log.edit(s.Recomputed(), func(_ uint64, row *event.Row) bool { return row.Event.Time != start })
	if first := s.recall(); first > unlisted {
		t.Errorf("the id was first seen %d ms after a copy that the log has", first-unlisted)
	}
}

// A guest's rows go long before its event does. An erasure from before the event mustn't take the identifier from its later copies.
func TestARecallIsNoEarlierThanTheFirstCopyThatALeanLogHasPruned(t *testing.T) {
	s := newStory(t, withoutOracle, func(r *replica) { r.defs().Lean = true })
	s.play(2, 1)
	paid := s.now
	for later := range int64(6) {
		s.record(auth{id: -1, device: 1, time: paid + later, flags: event.Home})
	}
	s.play(5, 1)
	s.log.edit(s.Recomputed(), func(_ uint64, row *event.Row) bool { return row.Event.Time < paid || row.Event.Time > paid+5 })
	if first := s.recall(); first != paid {
		t.Errorf("the id was first seen %d ms before its first copy", paid-first)
	}
}

// The log keeps all its rows here, so the recall shows what the id files list.
func TestALeanLogsIDFilesListATypeOnlyWhileItIsKept(t *testing.T) {
	for _, c := range []struct {
		lean   bool
		days   int
		listed bool
	}{{true, 10, true}, {true, 30, false}, {false, 30, true}} {
		s := newStory(t, withoutOracle, func(r *replica) {
			countOf := func(eventType string, days int64) *feature.Feature {
				return &feature.Feature{Name: eventType, Events: []string{eventType}, By: []string{"device"}, Window: days * feature.Day, Bucket: feature.Hour}
			}
			defs := must.Get(feature.New(r.defs().Fields, []*feature.Feature{countOf("auth", 5), countOf("login", 30)}, r.idMemory))
			defs.Lean, r.versions = c.lean, []*feature.Set{defs}
		})
		s.record(auth{id: -1, device: 1, time: start, flags: event.Home})
		s.play(c.days, 1)
		if listed := s.recall() == start; listed != c.listed {
			t.Errorf("with %+v, it is the other way", c)
		}
	}
}

// recall returns when the id -1 was first seen.
func (s *story) recall() int64 {
	s.expireLog()
	cmd := s.Recall(s.frameOf([]auth{{id: -1, device: 1, time: s.now}}).Rows, func() {})
	s.await("the recall", cmd.Complete)
	first, _ := binary.Varint(cmd.Values)
	return first
}
