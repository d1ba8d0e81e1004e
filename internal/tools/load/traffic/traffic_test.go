package traffic_test

import (
	"math"
	"net/netip"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/tools/load/traffic"
)

const (
	now   = 20_000*feature.Day + 13*feature.Hour + 5*feature.Minute + 5500
	draws = 200_000
)

func newMix(t *testing.T, scenarios ...string) *traffic.Mix {
	t.Helper()
	plan, err := traffic.NewPlan(1000, scenarios)
	if err != nil {
		t.Fatal(err)
	}
	schema, err := traffic.NewSchema(featurefile.Reference())
	if err != nil {
		t.Fatal(err)
	}
	return &traffic.Mix{Schema: schema, Plan: plan, Seed: 1, Namespace: 0xabc, Lanes: 1, Tracked: 0.1}
}

func draw(mix *traffic.Mix) []traffic.Request {
	requests, g := make([]traffic.Request, draws), traffic.NewGenerator(mix, 0)
	for i := range requests {
		g.Next(&requests[i], now)
	}
	return requests
}

func wantShare(t *testing.T, what string, requests []traffic.Request, want float64, is func(*traffic.Request) bool) {
	t.Helper()
	var n float64
	for i := range requests {
		if is(&requests[i]) {
			n++
		}
	}
	if got := n / draws; math.Abs(got-want) > 0.005 {
		t.Errorf("the share of %s is %.4f, want %.4f", what, got, want)
	}
}

func TestTheEverydayMix(t *testing.T) {
	mix := newMix(t)
	mix.Reads = 0.2
	requests := draw(mix)
	wantShare(t, "auths", requests, 0.27, func(r *traffic.Request) bool { return r.Type == traffic.Auth })
	wantShare(t, "reads", requests, 0.2, func(r *traffic.Request) bool { return r.Class == traffic.Read })
	wantShare(t, "the top tenth of devices", requests, 0.62, func(r *traffic.Request) bool {
		return r.Values[traffic.Device] <= 6e6
	})
	wantShare(t, "the hottest devices, untracked", requests, 0, func(r *traffic.Request) bool {
		return r.Values[traffic.Device] <= traffic.HottestKeys && !r.Tracked.Has(traffic.Device)
	})
	wantShare(t, "rare devices, tracked", requests, 0.038, func(r *traffic.Request) bool {
		return r.Values[traffic.Device] > 6e6 && r.Tracked.Has(traffic.Device)
	})
}

func TestScenariosAddToTheMix(t *testing.T) {
	mix := newMix(t, "triple", "hot-key=4000", "wide-ip=2000", "fresh-devices=1000")
	requests := draw(mix)
	wantShare(t, "the hot key", requests, 0.4, func(r *traffic.Request) bool {
		return r.Class == traffic.HotWrite && r.Tracked.Has(traffic.Card)
	})
	wantShare(t, "new accounts", requests, 0.2, func(r *traffic.Request) bool {
		return r.Unique.Has(traffic.Account) && r.Tracked.Has(traffic.IP)
	})
	wantShare(t, "new devices", requests, 0.1, func(r *traffic.Request) bool { return r.Unique.Has(traffic.Device) })
	var elapsed time.Duration
	for g, i := traffic.NewGenerator(mix, 0), 0; i < draws; i++ {
		elapsed += g.Gap()
	}
	if rate := draws / elapsed.Seconds(); math.Abs(rate-10_000) > 100 {
		t.Errorf("the rate is %.0f, want 10000", rate)
	}
}

func TestASeedRepeatsItsTrafficOnKeysOfItsOwn(t *testing.T) {
	first, second := newMix(t, "attacks"), newMix(t, "attacks")
	second.Namespace++
	again := draw(second)
	for i, r := range draw(first) {
		if r.Values != again[i].Values || string(r.AppendID(nil)) == string(again[i].AppendID(nil)) {
			t.Fatalf("request %d was %+v and then %+v", i, r, again[i])
		}
		for _, f := range []traffic.Field{traffic.Device, traffic.IP, traffic.Email} {
			text := string(r.AppendValue(nil, f))
			if shared := text == string(again[i].AppendValue(nil, f)); shared == (r.Tracked | r.Unique).Has(f) {
				t.Fatalf("%s: shared between runs is %t in %+v", text, shared, r)
			}
			if _, err := netip.ParseAddr(text); f == traffic.IP && err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestBackdatedEventsReachAPastBucketOfEveryFeature(t *testing.T) {
	mix := newMix(t)
	mix.Backdated = 0.01
	definitions, reached := mix.Schema.Definitions, map[string]bool{}
	for _, r := range draw(mix) {
		if now-r.Time >= definitions.IDMemory {
			t.Fatalf("an event is %d ms old", now-r.Time)
		}
		for _, f := range definitions.Features {
			if r.Time >= f.WindowStart(now) && r.Time < f.BucketStart(now) {
				reached[f.Name] = true
			}
		}
	}
	if len(reached) != len(definitions.Features) {
		t.Errorf("reached only %v", reached)
	}
}

func TestBadPlansAreRefused(t *testing.T) {
	for _, spec := range []string{"flood", "bot=", "bot=-1", "bot=NaN", "bot=Inf", "triple=2"} {
		if _, err := traffic.NewPlan(1000, []string{spec}); err == nil {
			t.Errorf("%s was accepted", spec)
		}
	}
	if _, err := traffic.NewPlan(0, nil); err == nil {
		t.Error("a rate of 0 was accepted")
	}
}

func TestDefinitionsThatCannotTakeTheTrafficAreExplained(t *testing.T) {
	for want, file := range map[string]string{
		"counts login events":      "fields: {card: key}\nfeatures: [{name: f, events: [auth], by: [card], window: 1m}]",
		"device with the type ip":  "fields: {device: ip}\nfeatures: [{name: f, events: [auth, login], by: [device], window: 1m}]",
		"none of the generator's ": "fields: {user: key}\nfeatures: [{name: f, events: [auth, login], by: [user], window: 1m}]",
	} {
		definitions, err := featurefile.Parse("test", []byte(file))
		if err != nil {
			t.Fatal(err)
		}
		if _, err := traffic.NewSchema(definitions); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want it to say %q", err, want)
		}
	}
}

func TestColdReadsAreSpreadEvenlyOverThePreloadedCards(t *testing.T) {
	mix := newMix(t, "cold-reads=1000")
	mix.PreloadedCards = 1e6
	wantShare(t, "reads of the rarer half", draw(mix), 0.25, func(r *traffic.Request) bool {
		card := r.Values[traffic.Card]
		return r.Class == traffic.Read && card > 5e5 && card <= 1e6
	})
}
