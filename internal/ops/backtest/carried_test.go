package backtest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

// The log has let its oldest events go, and has carried copies of those and of some others. Each event that is left gets the values
// that it has in a backtest of the whole history.
func TestNoEventSeesItsOwnCarriedCopyOrLacksAnothers(t *testing.T) {
	t.Parallel()
	const start, events, expired = 1_799_143_200_000, 60, 20
	defs := must.Get(featurefile.Parse("", []byte(`{fields: {card: key, shop: key, amount: integer}, features: [
{name: first, events: auth, by: [card, shop], window: lifetime, first_seen: true, exclude_current: true},
{name: last, events: auth, by: card, window: lifetime, last_seen: true, exclude_current: true},
{name: most, events: auth, by: card, window: lifetime, max: amount, exclude_current: true},
{name: least, events: auth, by: card, window: lifetime, min: amount},
{name: auths, events: auth, by: card, window: 1m}]}`)))
	valuesOf := func(rows []string) (lines []string) {
		b := prepared(t, CSV, "id,type,time,arrived,card,shop,amount\n"+strings.Join(rows, ""))
		b.Features = defs
		for line := range strings.Lines(outputOf(t, b)) {
			if strings.HasPrefix(line, "kept") {
				lines = append(lines, line)
			} else if strings.HasPrefix(line, event.CarriedPrefix) && !strings.HasSuffix(line, ",,,,,\n") {
				t.Errorf("a carried copy has values: %s", line)
			}
		}
		return slices.Sorted(slices.Values(lines))
	}
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 0))
		var history, export []string
		for n := range events {
			at, card, shop, amount := start+n/2*120_000, random.IntN(8), random.IntN(3), random.IntN(4) // two share each millisecond
			row := func(id, shop any, arrived int) string {
				return fmt.Sprintf("%s,auth,%d,%d,c%d,%v,%d\n", id, at, arrived, card, shop, amount)
			}
			arrived, name := at+10+n%2*10, map[bool]string{true: "expired", false: "kept"}[n < expired]
			history = append(history, row(fmt.Sprint(name, n), shop, arrived))
			if n >= expired {
				export = append(export, history[n])
			}
			if n < expired || random.IntN(2) == 0 { // each key's shard carries it, with its own fields and arrival
				id := event.CarriedPrefix + event.Hash{Hi: random.Uint64()}.String()
				export = append(export, row(id, shop, arrived+random.IntN(5)-2), row(id, "", arrived+random.IntN(5)-2))
			}
		}
		random.Shuffle(len(export), func(i, j int) { export[i], export[j] = export[j], export[i] })
		if got, want := valuesOf(export), valuesOf(history); len(got) != events-expired || !slices.Equal(got, want) {
			t.Errorf("seed %d gives\n%s\nand not\n%s", seed, got, want)
		}
	}
}

// An event's first copy has expired and is carried, and the log has a later one: a revision, or the same copy from an import.
// Each row that is left gets the values that it has in a backtest of every copy.
func TestACarriedCopyAndALaterOneAreOneEvent(t *testing.T) {
	t.Parallel()
	const start, hour, events, expired = 1_799_143_200_000, 3_600_000, 60, 20
	defs := must.Get(featurefile.Parse("", []byte(`{fields: {card: key, amount: integer, rev: revision}, features: [
{name: first, events: auth, by: card, window: lifetime, first_seen: true, exclude_current: true},
{name: most, events: auth, by: card, window: lifetime, max: amount, exclude_current: true},
{name: least, events: auth, by: card, window: lifetime, min: amount},
{name: net, events: refund, by: card, window: 30d, sum: amount, revisions: latest}]}`)))
	valuesOf := func(rows []string) []string {
		b := prepared(t, CSV, "id,type,time,arrived,card,amount,rev\n"+strings.Join(rows, ""))
		b.Features = defs
		lines := slices.Sorted(strings.Lines(outputOf(t, b)))
		return slices.DeleteFunc(lines, func(line string) bool { return !strings.HasPrefix(line, "kept") })
	}
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		var history, export []string
		for n := range events {
			at, card, amount := start+n*hour, random.IntN(12), 100+random.IntN(100)
			row := func(id string, arrived, amount, revision int) string {
				return fmt.Sprintf("%s,auth,%d,%d,c%d,%d,%d\n", id, at, arrived, card, amount, revision)
			}
			id := fmt.Sprint(map[bool]string{true: "expired", false: "kept"}[n < expired], n)
			first, later := row(id, at+10, amount, 0), start+(expired+random.IntN(events-expired))*hour+5
			history = append(history, first)
			if n >= expired {
				export = append(export, first)
				continue
			}
			export = append(export, row(event.BoundPrefix+event.Hash{Hi: random.Uint64()}.String(), at+10, amount, 0))
			again := []string{row(id, later, amount, 0), row(id, later, amount+90, 1), row(id, later, amount-90, 2), ""}[random.IntN(4)]
			history, export = append(history, again), append(export, again)
		}
		if got, want := valuesOf(export), valuesOf(history); len(got) != events-expired || !slices.Equal(got, want) {
			t.Errorf("seed %d gives\n%s\nand not\n%s", seed, got, want)
		}
	}
}

// A card pays 500 and 900 in one instant. Revision numbers may be timestamps, which differ from event to event.
func TestACarriedCopyHidesNoOtherEventOfItsInstant(t *testing.T) {
	t.Parallel()
	row := func(id string, late, amount, revision int) string {
		return fmt.Sprintf("%s,auth,1799143200000,%d,c1,%d,%d\n", id, 1_799_143_200_000+late, amount, revision)
	}
	carried := func(n uint64) string { return event.BoundPrefix + event.Hash{Hi: n}.String() }
	for name, rows := range map[string]string{
		"both are there": row("small", 10, 500, 1000) + row("large", 20, 900, 2000) + row(carried(1), 10, 500, 1000),
		"both have expired, and one was captured": row(carried(1), 10, 500, 0) + row(carried(2), 20, 900, 0) + row("large", 90_000, 950, 1),
	} {
		b := prepared(t, CSV, "id,type,time,arrived,card,amount,rev\n"+rows+"next,auth,1799143300000,1799143300010,c1,5,3000\n")
		b.Features = must.Get(featurefile.Parse("", []byte(`{fields: {card: key, amount: integer, rev: revision}, features: [
{name: most, events: auth, by: card, window: lifetime, max: amount}, {name: refunds, events: refund, by: card, window: 1d}]}`)))
		if output := outputOf(t, b); !strings.HasSuffix(output, ",900,\n") {
			t.Errorf("if %s, the last payment lacks the maximum of 900:\n%s", name, output)
		}
	}
}
