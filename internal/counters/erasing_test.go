package counters_test

import (
	"testing"
	"time"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/must"
)

func TestASweepCorrectsTheOtherCopiesMembersWhenItsIDsDoNotFit(t *testing.T) {
	const events = 300
	s := newStory(t, withoutOracle, func(r *replica) { r.now, r.memory = r.now+100, 128<<10 })
	for _, bot := range []bool{false, true} { // the copies that don't count come first in the log
		var copies []auth
		for id := range events {
			if copies = append(copies, auth{id: id, device: 1, card: 2 + id, time: start + 20}); bot {
				copies[id].card, copies[id].time = 1, start+10
			}
		}
		s.record(copies...)
	}
	s.recompute()
	s.want(s.readDevice(1), longSlot, distinctBit, 1)
	s.erase(erasure{"card", 1, s.now})
	s.sync()
	s.sweep()
	s.await("the sweep", func() bool { return !s.rebuilding })
	for id := range events {
		s.want(s.record(auth{id: events + id, device: 1, card: 2 + id, time: s.now}), longSlot, distinctBit, events)
	}
}

func TestASweepCorrectsMoreKeysThanItCanList(t *testing.T) {
	const devices = 200
	s := newStory(t, func(r *replica) { r.memory = 128 << 10 })
	onEachDevice := func(firstID, card int) (copies []auth) {
		for device := range devices {
			copies = append(copies, auth{id: firstID + device, device: 1 + device, card: card, time: s.now})
		}
		return copies
	}
	s.record(onEachDevice(0, 1)...)
	s.recompute()
	s.erase(erasure{"card", 1, s.now})
	s.sync()
	s.count(s.frameOf(onEachDevice(devices, 2)[:devices/2]), inline.NoValues, s.now) // no run has these
	s.sweep()
	s.await("the sweep", func() bool { return !s.rebuilding })
	s.want(s.readDevice(1), longSlot, distinctBit, 1)
	s.want(s.readDevice(devices), longSlot, distinctBit, 0)
	s.record(onEachDevice(2*devices, 2)...)
}

func TestAnErasureCountsOnlyItsOwnRowsAgain(t *testing.T) {
	s := newStory(t, withoutOracle)
	for id := range 2000 {
		s.record(auth{id: id, device: 1 + id%2, card: 1 + id%500, time: s.now})
	}
	s.recompute()
	before := s.Stats().RecomputedCopies
	s.erase(erasure{"card", 1, s.now})
	s.sweep()
	s.await("the purge", func() bool { return !s.rebuilding && s.Purged() })
	if again := s.Stats().RecomputedCopies - before; again != 0 || len(s.filesWithCard()) > 0 {
		t.Errorf("%d rows were counted again, and the card is in %v", again, s.filesWithCard())
	}
	s.want(s.readDevice(1), longSlot, distinctBit, 249)
	s.restart()
	s.want(s.readDevice(1), longSlot, distinctBit, 249)
	s.want(s.readDevice(1), longSlot, countBit, 1000)
}

func TestAnErasureTakesItsKeysNamesOutOfTheIDFiles(t *testing.T) {
	s := newStory(t)
	a := auth{id: 1, device: 1, card: 1, version: 1}
	for i := range int64(8) {
		a.time = s.now - 100 + i
		s.record(a)
	}
	s.recompute()
	var row event.Row
	must.Get(row.Decode(a.appendRow(nil, s.defs())))
	rules, _ := s.rules()
	var c record.Change
	c.Shape, c.Key = rules.Key(cardSlot, &row.Event)
	isListed := func() bool {
		snapshot, queries := s.Snapshot(), []tiers.Query{{Key: ids.NameOf(&row.Event, &c), Need: ids.AllCopies}}
		defer snapshot.Release()
		must.Succeed(t, snapshot.IDs.List(queries))
		return len(queries[0].Indexes) > 0
	}
	if !isListed() {
		t.Fatal("the id has no name on the card's key")
	}
	s.erase(erasure{"card", 1, s.now})
	s.sweep()
	s.await("the amendment", func() bool { return !s.rebuilding })
	if isListed() {
		t.Error("the name is still there")
	}
	s.restart()
	s.record(a)
	s.want(s.readDevice(1), longSlot, countBit, 1)
}

