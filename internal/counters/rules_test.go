package counters_test

import (
	"math"
	"testing"
	"time"

	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/must"
)

// everywhere checks a figure of device 1 in the resident record, and then in the exact runs alone.
func (s *story) everywhere(slot uint8, bit int, number int64) {
	s.t.Helper()
	s.want(s.readDevice(1), slot, bit, number)
	s.recompute()
	s.want(s.readDevice(1), slot, bit, number)
	s.restart()
	s.want(s.readDevice(1), slot, bit, number)
}

func TestEveryWindowEdgeAndExpiryOver66Days(t *testing.T) {
	const at = start + 13*feature.Hour + 123_456
	s := newStory(t, func(r *replica) { r.now = at })
	s.record(auth{id: 1, device: 1, card: 1, time: at, amount: 7, declined: true}, auth{id: 2, device: 1, card: 2, time: at - 1, amount: 9})
	edges := map[int64]bool{}
	for _, f := range s.defs().Features {
		edges[f.BucketStart(at)+f.Bucket+f.Window] = true
	}
	for moment := at - at%feature.Second; moment < at+66*feature.Day; moment += feature.Second {
		if !edges[moment] && moment%feature.Day != 0 {
			continue
		}
		for _, s.now = range []int64{moment - 1, moment} {
			s.apply()
			s.sync()
			s.expireLog()
			s.sim.Run(20 * time.Second)
			s.answer(s.read(s.frameOf([]auth{{device: 1, card: 1}}), inline.KeyValues, s.now))
		}
		delete(edges, moment)
	}
	if stats := s.Stats(); len(edges) > 0 || stats.ColdKeys != 0 || stats.LiveKeys != 0 {
		t.Fatalf("%d edges unvisited; left over: %+v", len(edges), stats)
	}
	if x := s.answer(s.read(s.frameOf([]auth{{device: 1}}), inline.KeyValues, s.now-feature.Day)); len(x.got) > 0 {
		t.Fatalf("a read before the horizon gave %+v", x.got)
	}
}

func TestIDMemoryLastsADayAcrossRestarts(t *testing.T) {
	s := newStory(t, rememberingADay)
	s.record(auth{id: 1, device: 1, time: start}, auth{id: 2, device: 1, time: start})
	s.recompute()
	s.restart()
	s.now += feature.Day
	s.record(auth{id: 1, device: 1, time: s.now}, auth{id: 2, device: 1, time: s.now + 1})
	s.everywhere(longSlot, countBit, 3)
	s.everywhere(shortSlot, countBit, 1)
}

func TestACopyThatJoinsTwoEventsMakesThemOneAtOnce(t *testing.T) {
	s := newStory(t, rememberingADay)
	s.record(auth{id: 1, device: 1, time: start - 30*feature.Hour}, auth{id: 1, device: 1, time: start})
	s.everywhere(longSlot, countBit, 2)
	s.want(s.record(auth{id: 1, device: 1, time: start - 15*feature.Hour}), longSlot, countBit, 1)
	s.everywhere(longSlot, countBit, 1)
}

func TestAnOutcomeIsAddedBySendingTheIDAgain(t *testing.T) {
	s := newStory(t)
	s.record(auth{id: 1, device: 1, time: start}, auth{id: 2, device: 1, time: start})
	s.recompute()
	outcome := s.score(auth{id: 1, device: 1, time: start + 200, declined: true})
	s.want(outcome, longSlot, countBit, 2)
	s.want(outcome, longSlot, declinesBit, 1)
}

func TestAScoredEventBeforeTheWindowCountsOnceInItsOwnReply(t *testing.T) {
	s, late := newStory(t), auth{id: 1, device: 1, time: start - feature.Hour}
	s.record(auth{id: 2, device: 1, time: late.time})
	for range 2 {
		s.want(s.record(late), shortSlot, countBit, 1)
		s.everywhere(shortSlot, countBit, 0)
	}
}

