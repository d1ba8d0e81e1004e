package snapshot

import (
	"testing"

	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

const asOf = 1_000_000

// testFamily has a count, and a distinct count.
func testFamily(t testing.TB) *feature.Family {
	defs, err := feature.New([]feature.Field{
		{Name: "ip", Type: feature.IP}, {Name: "account", Type: feature.Key},
	}, []*feature.Feature{
		{Name: "logins", By: []string{"ip"}, Window: feature.Minute, Bucket: feature.Second},
		{
			Name: "accounts", By: []string{"ip"}, Window: feature.Minute, Bucket: feature.Second,
			Kind: feature.Distinct, Of: "account",
		},
	}, feature.Day)
	if err != nil {
		t.Fatal(err)
	}
	return defs.Families[0]
}

func login(id, account uint64) *feature.Fact {
	return &feature.Fact{ID: event.Hash{Hi: id}, Time: asOf, Counts: 3, Operands: [2]event.Hash{{Hi: account}}}
}

func list(family *feature.Family, present uint8, facts ...*feature.Fact) (entries []byte) {
	for _, fact := range facts {
		entries = AppendEntry(entries, family, asOf, fact, present)
	}
	return entries
}

func reply(family *feature.Family, applied uint64, s Snapshot) Reply {
	return Reply{Applied: applied, Data: s.Append(nil, family)}
}

func TestMerge(t *testing.T) {
	family := testFamily(t)
	base := tally.Totals{tally.Number(10), tally.Number(4)}
	const known = 2
	dayLater := login(1, 1)
	dayLater.Time += feature.Day + 1
	var many []*feature.Fact
	for n := range uint64(300) {
		many = append(many, login(n, n%100))
	}
	for name, c := range map[string]struct {
		lead, laggard Snapshot // at indexes 5 and 3
		scored        *feature.Fact
		want          [2]int64 // zero if they don't fit
	}{
		"each lacks a different event": {
			lead:    Snapshot{Base: base, Depth: 2, Pending: list(family, 0, login(1, 1))},
			laggard: Snapshot{Pending: list(family, 0, login(2, 2))}, want: [2]int64{12, 6},
		},
		"long lists that overlap": {
			lead:    Snapshot{Base: base, Depth: 2, Pending: list(family, 0, many[:200]...)},
			laggard: Snapshot{Pending: list(family, 0, many[100:]...)}, want: [2]int64{310, 104},
		},
		"the lead has applied one id, and another's member": {
			lead:    Snapshot{Base: base, Depth: 2, Recent: list(family, known, login(1, 1))},
			laggard: Snapshot{Pending: list(family, 0, login(1, 7), login(2, 1))}, want: [2]int64{11, 4},
		},
		"the scored event is also pending as another copy": {
			lead:   Snapshot{Base: base, Pending: list(family, 0, login(1, 2), login(3, 1))},
			scored: login(1, 1), want: [2]int64{12, 5},
		},
		"the scored event is applied": {lead: Snapshot{Base: base, Included: 3}, scored: login(1, 1), want: [2]int64{10, 4}},
		"the scored member is known":  {lead: Snapshot{Base: base, Present: known}, scored: login(1, 1), want: [2]int64{11, 4}},
		"both settled": {
			lead: Snapshot{Base: base, Settled: true}, laggard: Snapshot{Settled: true}, want: [2]int64{10, 4},
		},
		"one settled": {lead: Snapshot{Base: base, Settled: true}},
		"the recent list is too short": {
			lead: Snapshot{Base: base, Depth: 1}, laggard: Snapshot{Pending: list(family, 0, login(1, 1))},
		},
		"an id may be two events": {lead: Snapshot{Base: base, Pending: list(family, 0, login(1, 1), dayLater)}},
	} {
		replies := []Reply{reply(family, 3, c.laggard), reply(family, 5, c.lead)}
		var got Result
		fits, err := new(Merger).Merge(family, asOf, c.scored, feature.Day, replies, &got)
		if err != nil || fits != (c.want != [2]int64{}) || [2]int64(got.Values[:2]) != c.want {
			t.Errorf("%s: fits is %v with %v (%v), want %v", name, fits, got.Values, err, c.want)
		}
	}
}

func TestAnEventIsADuplicateIfEitherReplicaSaysSo(t *testing.T) {
	family := testFamily(t)
	for _, c := range []struct{ lead, laggard bool }{{false, false}, {true, false}, {false, true}} {
		replies := []Reply{reply(family, 3, Snapshot{Duplicate: c.laggard}), reply(family, 5, Snapshot{Duplicate: c.lead})}
		var got Result
		fits, err := new(Merger).Merge(family, asOf, login(1, 1), feature.Day, replies, &got)
		if !fits || got.Duplicate != (c.lead || c.laggard) {
			t.Errorf("%+v: fits is %v (%v), and duplicate %v", c, fits, err, got.Duplicate)
		}
	}
}

func FuzzMerge(f *testing.F) {
	family := testFamily(f)
	a := Snapshot{Depth: 9, Correction: 4, Pending: list(family, 0, login(1, 1)), Recent: list(family, 2, login(2, 2))}
	b := Snapshot{Correction: 4, Pending: list(family, 0, login(2, 2), login(3, 3))}
	f.Add(a.Append(nil, family), b.Append(nil, family))
	var reused Merger
	f.Fuzz(func(t *testing.T, lead, laggard []byte) {
		var got, again Result
		replies := []Reply{{5, lead}, {3, laggard}}
		fits, err := new(Merger).Merge(family, asOf, login(1, 1), feature.Day, replies, &got)
		replies[0], replies[1] = replies[1], replies[0]
		fitsAgain, _ := reused.Merge(family, asOf, login(1, 1), feature.Day, replies, &again)
		if fits && err != nil || fits != fitsAgain || got != again {
			t.Fatalf("fits is %v with %+v (%v), and in the other order %v with %+v", fits, got, err, fitsAgain, again)
		}
	})
}
