package inspect

import (
	"fmt"
	"testing"
	"unsafe"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/routing"
	"example.com/velocity/internal/testing/must"
)

const paidAt = 1000 * feature.Day

func dailySpend() *feature.Set {
	return must.Get(featurefile.Parse("features.yaml", []byte(`
fields: {device: key, amount: integer}
features: [{name: spend, events: [auth], by: [device], window: 24h, sum: amount}]`)))
}

// payment returns a copy of one event, as it is sent under a version of the definitions.
func payment(t *testing.T, version uint32, amount int64) (e event.Event) {
	var b event.Builder
	b.SetIdentifier(0, event.Hash{Hi: 1})
	b.SetInteger(1, amount)
	must.Succeed(t, e.Decode(b.Append(nil, event.NewHasher(nil), event.Head{ID: "a", Time: paidAt, Version: version})))
	return e
}

func TestACorrectionIsNotOutrankedOnACounterThatItIsTooOldFor(t *testing.T) {
	defs := dailySpend()
	for age, want := range map[int64]int{40 * feature.Hour: 1, 51 * feature.Hour: 0} {
		c := newContest(record.NewRules(defs, nil, event.Marker{}), 0, paidAt+age, []event.Event{payment(t, defs.Version, 200)})
		if c.meet(&event.Row{Groups: 1, Event: payment(t, defs.Version, 100)}); len(c.losers()) != want {
			t.Errorf("after %d hours, the losers are %v", age/feature.Hour, c.losers())
		}
	}
}

func TestAKeyThatHasLeftIsComparedOnlyForAnImportFromBeforeItsMove(t *testing.T) {
	const giver, taker = 0, 1
	defs := dailySpend()
	before := defs.Version
	defs.Version++
	defs.Routing = routing.Routing{Ranges: routing.Table{{Shard: taker}}, SwitchedIn: defs.Version}
	for _, asked := range []struct {
		shard   routing.ShardID
		version uint32
		losers  int
	}{{giver, before, 1}, {giver, defs.Version, 0}, {taker, defs.Version, 1}} {
		c := newContest(record.NewRules(defs, nil, event.Marker{}), asked.shard, paidAt, []event.Event{payment(t, asked.version, 200)})
		if c.meet(&event.Row{Groups: 1, Event: payment(t, before, 100)}); len(c.losers()) != asked.losers {
			t.Errorf("for %+v, the losers are %v", asked, c.losers())
		}
	}
}

func TestAContestFitsInTheMemoryWithTheMostFeatures(t *testing.T) {
	const memory = 64 << 20
	file := "fields: {device: key, amount: integer}\nfeatures:\n"
	for n := range 400 {
		file += fmt.Sprintf("  - {name: f%d, events: [auth], by: [device], window: 24h, sum: amount}\n", n)
	}
	defs := must.Get(featurefile.Parse("features.yaml", []byte(file)))
	c := newContest(record.NewRules(defs, nil, event.Marker{}), 0, 0, []event.Event{payment(t, defs.Version, 200)})
	bids := len(c.bids[0]) * eventsInAContest(memory, defs)
	if bytes := 2 * bids * int(unsafe.Sizeof(bid{})); bids == 0 || bytes > memory/2 { // the copies that it meets take as much again
		t.Errorf("a contest has %d bids, and takes %d MiB", bids, bytes>>20)
	}
}
