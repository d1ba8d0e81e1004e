package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/testing/must"
)

// twoHistories is a cluster of three that goes back to older copies, and whose first node then returns on its newer disk.
type twoHistories struct {
	*world
	t      *testing.T
	first  *feature.Set
	newer  *simfs.FS
	card   string
	stored []string

	thirdNewer *simfs.FS // only withSeatsOnNewNodes
}

func newTwoHistories(t *testing.T, active version.Cluster) *twoHistories {
	t.Helper()
	w := settledWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, Risks: true, Active: active})
	return &twoHistories{world: w, t: t, first: w.newestMap().Features}
}

func (h *twoHistories) lose(between func()) {
	h.resumeUnobserved(h.machines, func() {
		between()
		h.newer = h.machines[0].disk.Clone()
	})
}

func (h *twoHistories) meet() {
	m := h.machines[0]
	m.cutPower()
	m.disk, m.debts = h.newer, nil
	m.start()
	h.Run(10 * time.Second)
}

// mustEndFlagged keeps the second node's side of any fork.
func (h *twoHistories) mustEndFlagged() {
	h.t.Helper()
	h.salvageAllForkedFrom(h.machines[1])
	h.bringAllBack()
	h.awaitHandBacks()
	h.Run(5 * time.Second)
	h.operator.awaitRollout()
	if len(h.newestMap().Losses) == 0 {
		h.t.Error("no loss is on record")
	}
	h.operator.acceptLoss()
	h.operator.awaitErasures()
}

func (h *twoHistories) declareLabels(names ...string) {
	wanted := h.operator.edited(func(*feature.Feature) {})
	wanted.Fields = slices.Clip(h.first.Fields)
	for _, name := range names {
		wanted.Fields = append(wanted.Fields, feature.Field{Name: name, Type: feature.Label})
	}
	h.operator.roll(wanted)
}

// store gives each label its own name as its value.
func (h *twoHistories) store(id string, labels ...string) {
	h.t.Helper()
	h.storeUnder(h.newestMap(), id, labels...)
}

func (h *twoHistories) storeUnder(m *cluster.Map, id string, labels ...string) {
	h.t.Helper()
	c, r, done, b := placeCaller(h.world), new(request), false, new(event.Builder)
	c.layout = m
	c.coordinate()
	r.Map, r.Write, r.Timeout, r.Done = m, true, time.Second, func() { done = true }
	b.SetIdentifier(0, h.hash("another card", h.card))
	h.stored = append(h.stored, id)
	for _, name := range labels {
		number, _ := r.Map.Features.FieldNumber(name)
		b.SetLabel(number, name)
	}
	h.traffic.encode(r, b, event.Head{ID: id, Time: c.setClock()})
	c.coordinator.Submit(&r.Call)
	if h.RunUntil(func() bool { return done }, 2*time.Second); r.Outcome != answer.Stored {
		h.t.Fatalf("%s was %s", id, r.Outcome)
	}
}

// labels returns those of what store has stored, by id.
func (h *twoHistories) labels() map[string]string { return h.labelsOn(h.machines[1]) }

func (h *twoHistories) labelsOn(m *machine) map[string]string {
	found, fields := map[string]string{}, h.newestMap().Features.Fields
	add := func(row *event.Row) {
		if e := &row.Event; slices.Contains(h.stored, string(e.ID())) {
			text := ""
			for i := len(h.first.Fields); i < len(fields); i++ {
				if e.Labels.Has(uint8(i)) {
					text += fmt.Sprintf("%s=%s ", fields[i].Name, e.Label(uint8(i)))
				}
			}
			if earlier, again := found[string(e.ID())]; again && earlier != text {
				text = earlier + "or " + text
			}
			found[string(e.ID())] = text
		}
	}
	for _, shard := range h.newestMap().Shards {
		must.Succeed(h.t, withView(m.node.Replica(shard.ID), func(v inspect.View) error {
			return v.Rows(func(row *event.Row) error { add(row); return nil })
		}))
	}
	return found
}

func (w *world) makeMaps(count int) {
	for range count {
		w.operator.changeMap(func(*cluster.Map) {})
		w.Run(time.Second)
	}
}

// Either map may have the higher version, or both the same.
func TestANewerDiskBringsBackItsEventsAndErasuresUnderTheirNames(t *testing.T) {
	t.Parallel()
	for _, active := range []version.Cluster{version.Second, version.Third} {
		for _, lead := range []int{-5, 0, 5} {
			t.Run(fmt.Sprint(active, lead), func(t *testing.T) {
				t.Parallel()
				h := newTwoHistories(t, active)
				erased := []*group{h.ledger.groups[0], h.ledger.addGroup()}
				h.lose(func() {
					h.operator.mustErase(erased[0])
					if lead > 0 {
						h.declareLabels("lost")
					}
					h.declareLabels("lost", "both")
					h.store("early", "lost", "both")
					h.makeMaps(lead)
					h.Run(5 * time.Second)
				})
				h.operator.mustErase(erased[1])
				h.declareLabels("both", "later")
				h.store("late", "both", "later")
				h.makeMaps(-lead)
				h.meet()
				h.mustEndFlagged()
				want := map[string]string{"early": "both=both lost=lost ", "late": "both=both later=later "}
				if got := h.labels(); !maps.Equal(got, want) {
					t.Errorf("got %q, want %q", got, want)
				}
			})
		}
	}
}