// The copy that is dated after the erasure is the fifth, so only the tier that the amendment adds lists it for the new key.
func TestACopyFindsOneThatAnAmendmentHasListedAfresh(t *testing.T) {
	s := newStory(t)
	for n := range int64(4) {
		s.record(auth{id: 1, device: 1, time: start - n})
	}
	s.record(auth{id: 1, device: 1, time: start + 30*feature.Second})
	s.recompute()
	s.restart() // so that the rows are no longer in RAM
	s.erase(erasure{"device", 1, start + feature.Second})
	s.sweep()
	s.await("the sweep", func() bool { return !s.rebuilding })
	s.want(s.record(auth{id: 1, device: 1, time: start + 40*feature.Second}), longSlot, countBit, 1)
}

// displaceByErasure has an id's second copy count in a distinct feature, only because the first, which is in a run, loses its card.
// That one has left the shortest window, so nothing but the second copy's trace would flag a value there.
func (s *story) displaceByErasure(others ...auth) {
	s.record(auth{id: 1, device: 1, card: 2, declined: true, time: s.now - 5*feature.Minute})
	s.recompute()
	s.record(append(others, auth{id: 1, device: 1, card: 1, declined: true, time: s.now})...)
	s.erase(erasure{"card", 2, s.now})
	s.sim.Run(time.Second)
}

func TestAResetCorrectsTheMemberOfACopyThatAnErasureLetsCount(t *testing.T) {
	s := newStory(t, func(r *replica) { r.memory = 1 << 10 }) // so that the suspects outgrow their list
	s.displaceByErasure(auth{id: 2, device: 1, card: 2, declined: true, time: s.now})
	s.record(auth{id: 3, device: 1, card: 1, declined: true, time: s.now})
}

func TestACopyThatAnErasureLetsCountIsInItsKeyOnceTheErasedMemberIsEvicted(t *testing.T) {
	s := newStory(t, func(r *replica) { r.memory = 400 << 10 })
	s.displaceByErasure()
	s.evictMembersOfDevice()
	s.readDevice(1)
}

func (s *story) evictMembersOfDevice() {
	for round := range 40 {
		var fresh []auth
		for n := 100 * round; n < 100*(round+1); n++ {
			fresh = append(fresh, auth{id: 10 + n, device: 2 + n, time: s.now})
		}
		s.apply(s.frameOf(fresh))
		s.streamAtOnce()
		s.apply(s.frameOf([]auth{{id: -1 - round, device: 1, time: s.now}})) // which keeps the key resident
	}
}

// The id files list only a few of an id's many copies. Until an amendment, those needn't have the one that takes the place of an erased one.
// No record shows that here, since the event is older than every window.
func TestALateCopyIsFlaggedWhileItsEventsWinnerIsErasedAndUnamended(t *testing.T) {
	const sumBit, shortDistinctBit, successor = 1, 2, 5
	for _, c := range []struct {
		erasure
		idMemory int64 // a member's trace lasts for that long
		bit      int
		want     int64
	}{
		{erasure{"card", 1, start + successor}, feature.Minute, shortDistinctBit, 1},
		{erasure{"device", 1, start + successor - 1}, feature.DefaultIDMemory, sumBit, 100 + successor},
	} {
		t.Run(c.field, func(t *testing.T) {
			s := newStory(t, func(r *replica) { r.remember(c.idMemory) })
			for i, card := range []int{1, 1, 1, 1, 1, successor: 3, 4} {
				s.record(auth{id: 1, device: 1, card: card, amount: int64(i), time: start + int64(i)})
			}
			s.now += 2 * feature.Hour
			s.apply()
			s.recompute()
			s.restart()
			s.erase(c.erasure)
			s.record(auth{id: 2, device: 1, card: 3, amount: 100, time: s.now})
			late := auth{id: 1, device: 1, card: 2, amount: 50, time: start + 10}
			if got := s.record(late).got[place{0, 0}]; got.Erasing>>c.bit&1 == 0 {
				t.Errorf("before the amendment it got %+v", got)
			}
			s.sweep()
			s.await("the sweep", func() bool { return !s.rebuilding })
			s.want(s.record(late), 0, c.bit, c.want)
		})
	}
}
