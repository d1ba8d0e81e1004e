package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/replica/explain"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

// longCards needs a card's rows for 20 days, and a device's for 25 hours.
func longCards() *feature.Set {
	usual := usualFeatures()
	var all []*feature.Feature
	for _, f := range usual.Features {
		all = append(all, &feature.Feature{Name: f.Name, Events: f.Events, By: f.By, Window: f.Window, Bucket: f.Bucket, Kind: f.Kind, Of: f.Of, Where: f.Where})
	}
	all[spend].Window, all[spend].Bucket = 10*feature.Day, feature.Day
	return must.Get(feature.New(usual.Fields, all, 0))
}

// A guestHouse is a cluster in which one device's rows are guests of their shard.
type guestHouse struct {
	*world
	t            *testing.T
	card, device event.Hash
}

func newGuestHouse(t *testing.T, seed uint64) *guestHouse { return guestHouseOf(t, seed, longCards()) }

func guestHouseOf(t *testing.T, seed uint64, defs *feature.Set) *guestHouse {
	return guestHouseWith(t, Options{Seed: seed, LogFile: 16 << 10}, defs)
}

func guestHouseWith(t *testing.T, options Options, defs *feature.Set) *guestHouse {
	needs.FullRun(t)
	options.Seats, options.Nodes, options.Shards, options.RecomputeEvery = 3, 3, 2, 300*time.Millisecond
	w := newWorld(told(options), defs)
	w.awaitHealth("starting")
	atEnd(t, func() {
		if len(w.report.Broken) > 0 {
			t.Error(w.report.Broken)
		}
	})
	g := &guestHouse{world: w, t: t, device: w.hash("device")}
	for n := 0; ; n++ {
		var e event.Event
		g.card = w.hash("card", n)
		_ = e.Decode(g.payment(0).Append(nil, w.hasher, event.Head{Version: 1}))
		if len(w.layout.Split(nil, &e)) == 2 {
			return g
		}
	}
}

func (g *guestHouse) payment(amount int64) *event.Builder {
	b := new(event.Builder)
	b.SetIdentifier(0, g.card)
	b.SetIdentifier(1, g.device)
	b.SetIdentifier(memberField, g.hash("member", amount%5))
	b.SetInteger(amountField, amount)
	return b
}

func (g *guestHouse) pay(id string, amount, age int64) {
	g.traffic.exchange(g.payment(amount), event.Head{ID: id, Time: g.Wall() - age})
	g.Run(30 * time.Millisecond)
}

// pass leaves time for the logs to hear of it, and to be pruned.
func (g *guestHouse) pass(d time.Duration) {
	g.saboteur.leap(d)
	g.Run(time.Second)
	for range 2 {
		g.pay(fmt.Sprint("at ", g.Wall()), 0, 0)
		g.Run(time.Second)
	}
	g.Run(time.Minute)
}

// replaceAll has every replica count a log that it got from a peer.
func (g *guestHouse) replaceAll() {
	for _, m := range g.machines {
		m.kill()
		m.wipe()
		m.start()
		g.awaitHealth("after a lost disk")
	}
}

const payments = 100

// expect wants the payments in the window of the card, and not in that of the device.
func (g *guestHouse) expect(when string) {
	g.t.Helper()
	v := g.traffic.exchange(g.payment(0), event.Head{})
	want := []answer.Value{{Status: answer.OK, Value: payments}, {Status: answer.OK}}
	if got := []answer.Value{v[spend], v[featuresPerKey+spend]}; !slices.Equal(got, want) {
		g.t.Errorf("%s, got %+v, want %+v", when, got, want)
	}
	g.Run(time.Second)
	must.Succeed(g.t, g.examiner.audit())
}

// rowsBefore counts those of one node.
func (g *guestHouse) rowsBefore(time int64) (homes, guests int) {
	for _, s := range g.layout.Shards {
		g.inspect(g.machines[0].node.Replica(s.ID), func(v inspect.View) error {
			return v.Rows(func(row *event.Row) error {
				switch {
				case row.Event.Time >= time:
				case row.Flags&event.Home != 0:
					homes++
				case row.Flags == 0:
					guests++
				}
				return nil
			})
		})
	}
	return homes, guests
}

func (g *guestHouse) cardsSpendNow() inspect.PastQuery {
	key := g.payment(0).Append(nil, g.hasher, event.Head{Version: 1})
	return inspect.PastQuery{Feature: g.layout.Features.Features[spend].Name, Key: key, At: g.Wall()}
}

func (g *guestHouse) explainAt(query inspect.PastQuery) (*explain.Report, error) {
	shards := make([]explain.Past, len(g.layout.Shards))
	for i, s := range g.layout.Shards {
		g.inspect(g.machines[0].node.Replica(s.ID), func(v inspect.View) (err error) {
			shards[i], err = v.Past(context.Background(), query)
			return err
		})
	}
	return explain.At(g.layout.Features.Feature(query.Feature), event.Hash{}, query.At, g.Wall(), shards, explain.Page{Limit: 1})
}

func TestAGuestGoesOnlyOnceItCanHideNoCopy(t *testing.T) {
	t.Parallel()

	g := newGuestHouse(t, 1)
	sendAll := func() {
		for n := range payments {
			g.pay(fmt.Sprint(n), 1, 0)
		}
	}
	sendAll()
	sentBy := g.Wall()
	g.pass(23*time.Hour + 55*time.Minute)
	sendAll()
	g.expect("with second copies")
	g.pass(55 * time.Minute)
	g.replaceAll()
	g.expect("while the second copies are in the device's window")
	if homes, guests := g.rowsBefore(sentBy); homes != payments || guests < payments/2 {
		t.Fatalf("%d homes and %d guests", homes, guests)
	}

	g.pass(25 * time.Hour)
	g.pass(26 * time.Hour) // a copied log is dated as of its copying
	g.expect("after the pruning")
	if homes, guests := g.rowsBefore(sentBy); homes != payments || guests != 0 {
		t.Errorf("%d homes and %d guests are left", homes, guests)
	}
	g.replaceAll()
	g.expect("from pruned logs")
}

