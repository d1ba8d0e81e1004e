package feature_test

import (
	"math"
	"strings"
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/must"
)

func TestFilters(t *testing.T) {
	amounts, outcomes := []int64{math.MinInt64, 99, 100, 199, 200, math.MaxInt64}, "aabbcc"
	for where, want := range map[string]string{ // the last event has neither field
		"amount: {lt: 200}": "xxxx...", "amount: {le: 200}": "xxxxx..", "amount: {gt: 100}": "...xxx.", "amount: {ge: 100}": "..xxxx.",
		"amount: {ge: 100, lt: 200}": "..xx...", "amount: {ge: 99, le: 99}": ".x.....", "amount: {le: 9223372036854775807}": "xxxxxx.",
		"outcome: {not: [a, c]}": "..xx...", "outcome: {not: a}, amount: {lt: 199}": "..x....",
	} {
		written := file(t, fields, count+", where: {"+where+"}")
		defs := evolve(t, file(t, fields, spend), written) // so it has been through JSON
		var got strings.Builder
		for i := range want {
			var b event.Builder
			b.SetIdentifier(0, event.Hash{})
			if i < len(amounts) {
				b.SetInteger(2, amounts[i])
				b.SetLabel(3, outcomes[i:i+1])
			}
			var e event.Event
			must.Succeed(t, e.Decode(b.Append(nil, event.NewHasher([]byte("test")), event.Head{ID: "e"})))
			got.WriteByte(".x"[defs.Feature("count").Group.Fact(&e).Counts])
		}
		if rule := defs.Feature("count").Rule(); got.String() != want || !written.Matches(file(t, fields, "name: count, "+rule)) {
			t.Errorf("%s passes %s, not %s, and is spelled %s", where, &got, want, rule)
		}
	}
}

func TestAChangedFilterIsCountedAfresh(t *testing.T) {
	wheres := []string{"outcome: a", "outcome: {not: a}", "amount: {lt: 2}", "amount: {le: 2}", "amount: {ge: 2}", "amount: {ge: 1, lt: 2}"}
	for _, before := range wheres {
		for _, after := range wheres {
			next := evolve(t, file(t, fields, count+", where: {"+before+"}"), file(t, fields, count+", where: {"+after+"}"))
			if next.Feature("count").AwaitsBackfill() != (before != after) {
				t.Errorf("going from %s to %s gave %+v", before, after, next.Feature("count"))
			}
		}
	}
}

func TestChangingReplyToKeepsAFeaturesCounts(t *testing.T) {
	plain, replying := file(t, fields, count), file(t, fields, count+", reply_to: quote")
	with := evolve(t, plain, replying)
	quote, declared := with.TypeNumber("quote")
	if f := with.Feature("count"); !declared || !f.RepliesTo(quote) || f.Takes(quote) || !f.Whole(now) || len(feature.Compare(plain, replying).Diff()) != 2 {
		t.Errorf("adding it gave %+v", f)
	}
	if f := evolve(t, with.Backfilled(0, now), plain).Feature("count"); f.RepliesTo(quote) || !f.Whole(now) {
		t.Errorf("removing it gave %+v", f)
	}
}
