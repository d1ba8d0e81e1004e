package load

import (
	"context"
	"io"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/needs"
	"example.com/velocity/internal/tools/load/driver"
	"example.com/velocity/internal/tools/load/traffic"
)

func setUp(t testing.TB, rate float64, scenarios ...string) (*traffic.Schema, Config) {
	t.Helper()
	schema, err := traffic.NewSchema(featurefile.Reference())
	if err != nil {
		t.Fatal(err)
	}
	plan, err := traffic.NewPlan(rate, scenarios)
	if err != nil {
		t.Fatal(err)
	}
	return schema, Config{
		Plan: plan, Seed: 7, Duration: 500 * time.Millisecond, Timeout: time.Minute, Lanes: 2, HotField: traffic.Card,
		Retries: 0.2, Backdated: 0.2, Reads: 0.1, MaxInFlight: 10_000, CheckEvents: 1e6, Progress: io.Discard,
	}
}

func TestARightClusterPassesAgainAndAgain(t *testing.T) {
	schema, config := setUp(t, 1000, "stuffing=200", "bot=200", "fresh-devices=200", "hot-key=200", "wide-ip=200", "cold-reads=200")
	cluster := newModel(schema.Definitions)
	for _, checkEvents := range []int{1e6, 1e6, 100, 100} {
		config.CheckEvents = checkEvents
		r := Run(t.Context(), cluster, schema, config)
		if r.Wrong != 0 || r.Retries == 0 || r.Checked == 0 || (r.Checked == r.Count) != (checkEvents == 1e6) {
			t.Fatalf("with room for %d events:\n%s", checkEvents, r)
		}
	}
}

func TestEveryFlawIsCaughtOnAClusterWithHistory(t *testing.T) {
	needs.FullRun(t)
	for _, flaw := range []flaw{losesEvents, recountsRetries, repeatsMembers, ignoresWindows, omitsLateEvents} {
		t.Run(string(flaw), func(t *testing.T) {
			t.Parallel()
			schema, config := setUp(t, 1000, "hot-key=2000")
			config.HotField, config.CheckEvents = traffic.Account, 100
			cluster := newModel(schema.Definitions)
			Run(t.Context(), cluster, schema, config)
			// A loss shows only to a request that follows an answer, and a starved model would answer after the last.
			cluster.flaw, cluster.slots = flaw, make(chan struct{}, 32)
			if r := Run(t.Context(), cluster, schema, config); r.Wrong == 0 {
				t.Errorf("nothing was wrong:\n%s", r)
			}
		})
	}
}

func TestPreloadedCardsAreReachedAndMustKeepTheirHistory(t *testing.T) {
	schema, config := setUp(t, 4000)
	config.PreloadedCards = 5000
	cluster := newModel(schema.Definitions)
	if r := Run(t.Context(), newModel(schema.Definitions), schema, config); r.Wrong == 0 {
		t.Errorf("a cluster without the preload passed:\n%s", r)
	}
	var stored uint64
	for number := range uint64(3) {
		loaded, err := Preload(t.Context(), cluster, schema, config.PreloadedCards, 1000, Part{number + 1, 3}, io.Discard)
		if err != nil || loaded.Resent == 0 {
			t.Fatalf("the preload gave %+v, %v; want the unknown outcomes sent again", loaded, err)
		}
		stored += loaded.Cards
	}
	if stored != config.PreloadedCards {
		t.Errorf("the parts had %d cards", stored)
	}
	if r := Run(t.Context(), cluster, schema, config); r.Wrong != 0 {
		t.Errorf("a preloaded cluster failed:\n%s", r)
	}
}

// driverFunc answers by calling itself.
type driverFunc func(*driver.Exchange)

func (d driverFunc) Bind(x *driver.Exchange) func() { return func() { d(x) } }
func (d driverFunc) Close()                         {}

func TestAStalledClusterDoesNotSlowTheSchedule(t *testing.T) {
	schema, config := setUp(t, 2000)
	config.MaxInFlight = 10
	cluster := newModel(schema.Definitions)
	stalled := driverFunc(func(x *driver.Exchange) { time.AfterFunc(time.Second, cluster.Bind(x)) })
	if r := Run(t.Context(), stalled, schema, config); r.Count < 900 || r.Flagged["no_answer"] == 0 || r.P50 < 1000 {
		t.Errorf("want about 1,000 requests, most of them missed:\n%s", r)
	}
}

func TestAnInterruptEndsARunAndAPreload(t *testing.T) {
	schema, config := setUp(t, 1000)
	config.Duration = time.Hour
	ctx, interrupt := context.WithCancel(t.Context())
	cluster := newModel(schema.Definitions)
	interrupting := driverFunc(func(x *driver.Exchange) {
		interrupt()
		cluster.Bind(x)()
	})
	if r := Run(ctx, interrupting, schema, config); r.Count == 0 || r.Count > int64(config.Lanes) {
		t.Errorf("want at most one request a lane:\n%s", r)
	}
	if _, err := Preload(ctx, cluster, schema, 1e9, 1e9, Part{1, 1}, io.Discard); err == nil {
		t.Error("an interrupted preload reported success")
	}
}

// forgetful answers at once, with stale values that count only the scored event. So the checker does all its work.
func forgetful(features []*feature.Feature) driverFunc {
	return func(x *driver.Exchange) {
		values := x.Reply.Values[:0]
		for _, f := range features {
			value := answer.Value{Status: answer.Stale, Value: 1}
			if f.Kind == feature.Sum {
				value.Value = int64(x.Request.Values[traffic.Amount])
			}
			values = append(values, value)
		}
		x.Reply = traffic.Reply{Outcome: answer.Stored, Duplicate: true, AsOf: time.Now().UnixMilli(), Values: values}
		x.Done()
	}
}

// instantLane returns a function that makes, sends, checks and records one event of a run of that many.
func instantLane(t testing.TB, events float64) func() {
	schema, config := setUp(t, events, "attacks")
	config.Duration, config.Retries, config.Backdated, config.Reads = time.Second, 0.05, 0.01, 0
	r := newRun(forgetful(schema.Definitions.Features), schema, config)
	r.clock = clock{time.Now()}
	l := newLane(r, 0)
	return func() { l.send(nil, r.clock.now(), r.clock.now()) }
}

func TestAnEventAllocatesNothing(t *testing.T) {
	if allocations := testing.AllocsPerRun(20_000, instantLane(t, 20_000)); allocations != 0 {
		t.Errorf("an event makes %v allocations", allocations)
	}
}

func BenchmarkEventWithATenthOfTheKeysTracked(b *testing.B) {
	for send := instantLane(b, 10e6); b.Loop(); {
		send()
	}
}
