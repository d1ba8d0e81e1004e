package control_test

import (
	"testing"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/testing/must"
)

func TestGroupsRankCopiesAsTheLastReleaseDoesUntilTheyAreReplacedAfterTheUpgrade(t *testing.T) {
	const now, features = 1_800_000_000_000, `
features:
  - {name: spend, events: auth, by: card, window: 1h, sum: amount}
  - {name: logins, events: login, by: device, window: 1h}`
	plain := must.Get(featurefile.Parse("test", []byte("fields: {card: key, device: key, amount: integer}"+features)))
	revised := must.Get(featurefile.Parse("test", []byte("fields: {card: key, device: key, amount: integer, rev: revision}"+features)))
	found := func(defs *feature.Set, active version.Cluster) *cluster.Map {
		m := &cluster.Map{Founded: true, Nodes: []cluster.Node{{ID: 1}}, Features: defs, Active: active}
		control.Founding{}.Begin(m, "id", now)
		return m
	}
	finish := func(m *cluster.Map) *cluster.Map {
		return must.Get(control.FinishUpgrade(m, map[cluster.NodeID]version.Cluster{1: version.Fourth}))
	}
	isNew := func(defs *feature.Set) bool { return defs.Feature("spend").RanksRevisionsFirst() }

	if m := found(revised, version.Fourth); !isNew(m.Features) || control.Regroup(m, now) != nil {
		t.Error("a new cluster ranks as release 0.6 did")
	}
	if m := finish(found(plain, version.Third)); control.Regroup(m, now) != nil || !isNew(must.Get(m.Features.Evolve(revised))) {
		t.Error("a cluster that has had no revision must rank them anew, in the groups that it has")
	}
	m := found(revised, version.Third)
	if m.Features.RevisionsFirstSince != 0 || control.Regroup(m, now) != nil {
		t.Error("the ranking changes while release 0.6 may run")
	}
	m = finish(m)
	defs := control.Regroup(m, now).Upcoming
	if isNew(m.Features) || isNew(defs) {
		t.Error("a group's ranking has changed in place")
	}
	for defs.Backfilling {
		defs = defs.Backfilled(0, now)
	}
	if m.Features = defs; !isNew(defs) || defs.Feature("logins").Group.Since != 1 || control.Regroup(m, now) != nil {
		t.Errorf("the regrouping has left %+v", defs.Groups)
	}
}