func TestANewerDiskWithLaterDefinitionsHandsItsEventsBack(t *testing.T) {
	t.Parallel()
	h := newTwoHistories(t, version.Second)
	h.lose(func() {
		h.declareLabels("lost")
		h.store("early", "lost")
		h.Run(5 * time.Second)
	})
	h.makeMaps(10)
	h.meet()
	h.mustEndFlagged()
	if got := h.labels(); got["early"] != "lost=lost " {
		t.Errorf("the events are %q", got)
	}
}

func TestAKeptLogsEventsKeepTheFieldsThatAnAcceptedRiskUndid(t *testing.T) {
	t.Parallel()
	h := newTwoHistories(t, version.Second)
	h.machines[2].kill()
	h.declareLabels("lost")
	h.store("early", "lost")
	h.Run(5 * time.Second)
	h.operator.resumeFrom(h.machines[2], h.machines[1])
	h.declareLabels("later")
	h.mustEndFlagged()
	if got := h.labels(); got["early"] != "lost=lost " {
		t.Errorf("the events are %q", got)
	}
}

// The risk's loss is dated later than the disk's events.
func TestANewerDiskHandsItsEventsBackAfterAnUnrelatedRisk(t *testing.T) {
	t.Parallel()
	h := newTwoHistories(t, version.Second)
	h.lose(func() {
		h.store("early")
		h.Run(5 * time.Second)
		h.store("last")
		h.Run(5 * time.Second)
	})
	h.saboteur.leap(10 * time.Minute)
	h.Run(5 * time.Second)
	h.store("late")
	h.Run(5 * time.Second)
	h.operator.resumeFrom(h.machines[2], h.machines[:2]...)
	h.bringAllBack()
	h.operator.acceptLoss()
	h.meet()
	h.mustEndFlagged()
	if got := h.labels(); len(got) != 3 {
		t.Errorf("the events are %q", got)
	}
}

// The newer disk may have been through resumes of its own, or turn up in one. The others then count as older copies.
func TestTwoHistoriesThatMeetInAResumeKeepAllTheirEvents(t *testing.T) {
	t.Parallel()
	for _, resumes := range []int{0, 1, 2} {
		for _, rebooted := range []int{1, 3} {
			t.Run(fmt.Sprint(resumes, rebooted), func(t *testing.T) {
				t.Parallel()
				h := newTwoHistories(t, version.Second)
				h.lose(func() {
					for range resumes {
						h.reboot(h.machines)
					}
					h.store("early")
					h.Run(5 * time.Second)
				})
				h.store("late")
				h.Run(5 * time.Second)
				for _, m := range h.machines[:rebooted] {
					m.cutPower()
					m.start()
				}
				h.meet()
				defer h.operator.keepAccepting()()
				if h.mustEndFlagged(); len(h.labels()) != 2 {
					t.Errorf("the events are %q", h.labels())
				}
			})
		}
	}
}

func (w *world) reboot(machines []*machine) {
	for _, m := range machines {
		m.cutPower()
	}
	w.startAndAwait(machines)
}

// labelsOfALastWrite returns those of an event that is still in the newer disk's write-ahead log. A young one is only there.
func labelsOfALastWrite(t *testing.T, age time.Duration, onceTheLogIsKept func(*twoHistories)) string {
	t.Helper()
	h := newTwoHistories(t, version.Second)
	h.lose(func() {
		h.declareLabels("lost")
		h.store("early", "lost")
		h.Run(age)
	})
	h.declareLabels("later")
	h.makeMaps(5)
	h.meet()
	h.machines[0].salvage()
	h.machines[0].start()
	onceTheLogIsKept(h)
	h.Run(10 * time.Second)
	h.mustEndFlagged()
	return h.labels()["early"]
}

func TestANewerDisksLastWritesComeBackUnderTheirNames(t *testing.T) {
	t.Parallel()
	for reboots := range 2 {
		if got := labelsOfALastWrite(t, 5*time.Millisecond, func(h *twoHistories) {
			h.Run(5 * time.Second)
			h.reboot(h.machines[:reboots])
		}); got != "lost=lost " {
			t.Errorf("after %d reboots, the event has %s", reboots, got)
		}
	}
}

func TestANewerDisksLastWritesKeepTheirNamesOverARestart(t *testing.T) {
	t.Parallel()
	for _, age := range []time.Duration{5 * time.Millisecond, 2 * time.Second} {
		for _, after := range []time.Duration{0, 50 * time.Millisecond, 500 * time.Millisecond} {
			if got := labelsOfALastWrite(t, age, func(h *twoHistories) {
				h.Run(after)
				h.reboot(h.machines[:1])
			}); got != "lost=lost " {
				t.Errorf("with a restart after %v, the event of age %v has %s", after, age, got)
			}
		}
	}
}