func TestACallsMarksGoOnlyOnceItHasEndedAndItsRetryStillCountsOnce(t *testing.T) {
	t.Parallel()
	g := newGuestHouse(t, 1)
	marked := func() (rows int) {
		for _, s := range g.layout.Shards {
			g.inspect(g.machines[0].node.Replica(s.ID), func(v inspect.View) error {
				return v.Rows(func(row *event.Row) error {
					if e := &row.Event; e.Copy.ID() == g.hasher.ID([]byte("9")) && e.Sender != 0 {
						rows++
					}
					return nil
				})
			})
		}
		return rows
	}
	for n := range payments {
		g.pay(fmt.Sprint(n), 1, 0)
	}
	g.Run(2 * time.Second)
	young := marked()
	g.pass(2 * time.Hour)
	g.pass(time.Hour)
	if old := marked(); young != 2 || old != 0 {
		t.Errorf("%d of an event's rows are marked after seconds, and %d after hours", young, old)
	}
	g.replaceAll()
	g.pay("9", 1, 0)
	g.expect("after the retry")
}

func TestAnEarlierValueIsExplainedWithoutItsGuestsUntilItsHomesExpire(t *testing.T) {
	t.Parallel()
	g := newGuestHouse(t, 1)
	f := g.layout.Features.Features[featuresPerKey+spend]
	query := inspect.PastQuery{Feature: f.Name, Key: g.payment(0).Append(nil, g.hasher, event.Head{Version: 1})}
	for n := range payments {
		if n == 39 {
			query.At = g.Wall() // its time, which is before it is logged
		}
		g.pay(fmt.Sprint(n), 1, 0)
	}
	explained := func() (*explain.Report, error) { return g.explainAt(query) }
	g.pass(time.Hour)
	g.pass(3 * 24 * time.Hour)
	if _, guests := g.rowsBefore(query.At); guests > 0 || *must.Get(explained()).Value != 40 {
		t.Errorf("with %d guests left, it is %d", guests, *must.Get(explained()).Value)
	}
	g.pass(20 * 24 * time.Hour)
	if report, err := explained(); err == nil {
		t.Errorf("the log has expired, and gives %+v", report)
	}
}

// One node is away with writes that its peers have pruned by its return. The audits compare runs from before a pruning with logs from after.
func TestPruningChangesNoFigure(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	for seed := *first; seed < *first+max(*seeds/10, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g := newGuestHouse(t, seed)
			began, away := g.Wall(), g.machines[2]
			for round := range 9 {
				for range 25 {
					g.pay(fmt.Sprint(g.rng.IntN(40)), g.rng.Int64N(100), pick(g, 0, g.rng.Int64N(feature.Hour), g.rng.Int64N(23*feature.Hour)))
				}
				switch round {
				case 0:
					away.cutPower()
				case 7:
					away.start()
					g.awaitHealth("after days")
				}
				if round >= 7 {
					g.Run(2 * time.Second)
					must.Succeed(t, g.examiner.audit())
				}
				g.pass(pick(g, 9*time.Hour, 13*time.Hour, 24*time.Hour))
			}
			if homes, guests := g.rowsBefore(began + feature.Hour); homes < 25 || guests > 0 {
				t.Errorf("%d homes and %d guests are left", homes, guests)
			}
		})
	}
}

func TestAnEarlierValueIsRefusedOnlyIfOneOfItsEventsMayBeAReplayOfAnExpiredOne(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	g := newGuestHouse(t, 1)
	sendAll := func() {
		for n := range payments {
			g.pay(fmt.Sprint(n), 1, 0)
		}
	}
	sendAll()
	g.pass(day)
	g.pass(6 * day)
	sendAll()
	g.pass(7 * day)
	replayed := g.cardsSpendNow()
	g.card = g.hash("another card")
	g.pay("its only payment", 5, 0)
	recent := g.cardsSpendNow()
	g.Run(time.Second)
	g.pass(day)
	if got := *must.Get(g.explainAt(replayed)).Value; got != 0 {
		t.Errorf("with the first copies in the log, the replays add %d", got)
	}
	g.pass(9 * day)
	if report, err := g.explainAt(replayed); err == nil {
		t.Errorf("without the first copies, the replays add %d", *report.Value)
	}
	if got := *must.Get(g.explainAt(recent)).Value; got != 5 {
		t.Errorf("a card without early events has %d", got)
	}
}

func TestAnEarlierValueHasAnEventThatWasLoggedOnlyAfterAnOutage(t *testing.T) {
	t.Parallel()
	g := newGuestHouse(t, 1)
	g.pay("first", 1, 0)
	g.Run(time.Second)
	g.traffic.exchange(g.payment(5), event.Head{ID: "last", Time: g.Wall()})
	query := g.cardsSpendNow()
	for _, m := range g.machines {
		m.kill()
	}
	g.Run(2 * time.Minute)
	for _, m := range g.machines {
		m.start()
	}
	g.awaitHealth("after the outage")
	g.Run(time.Second)
	if got := *must.Get(g.explainAt(query)).Value; got != 6 {
		t.Errorf("6 was served, and %d is explained", got)
	}
}
