package counters_test

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

// foresee searches for an erasure's members as a replica does while only the map has it. erase then logs it, and reports
// false if the search no longer holds.
func (r *replica) foresee(e erasure) (erase func() bool) {
	store, defs, earlier := r.Store, r.defs(), len(r.erasures)
	next := event.Sequence{}.With(r.tombstones.With(event.Tombstone{Mark: hasher.Marker().MarkIn(e.field, identifier(e.value)), At: e.at}))
	rules := record.NewRules(defs, next.Erasures(hasher.Marker(), 0, defs.ForTombstones()), hasher.Marker())
	unamended := next.Erasures(hasher.Marker(), r.swept, defs.ForTombstones())
	search, watch := r.members.Search(rules, unamended, roomy), inline.ErasedMembers{Through: earlier}.Search(rules, unamended, roomy)
	_ = r.log.Scan(1, r.Stats().Stream, func(_ uint64, rows []byte) error { return search.Note(rows) }) // With would say if it had failed
	for _, rows := range r.Watch(watch) {
		_ = search.Note(rows)
	}
	return func() bool {
		if r.Store != store {
			return false
		}
		r.Watch(nil)
		found, whole := search.Found().With(watch)
		if !whole || r.defs() != defs || len(r.erasures) != earlier {
			return false
		}
		r.members = found
		r.Foreseen(found)
		r.erase(e)
		return true
	}
}

// withForesight has many erasures, most of which are searched for some steps before they come.
func (w *world) withForesight() *world {
	var erase func() bool
	step := func() {
		if erase != nil {
			erase()
			erase = nil
		} else {
			erase = w.foresee(w.drawErasure())
		}
	}
	w.actions = append(w.actions, step, w.rarely(step), pick(w, w.sweep, w.rarely(w.sweep)), w.recompute)
	return w
}

func TestEveryReadAgreesWithARecountWhenErasuresAreForeseen(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(seed, t.Errorf)
		if seed%3 == 1 {
			w.withRecents(seed)
		}
		w.withForesight().simulate(seed)
	})
}

// Each row of the tail has another copy in the runs, which could be the one with the erased card.
func TestAnErasureSeeksTheOlderCopiesOfOnlyTheKeysThatItChanges(t *testing.T) {
	const events = 1000
	for card, mostRows := range map[int]int64{events + 1: 0, 1: 10} {
		s := newStory(t, withoutOracle)
		for _, declined := range []bool{false, true} {
			s.recompute()
			for id := range events {
				s.record(auth{id: id, device: 1 + id, card: 1 + id, declined: declined, time: s.now})
			}
		}
		rowBytes, erase := int64(len(s.log.entries[0].pieces[0])), s.foresee(erasure{"card", card, s.now})
		before := s.log.read.Load()
		erase()
		s.sim.Run(time.Second)
		if rows := (s.log.read.Load() - before) / rowBytes; rows > mostRows {
			t.Errorf("erasing card %d read %d rows of the log", card, rows)
		}
	}
}

func TestAForeseenErasureStillCorrectsACopyThatItLetsCount(t *testing.T) {
	s := newStory(t, func(r *replica) { r.memory = 400 << 10 })
	s.record(auth{id: 1, device: 1, card: 2, declined: true, time: s.now - 5*feature.Minute})
	s.recompute()
	s.record(auth{id: 1, device: 1, card: 1, declined: true, time: s.now})
	s.foresee(erasure{"card", 2, s.now})()
	s.sim.Run(time.Second)
	s.evictMembersOfDevice()
	s.readDevice(1)
}

// Only the first device has an event from before the erasure. The others keep their card, so there is nothing to correct.
func TestAKeyWithOnlyNewEventsOfAnErasedMemberIsNotFlagged(t *testing.T) {
	const file = `
fields: {card: key, device: key, amount: integer, outcome: label}
features:
- {name: same, events: auth, by: device, window: 1h, same: card, of_last: 5}
- {name: cards, events: auth, by: device, window: 1h, distinct: card}`
	defs := must.Get(featurefile.Parse("test", []byte(file)))
	s := newStory(t, func(r *replica) { r.versions = []*feature.Set{defs} })
	flagged := func(device int, name string) bool {
		f := defs.Feature(name)
		x := s.answer(s.read(s.frameOf([]auth{{device: device, card: 2}}), inline.KeyValues, s.now))
		return x.got[place{0, f.Slot}].Erasing>>f.Bit&1 != 0
	}
	erasedAt := s.now
	s.record(auth{id: 1, device: 1, card: 1, time: erasedAt})
	s.recompute()
	s.now++
	s.record(auth{id: 2, device: 2, card: 1, time: s.now}) // before the log has the tombstone
	s.erase(erasure{"card", 1, erasedAt})
	s.record(auth{id: 3, device: 3, card: 1, time: s.now})
	s.sim.Run(time.Second)
	for _, names := range [][]string{{"same"}, {"same", "cards"}} { // a member's record doesn't say when its first event was
		for _, name := range names {
			if got := []bool{flagged(1, name), flagged(2, name), flagged(3, name)}; !slices.Equal(got, []bool{true, false, false}) {
				t.Errorf("with %d tombstones searched for, the devices' %s are flagged: %v", s.members.Through, name, got)
			}
		}
		s.findMembers()
	}
}
