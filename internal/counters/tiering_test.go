package counters_test

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/testing/knownbug"
)

// play logs so many new events a day, from the id 1 on, and takes them through every path.
func (s *story) play(days, daily int) {
	for day := range days {
		var batch []auth
		for n := range daily {
			batch = append(batch, auth{id: 1 + day*daily + n, device: 1 + n%7, card: 1 + n%11, time: s.now - int64(n)})
		}
		s.apply(s.frameOf(batch))
		s.recompute()
		s.expireLog()
		s.sim.Run(time.Second)
		s.now += feature.Day
	}
	s.sim.Run(time.Minute) // the rows leave RAM
}

// lookupsFor returns how many of some events the request path seeks on disk.
func (s *story) lookupsFor(events int, draw func(n int) auth) int {
	before := s.Stats().IDLookups
	var batch []auth
	for n := range events {
		batch = append(batch, draw(n))
	}
	s.record(batch...)
	return int(s.Stats().IDLookups - before)
}

func TestOldIDsTakeLittleMemoryAndFewReads(t *testing.T) {
	const days, daily, fresh = 70, 1000, 10_000
	s := newStory(t, withoutOracle)
	s.play(days, daily)
	aged := s.Stats()
	if aged.IDFilterBytes > 31*daily*14/10 || aged.IDTiers > 20 { // such small filters have more slack than the real ones' 1.3 bytes
		t.Errorf("after %d days: %+v", days, aged)
	}
	if lookups := s.lookupsFor(fresh, func(n int) auth { return auth{id: 1e6 + n, device: 1, time: s.now} }); lookups > fresh/25 {
		t.Errorf("%d of %d new ids were sought on disk", lookups, fresh)
	}
}

func TestFiltersFollowTheMemoryAndNoCopyIsMissed(t *testing.T) {
	const daily = 500
	s := newStory(t, withoutOracle)
	s.play(20, daily)
	wanted := s.Stats().IDFilterBytes
	for i, room := range []int64{wanted * 3 / 4, wanted / 4, 0, wanted} {
		s.memory = room * 11 / 5
		s.sim.Run(time.Second)
		if got := s.Stats().IDFilterBytes; got > room || got < room*9/10 {
			t.Errorf("the filters take %d bytes of %d", got, room)
		}
		x := s.score(auth{id: 1 + i*daily, device: 1, card: 1, time: start + int64(i)*feature.Day, sender: 7})
		if !x.got[place{0, longSlot}].Duplicate {
			t.Errorf("with %d bytes for filters, a retry is taken for new", room)
		}
	}
}

func TestARestartCountsBeforeItHasReadAnyFilterOfIDs(t *testing.T) {
	s := newStory(t)
	s.play(10, 2)
	s.restart()
	s.process.Hold(host.Stream)
	s.want(s.score(auth{id: 1, device: 1, card: 1, time: start}), longSlot, countBit, 10)
	if stats := s.Stats(); stats.IDFilterBytes != 0 || !s.Warming() {
		t.Errorf("it has read some: %+v", stats)
	}
	s.process.Release(host.Stream)
	s.await("the filters", func() bool { return s.Stats().IDFilterBytes > 0 && !s.Warming() })
}

func TestARecallFindsACopyWhoseFilterHasLeftMemory(t *testing.T) {
	s := newStory(t, withoutOracle)
	s.play(55, 2)
	cmd := s.Recall(s.frameOf([]auth{{id: 1, device: 1, time: s.now}}).Rows, func() {})
	s.await("the recall", cmd.Complete)
	if first, _ := binary.Varint(cmd.Values); first != start {
		t.Errorf("the id was first seen at %d, not %d", first, start)
	}
}

func TestOldFiltersComeBackWhileOldEventsAreImported(t *testing.T) {
	const some = 1000
	s := newStory(t, withoutOracle)
	s.play(55, 200)
	usual, next := s.Stats().IDFilterBytes, 1_000_000
	send := func(events int, age int64) int {
		defer s.sim.Run(time.Second)
		defer s.recompute()
		next += events
		return s.lookupsFor(events, func(n int) auth { return auth{id: next - n, device: 1, time: s.now - age} })
	}
	if first, second := send(some, 20*feature.Day), send(some, 20*feature.Day); first != some || second > some/10 {
		t.Errorf("%d of the first events were sought on disk, and %d of the next", first, second)
	}
	for range 8 {
		send(1, 0)
	}
	if now := s.Stats().IDFilterBytes; now > usual+2*some*2 {
		t.Errorf("the filters still take %d bytes, and took %d before", now, usual)
	}
}

func (s *story) olderGroups() (old event.GroupMask) {
	for _, f := range s.defs().Groups {
		if f.Since < s.defs().Version {
			old |= 1 << f.Slot
		}
	}
	return old
}

func TestTheRowsJustBeforeAChangeOfFeaturesAreBackfilledWithoutLookUps(t *testing.T) {
	const rows = 500
	s := newStory(t, withoutOracle)
	var sources []auth
	for n := range rows {
		sources = append(sources, auth{id: 1 + n, device: 1 + n%7, card: 1 + n%11, time: start})
	}
	s.apply(s.frameOf(sources))
	s.redefine(20 * feature.Day)
	s.record(auth{id: -1, device: 1, time: start})
	s.recompute()
	s.restart()
	s.await("the filters", func() bool { return !s.Warming() })
	for n := range sources {
		sources[n].without = s.olderGroups()
	}
	s.score(sources...)
	if lookups := s.Stats().IDLookups; lookups > rows/50 {
		t.Errorf("%d rows took %d look-ups", rows, lookups)
	}
}

