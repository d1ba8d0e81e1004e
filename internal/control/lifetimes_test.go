package control

import (
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/missing"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/testing/must"
)

const (
	lifetimesNow = 1_800_000_000_000
	oneLifetime  = `
fields: {card: key}
features:
  - {name: month, events: auth, by: card, window: 29d}
  - {name: first, events: auth, by: card, window: lifetime, first_seen: true}
`
)

func daysBefore(days int64) int64 { return lifetimesNow - days*feature.Day }

func foundedWith(file string, founding Founding, at int64) *cluster.Map {
	m := &cluster.Map{Founded: true, Nodes: []cluster.Node{{ID: 1}}, Features: must.Get(featurefile.Parse("test", []byte(file)))}
	founding.Begin(m, "id", at)
	return m
}

func TestAGapFlagsALifetimeAndLeavesItsSince(t *testing.T) {
	m := foundedWith(oneLifetime, Founding{Active: version.Fourth}, daysBefore(100))
	gaps := missing.Gaps{Types: missing.Times{"auth": lifetimesNow}}
	open := must.Get(TakeNote(m, Note{Gaps: gaps}, 0, lifetimesNow))
	if f := open.Features.Feature("first"); f.Whole(daysBefore(-900)) || f.Since() != daysBefore(100) || open.Upcoming == nil {
		t.Errorf("with an open gap, it is %+v", f)
	}
	open.Upcoming = nil
	closed := must.Get(TakeNote(open, Note{}, open.Features.Version, lifetimesNow))
	if f := closed.Features.Feature("first"); !f.Whole(lifetimesNow) || f.Since() != daysBefore(100) {
		t.Errorf("once the loss is accepted, it is %+v", f)
	}
}

func TestAHistoryThatWasAwaitedIsNoExpiryOfALifetime(t *testing.T) {
	m := foundedWith(oneLifetime, Founding{Active: version.Fourth, AwaitsHistory: true}, lifetimesNow)
	note := Note{Imported: true, LifetimesFrom: missing.Times{"first": daysBefore(400)}}
	defs := must.Get(TakeNote(m, note, m.Features.Version, lifetimesNow)).Features
	if before := defs.ExpiredBefore(defs.Feature("first")); before != 0 {
		t.Errorf("its events may have expired before %d", before)
	}
	defs = defs.WithGaps(missing.Gaps{Expired: missing.Times{"auth": daysBefore(60)}}, lifetimesNow)
	if before := defs.ExpiredBefore(defs.Feature("first")); before != daysBefore(60) {
		t.Errorf("after an export's expiry, its events may have expired before %d", before)
	}
}

func TestTheUpgradeRaisesEachSinceThatTheLastReleaseMayHaveOverstated(t *testing.T) {
	const logins = "  - {name: logins, events: login, by: card, window: 1h}\n"
	imported := func(m *cluster.Map) { m.Features.Settled, m.Features.Feature("first").CoversFrom = 1, daysBefore(1000) }
	for name, test := range map[string]struct {
		more   string
		change func(*cluster.Map)
		days   int64 // it was founded 100 days ago, and its log is whole for 30
	}{
		"nothing is in doubt":    {logins, func(*cluster.Map) {}, 100},
		"one type was imported":  {"", imported, 1000},
		"two may have been":      {logins, imported, 100},
		"it was promoted early":  {"", func(m *cluster.Map) { m.Coverage.PromotedAt = daysBefore(50) - region.DatedAhead }, 50},
		"it was promoted lately": {"", func(m *cluster.Map) { m.Coverage.PromotedAt = daysBefore(5) }, 30},
		"it is a standby":        {"", func(m *cluster.Map) { m.Coverage.Standby = &region.Standby{Active: "other"} }, 30},
		"release 0.5 founded it": {"", func(m *cluster.Map) {
			m.Features.BeganAt, m.Features.Feature("first").CoversFrom, m.Coverage.UpgradedAt = 0, 0, daysBefore(10)
		}, 10},
	} {
		m := foundedWith(oneLifetime+test.more, Founding{Active: version.Third}, daysBefore(100))
		test.change(m)
		upgrade := Upgrade{speaks: map[cluster.NodeID]version.Cluster{1: version.Fourth}}
		defs := must.Get(upgrade.Apply(m, lifetimesNow)).Features
		if f := defs.Feature("first"); f.Since() != daysBefore(test.days) || !f.Whole(lifetimesNow) || defs.BeganAt == 0 {
			t.Errorf("if %s, it covers %d days, not %d, and was founded at %d", name, (lifetimesNow-f.Since())/feature.Day, test.days, defs.BeganAt)
		}
	}
}

func TestTheUpgradeFlagsNoLifetimeWhoseSinceAGapHadMoved(t *testing.T) {
	m := foundedWith(oneLifetime, Founding{Active: version.Third}, daysBefore(100))
	m.Features = m.Features.WithoutEventsBefore(daysBefore(40), daysBefore(40))
	upgrade := Upgrade{speaks: map[cluster.NodeID]version.Cluster{1: version.Fourth}}
	finished := must.Get(upgrade.Apply(m, lifetimesNow)).Features
	for when, defs := range map[string]*feature.Set{"before": m.Features, "after": finished, "with a loss accepted after": finished.WithLossAccepted(lifetimesNow)} {
		if f := defs.Feature("first"); !f.Whole(lifetimesNow) || f.Since() != daysBefore(40) {
			t.Errorf("%s the finish, it is %+v", when, f)
		}
	}
	if finished.WithoutEventsBefore(lifetimesNow, lifetimesNow).Feature("first").Whole(lifetimesNow) {
		t.Error("a later gap doesn't flag it")
	}
}
