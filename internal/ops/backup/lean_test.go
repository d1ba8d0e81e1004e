package backup

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
)

const leanDay = 24 * time.Hour

// leanOf keeps a payment's till for 32 days, unless one of the features reads it.
func leanOf(features ...string) *feature.Set {
	defs := definitionsOf(", till: key", features...)
	defs.Lean = true
	return defs
}

func TestABackupKnowsWhetherItReadALeanLogBeforeItWasPruned(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		why    string
		pause  time.Duration
		missed bool
	}{{"in time", 20 * leanDay, false}, {"too late", 33 * leanDay, true}} {
		r, source, other := twoRegions(t, leanOf(authsOfAMonth).WithFounding(time.Now().UnixMilli()))
		other.Map.Features, other.Map.Coverage = definitionsOf(", till: key", authsOfAMonth, tillsOfAMonth), source.Map.Coverage
		for range 2 {
			source.backUp()
			r.send("auth", 0)
			r.wait(c.pause)
		}
		source.backUp()
		r.restore(other, source)
		if features := other.Map.Features; !features.Feature("auths").Whole(r.now()) || features.Feature("tills").Whole(r.now()) == c.missed {
			t.Errorf("with a backup that came %s, the features are %s", c.why, other.Map.Encode())
		}
	}
}

func TestAStandbyHasALeanSourcesGapsAndNoOthers(t *testing.T) {
	t.Parallel()
	r, source, standby := twoRegions(t, leanOf(authsOfAMonth))
	r.send("auth", 40*leanDay)
	r.follow()
	if !standby.Map.Features.Lean || !standby.Map.Features.Feature("auths").Whole(r.now()) {
		t.Fatalf("the standby's map is %s", standby.Map.Encode())
	}
	r.apply(source, leanOf(authsOfAMonth, tillsOfAMonth))
	r.wait(leanDay)
	source.backUp()
	if loaded := r.restore(standby, source); loaded != 1 {
		t.Errorf("it has loaded %d events again, though it may have pruned one a day longer than its source", loaded)
	}
	r.follow()
	own, theirs := standby.Map.Features.Feature("tills"), source.Map.Features.Feature("tills")
	if own.Whole(r.now()) || own.WholeFrom != theirs.WholeFrom {
		t.Errorf("its feature is whole from %d, and its source's from %d", own.WholeFrom, theirs.WholeFrom)
	}
	r.expectAfterSwitch(standby, "auths", 1)
}

func TestAStandbyHasTheGapsOfPruningThatItsSourceImported(t *testing.T) {
	t.Parallel()
	r, source, standby := twoRegions(t, definitionsOf(", till: key", authsOfAMonth))
	r.follow()
	source.EditMap(func(m *cluster.Map) {
		m.Features = m.Features.WithGaps(leanOf(authsOfAMonth).Pruned(r.now()), r.now())
	})
	r.send("auth", 40*leanDay)
	r.follow()
	r.expectAfterSwitch(standby, "auths", 1)
	if r.apply(standby, definitionsOf(", till: key", authsOfAMonth, tillsOfAMonth)); r.isOK(standby, "tills") {
		t.Errorf("the features are %s", standby.Map.Encode())
	}
}