func TestDuplicateMeansThatAnotherCallBroughtTheIDToTheKey(t *testing.T) {
	s, first := newStory(t), auth{id: 1, device: 1, card: 1, time: start}
	want := func(what string, x *reply, slot uint8, duplicate bool) {
		t.Helper()
		if x.got[place{0, slot}].Duplicate != duplicate {
			t.Fatalf("%s: duplicate is %v", what, !duplicate)
		}
	}
	want("the first copy", s.record(first), longSlot, false)
	want("the same call again", s.record(first), longSlot, false)
	s.recompute()
	s.restart()
	want("the same call after a restart", s.record(first), longSlot, false)
	for sender := range event.Sender(5) {
		retry := first
		retry.sender = 1 + sender
		want("an equal retry", s.record(retry), longSlot, true)
		s.everywhere(longSlot, countBit, 1)
	}
	otherCard := s.record(auth{id: 1, device: 1, card: 2, time: start + 5, sender: 9})
	want("a copy with another card, on the device", otherCard, longSlot, true)
	want("a copy with another card, on that card", otherCard, cardSlot, false)
}

func TestASumOverflowsOnlyWhileItsTotalDoes(t *testing.T) {
	s := newStory(t)
	s.record(auth{id: 1, device: 1, time: start, amount: math.MaxInt64}, auth{id: 2, device: 1, time: start, amount: 5})
	for range 2 {
		if overflow := s.readDevice(1).got[place{0, longSlot}].Overflow; overflow != 1<<sumBit {
			t.Fatalf("the overflow mask is %b", overflow)
		}
		s.recompute()
		s.restart()
	}
	s.record(auth{id: 3, device: 1, time: start, amount: -6})
	s.everywhere(longSlot, sumBit, math.MaxInt64-1)
}

func TestAnErasedCardFlagsOnlyItsDevicesCardsUntilTheSweep(t *testing.T) {
	s := newStory(t)
	s.record(auth{id: 1, device: 1, card: 1, time: start}, auth{id: 2, device: 1, card: 2, time: start}, auth{id: 3, device: 2, card: 2, time: start})
	s.recompute()
	s.erase(erasure{"card", 1, start + feature.Second})
	s.want(s.answer(s.read(s.frameOf([]auth{{card: 1}}), inline.KeyValues, s.now)), cardSlot, countBit, 0)
	s.want(s.readDevice(1), longSlot, countBit, 2)
	s.want(s.readDevice(2), longSlot, distinctBit, 1)
	if flagged := s.readDevice(1).got[place{0, longSlot}].Erasing; flagged != 1<<distinctBit {
		t.Fatalf("the flagged features are %b", flagged)
	}
	s.sweep()
	s.await("the sweep", func() bool { return !s.rebuilding && s.Purged() })
	s.everywhere(longSlot, distinctBit, 1)
}

func TestAnErasedCopyIsNotAddedToALaterCopyOfItsID(t *testing.T) {
	s := newStory(t)
	s.erase(erasure{"card", 1, start - feature.Second})
	old := auth{id: 1, device: 1, card: 1, time: start - 2*feature.Second}
	s.want(s.record(old), cardSlot, countBit, 1)
	s.want(s.record(auth{id: 1, device: 1, card: 1, time: start}), cardSlot, countBit, 1)
	if v := s.record(old).got[place{0, cardSlot}]; v.Erasing>>countBit&1 == 0 {
		t.Errorf("the reply has %+v", v)
	}
	s.want(s.answer(s.read(s.frameOf([]auth{old}), inline.KeyValues, s.now)), cardSlot, countBit, 1)
}

