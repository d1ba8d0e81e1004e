package compat

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/testing/must"
)

// The archives in testdata/rules hold the history in this file, so what it records must not change.

const (
	rulesBeforeTheUpgrade = `
fields: { card: key, device: key, email: email, amount: integer, status: label }
features: [{ name: auths, events: [auth], by: [card], window: 7d }]
`
	// The last field and the last feature come at the very end, and so have a gap.
	rulesOf6 = `
retention: lean
fields: { card: key, device: key, email: email, amount: integer, status: label,
  rev: revision, bin: { prefix: card, length: 4 }, domain: { domain: email }, %s }
features: [
  { name: auths, events: [auth], by: [card], window: 7d },
  { name: spend, events: [auth], by: [card], window: 7d, sum: amount, revisions: latest, where: { status: [pending, captured] } },
  { name: previous, events: [auth], by: [card], window: 7d, last: amount, nth: 2 },
  { name: familiar, events: [auth], by: [card], window: 7d, same: device, of_last: 5 },
  { name: largest, events: [auth], by: [card], window: lifetime, max: amount },
  { name: pair_auths, events: [auth], by: [card, device], place_by: device, window: 1h },
  { name: bin_auths, events: [auth], by: [bin], window: 24h },
  { name: domain_auths, events: [auth], by: [domain], window: 24h },
  { name: logins, events: [login], by: [device], window: 1h }, %s ]
`
	lateField, lateFeature = "shop: key", "{ name: shop_auths, events: [auth], by: [shop], window: 24h }"

	day = 24 * time.Hour
	// By the last day, the log has let the first day's events go, and has pruned those of the middle day.
	middleDay, lastDay = 11 * day, 20 * day
	// rulesTake is how long the whole history lasts at most.
	rulesTake = lastDay + 20*time.Minute
)

func latestRules() []byte { return fmt.Appendf(nil, rulesOf6, lateField, lateFeature) }

// purchase n is of the amount n, and has the usual fields but for those in more.
func purchase(kind string, n int, at time.Time, more ...intake.Field) *intake.Event {
	e := &intake.Event{ID: fmt.Sprint(kind, "-", n), Type: "auth", Time: at, Fields: more}
	for _, usual := range []intake.Field{
		intake.Text("card", "4111-busy"), intake.Text("device", fmt.Sprint("device-", n%3)), intake.Text("email", fmt.Sprint(n, "@example.com")),
		intake.Int("amount", int64(n)), intake.Text("status", "pending"),
	} {
		if !slices.ContainsFunc(more, func(f intake.Field) bool { return f.Name() == usual.Name() }) {
			e.Fields = append(e.Fields, usual)
		}
	}
	return e
}

// inTurns has the replicas recompute by themselves, with cuts and vouchers.
func inTurns(config *node.Config) { config.RecomputeEvery = 10 * time.Second }

// writeRulesHistory returns the disk of a cluster that finished its upgrade, took up the new rules, and was killed 20 days later.
func writeRulesHistory(t *testing.T, from time.Duration) *simfs.FS {
	disk, m := simfs.New(1), firstMap(t, "velocity", must.Get(featurefile.Parse("", []byte(rulesBeforeTheUpgrade))))
	m.Active = version.Oldest().Cluster
	c := start(t, disk, m, from, inTurns)
	for n := 1001; n <= 1200; n++ {
		c.record(purchase("first", n, c.time()))
	}
	c.record(purchase("once", 777, c.time(), intake.Text("card", "5500-once")))
	c.record(purchase("erased", 888, c.time(), intake.Text("card", "6011-erased")))
	c.finishUpgrade()
	c.apply(fmt.Appendf(nil, rulesOf6, "", ""))

	// The cluster is off for days at a time, so each start is a resume with a break.
	resume := func(after time.Duration) {
		c.Run(time.Second)
		disk = disk.Clone()
		c = start(t, disk, c.nodes[0].Map(), from+after, inTurns)
		c.coordinator.SetMap(c.nodes[0].Map())
		for range 2 { // for the log's time to follow
			c.record(&intake.Event{ID: fmt.Sprint("login-", c.Wall()), Type: "login", Time: c.time(), Fields: []intake.Field{intake.Text("device", "device-0")}})
			c.Run(time.Second)
		}
		c.recompute()
		c.Run(time.Minute)
	}
	resume(8 * day)
	c.retireAShard()
	resume(middleDay)
	for n := 401; n <= 600; n++ {
		c.record(purchase("middle", n, c.time()))
	}
	resume(middleDay + 2*time.Hour)
	resume(16 * day)
	resume(lastDay)

	at := func(n int) time.Time { return wallAt(from + lastDay + time.Duration(n)*time.Second) }
	for n := 1; n <= 30; n++ {
		c.record(purchase("last", n, at(n)))
	}
	c.importOne(purchase("imported", 500, c.time().Add(-2*day)))
	c.record(purchase("last", 1, at(1), intake.Int("rev", 1), intake.Text("status", "captured"), intake.Int("amount", 101)))
	c.erase("6011-erased", 1)
	c.apply(latestRules())
	c.record(purchase("last", 2, at(2), intake.Int("rev", 1), intake.Text("status", "reversed")))
	return disk.Clone()
}

// importOne stamps an event as the route for imports does.
func (c *testCluster) importOne(e *intake.Event) {
	c.t.Helper()
	var request intake.Request
	c.must(request.Import(c.nodes[0].Map().Features, hasher, e, "", c.Wall()))
	c.importEvents(event.Stamp{Arrived: event.WhenLogged, Imported: true}.Append(request.Encoded, request.Time))
}

// apply waits for the backfill.
func (c *testCluster) apply(file []byte) {
	c.t.Helper()
	change := control.ApplyFeatures{File: file, Consent: true}
	next := must.Get(change.Apply(c.nodes[0].Map(), c.Wall()))
	c.must(c.nodes[0].ProposeMap(next))
	c.awaitRollout("a change of features", func(m *cluster.Map) bool { return m.Features.Version >= next.Upcoming.Version })
}