func TestABackfilledRowIsNotTakenForACopyOfItsSource(t *testing.T) {
	const days, daily = 10, 100
	s := newStory(t, withoutOracle)
	s.play(days, daily)
	s.redefine(20 * feature.Day)
	old, before := s.olderGroups(), s.Stats()
	for day := range days {
		s.lookupsFor(daily, func(n int) auth {
			return auth{id: 1 + day*daily + n, device: 1 + n%7, card: 1 + n%11, time: start + int64(day)*feature.Day - int64(n), without: old}
		})
		s.recompute()
		s.sim.Run(time.Minute)
	}
	if reads := s.Stats().IDReads - before.IDReads; reads > days*daily/50 {
		t.Errorf("%d rows took %d reads", days*daily, reads)
	}
}

func TestALookUpReadsNoMoreHoweverManyEventsHaveReusedItsID(t *testing.T) {
	const apart = feature.Minute + 1
	for name, perStep := range map[string]int{"imported": 1000, "live": 2} {
		readFor := func(events int) int64 {
			s := newStory(t, withoutOracle, func(r *replica) { r.remember(feature.Minute) })
			for n := range events {
				s.now += apart
				s.apply(s.frameOf([]auth{{id: 1, device: 1, card: 1, time: s.now}}))
				if (n+1)%perStep == 0 || n == events-1 {
					s.recompute()
				}
			}
			s.restart()
			before := s.log.read.Load()
			s.want(s.score(auth{id: 1, device: 1, card: 1, time: s.now - 20*apart}), longSlot, countBit, int64(events))
			s.want(s.score(auth{id: 1, device: 1, card: 1, time: s.now - 30*apart - apart/2}), longSlot, countBit, int64(events-1))
			return s.log.read.Load() - before
		}
		if few, many := readFor(50), readFor(500); many > 2*few {
			t.Errorf("%s: it reads %d bytes after 50 events, and %d after 500", name, few, many)
		}
	}
}

func TestKnownBugALookUpGrowsWithTheLengthOfOneEvent(t *testing.T) {
	readFor := func(minutes int) int64 {
		s := newStory(t, withoutOracle, func(r *replica) { r.remember(feature.Minute) })
		for range minutes {
			s.now += feature.Minute
			s.apply(s.frameOf([]auth{{id: 1, device: 1, time: s.now}}))
		}
		s.recompute()
		s.restart()
		before := s.log.read.Load()
		s.want(s.score(auth{id: 1, device: 1, time: s.now}), longSlot, countBit, 1)
		return s.log.read.Load() - before
	}
	var grows error
	if short, long := readFor(50), readFor(500); long > 2*short {
		grows = fmt.Errorf("it reads %d bytes after 50 minutes, and %d after 500", short, long)
	}
	knownbug.Shows(t, "a look-up reads a copy for each id memory that its event has lasted", grows, "bytes after 50 minutes")
}

func TestALookUpThatOutlastsItsCopiesInTheLogGivesNoValue(t *testing.T) {
	s := newStory(t)
	s.play(1, 1)
	s.process.Hold(host.Urgent)
	x := s.count(s.frameOf([]auth{{id: 1, device: 1, card: 1, time: start}}), inline.ScoredValues, s.now)
	s.sim.Run(time.Millisecond)
	s.now += 2 * s.defs().Retention()
	s.apply()
	s.expireLog()
	s.process.Release(host.Urgent)
	if got := s.answer(x).got; len(got) > 0 {
		t.Errorf("it gave %+v", got)
	}
}

// An export releases its snapshot early, and again when it ends.
func TestASnapshotThatIsReleasedTwiceLeavesTheStoreItsFiles(t *testing.T) {
	s := newStory(t)
	s.play(1, 1)
	snapshot, open := s.Snapshot(), s.files.open.Load()
	for range 3 {
		snapshot.Release()
	}
	s.sim.Run(time.Second)
	if left := s.files.open.Load(); left != open {
		t.Errorf("%d files are open, of %d", left, open)
	}
}

// Only the first copy shows that another call has brought the event.
func TestALookUpFollowsAnEventIntoTiersBeyondTheIDMemory(t *testing.T) {
	s := newStory(t, rememberingADay)
	for _, sender := range []event.Sender{1, 2, 2} {
		s.record(auth{id: 1, device: 1, time: s.now, sender: sender})
		s.recompute()
		s.now += feature.Day
	}
	s.restart()
	if !s.score(auth{id: 1, device: 1, time: s.now, sender: 2}).got[place{0, longSlot}].Duplicate {
		t.Error("the last copy isn't called a duplicate")
	}
}

func TestTheStreamDoesNotReadAgainWhereTheRequestPathFoundNothing(t *testing.T) {
	const fresh = 5000
	s := newStory(t, withoutOracle)
	s.play(30, 300)
	lookups := s.lookupsFor(fresh, func(n int) auth { return auth{id: 1e6 + n, device: 1, time: s.now} })
	judged := s.Stats().IDReads
	s.streamAtOnce()
	streamed := s.Stats().IDReads
	s.recompute()
	if recomputed := s.Stats().IDReads; lookups == 0 || streamed > judged || recomputed == streamed {
		t.Errorf("after %d look-ups, the stream read %d pages, and the recompute %d", lookups, streamed-judged, recomputed-streamed)
	}
}