func TestAnErasureHidesOnlyTheLoggedValuesThatItMayHaveChanged(t *testing.T) {
	s := newStory(t)
	s.record(auth{id: 1, device: 1, card: 1, time: start}, auth{id: 2, device: 2, card: 2, time: start},
		auth{id: 3, device: 3, card: 3, time: start + 5*feature.Second})
	s.recompute()
	s.erase(erasure{"card", 1, start + feature.Second})
	s.erase(erasure{"card", 3, start + feature.Second})
	const hidden = -1
	for _, c := range []struct {
		key       auth
		slot, bit uint8
		want      int64
	}{
		{auth{card: 1}, cardSlot, countBit, 0}, {auth{card: 3}, cardSlot, countBit, hidden},
		{auth{device: 1}, longSlot, countBit, 1}, {auth{device: 1}, longSlot, distinctBit, hidden}, {auth{device: 2}, longSlot, distinctBit, 1},
	} {
		var row event.Row
		must.Get(row.Decode(s.frameOf([]auth{c.key}).Rows))
		row.Event.Erasures = s.erased
		got, done := int64(hidden), false
		s.LoggedValue(s.defs().Group(c.slot).Features[c.bit], &row.Event, s.now, func(value *int64, _ bool, _ error) {
			if done = true; value != nil {
				got = *value
			}
		})
		if s.await("the value", func() bool { return done }); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

// The oracle checks that each value is right or flagged, from resident records and from runs.
func TestAnErasedCopyNeverHidesAnotherUnflagged(t *testing.T) {
	const hour, minute = feature.Hour, feature.Minute
	on := func(card int, age int64) auth { return auth{id: 1, device: 1, card: card, time: start - age} }
	for name, c := range map[string]struct {
		copies  []auth
		erasure erasure
	}{
		"a member that won before the window": {[]auth{on(1, hour), on(2, minute)}, erasure{"card", 1, start}},
		"a member that returns":               {[]auth{on(1, hour), on(1, minute)}, erasure{"card", 1, start - 2*minute}},
		"a member that links two events":      {[]auth{on(2, 30*hour), on(1, 15*hour), on(3, minute)}, erasure{"card", 1, start}},
		"a key that returns":                  {[]auth{on(1, hour), on(1, minute)}, erasure{"device", 1, start - 2*minute}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			s.record(c.copies...)
			s.recompute()
			s.erase(c.erasure)
			s.readDevice(1)
			s.restart()
			s.readDevice(1)
			s.sweep()
			s.await("the sweep", func() bool { return !s.rebuilding })
			s.everywhere(shortSlot, distinctBit, 1)
		})
	}
}

func TestASweepCorrectsTheMemberOfACopyThatTheRunsDoNotList(t *testing.T) {
	s := newStory(t, func(r *replica) { r.now += 100 })
	on := func(card int, at int64) auth { return auth{id: 1, device: 1, card: card, time: start + at} }
	for device := 2; device < 10; device++ {
		s.record(auth{id: 1, device: device, time: start})
	}
	for _, a := range []auth{on(3, 40), on(1, 10), on(2, 20)} {
		s.record(a)
	}
	s.recompute()
	s.restart()
	s.erase(erasure{"card", 1, s.now})
	s.record(on(4, 30)) // card 3 seems to count by now, and is taken back
	s.record(on(5, 50))
	s.sync()
	s.sweep()
	s.await("the sweep", func() bool { return !s.rebuilding })
	s.want(s.record(auth{id: 2, device: 1, card: 3, time: s.now}, auth{id: 3, device: 1, card: 4, time: s.now}), longSlot, distinctBit, 2)
	s.everywhere(longSlot, distinctBit, 3)
}

func TestWithVeryManyErasuresEveryDistinctCountOfAKeyInUseIsFlagged(t *testing.T) {
	s := newStory(t, withoutOracle)
	s.record(auth{id: 1, device: 1, card: 2, time: start - feature.Hour}, auth{id: 1, device: 1, card: 1, time: start - 5*feature.Minute})
	s.recompute()
	for card := range 100 {
		s.erase(erasure{"card", 2 + card, start})
	}
	if flagged := s.readDevice(1).got[place{0, shortSlot}].Erasing; flagged != 1<<distinctBit { // the other has a window of a minute
		t.Fatalf("the flagged features are %b", flagged)
	}
}
