package missing

import "testing"

const now = 10_000

var names = Names{Fields: []string{"card", "amount"}, Types: []string{"auth", "login"}}

var (
	auths  = &Reader{Rule: "auths", Events: []string{"auth"}, Types: 1, Fields: 1, IDMemory: 10}
	spend  = &Reader{Rule: "spend", Events: []string{"auth"}, Types: 1, Fields: 3, IDMemory: 10}
	logins = &Reader{Rule: "logins", Events: []string{"login"}, Types: 2, Fields: 1, IDMemory: 20}
	// sinceLogin counts auths, and is cleared by a login.
	sinceLogin = &Reader{Rule: "since", Events: []string{"auth"}, Types: 1, Fields: 1, IDMemory: 10, Resets: logins}
)

// ends are those for auths, spend, logins and sinceLogin.
type ends [4]int64

func expect(t *testing.T, what string, table Table, want ends) {
	t.Helper()
	end := table.Ends(names)
	if got := (ends{end(auths), end(spend), end(logins), end(sinceLogin)}); got != want {
		t.Errorf("%s: the gaps end at %v, want %v", what, got, want)
	}
}

func TestAGapConcernsOnlyItsReadersAlsoInAnotherCluster(t *testing.T) {
	for what, c := range map[string]struct {
		gaps Gaps
		want ends
	}{
		"an event type":       {Gaps{Types: Times{"login": 500}}, ends{0, 0, 500, 500}},
		"a field":             {Gaps{Fields: Times{"amount": 500}}, ends{0, 500, 0, 0}},
		"a field of one type": {Gaps{FieldsByType: TimesByType{"auth": {"card": 500}}}, ends{500, 500, 0, 500}},
		"expired copies":      {Gaps{Expired: Times{"login": 500}}, ends{0, 0, 520, 520}},
		"a pruned field":      {Gaps{Expired: Times{PrunedName("auth", "amount"): 500}}, ends{0, 510, 0, 0}},
		"an unknown name":     {Gaps{Types: Times{"refund": 500}}, ends{}},
	} {
		table := Table{}.Widened(names, c.gaps)
		expect(t, what, table, c.want)
		expect(t, what+", passed on", Table{}.Widened(names, table.Named(names, now, nil)), c.want)
	}
}

func TestANewNameIsMissingUntilItsBackfillHasEnded(t *testing.T) {
	declared := Table{}.Declared(Addition{Version: 2, FirstField: 1, FirstType: 2, At: NotYet}, nil)
	expect(t, "once it has", declared.Dated(now), ends{0, now, 0, 0})
	expect(t, "until then", declared, ends{0, NotYet, 0, 0})
	if lasting := declared.Lasting(names, now); !lasting.Empty() {
		t.Errorf("a backup would keep %+v for good", lasting)
	}
}

func TestClosingLeavesWhatNoWindowReads(t *testing.T) {
	table := Table{}.Widened(names, Gaps{Types: Times{"auth": 500, "login": 500}})
	expect(t, "closed for auths", table.Closed(names, []Window{{auths, 200}}), ends{200, 500, 500, 500})
	expect(t, "the table that was closed", table, ends{500, 500, 500, 500})
}

func TestAWaiverSparesOnlyItsFeaturesAndOnlyItsOwnGaps(t *testing.T) {
	table := Table{}.Widened(names, Gaps{Waived: Waive(names, Gaps{Types: Times{"auth": 500}}, []*Reader{auths})})
	expect(t, "waived for auths", table, ends{0, 500, 0, 500})
	later := Waive(names, Gaps{Types: Times{"auth": 700}}, []*Reader{spend})
	expect(t, "a later one for spend", table.Widened(names, Gaps{Waived: later}), ends{700, 0, 0, 700})
}

func TestAStandbyKeepsTheGapsOfNamesThatItsSourceLacks(t *testing.T) {
	table := Table{}.Widened(names, Gaps{Types: Times{"auth": 500, "login": 500}})
	source := Names{Fields: names.Fields, Types: []string{"auth"}}
	expect(t, "capped", table.Capped(names, Gaps{Types: Times{"auth": 100}}, source), ends{100, 100, 500, 500})
}
