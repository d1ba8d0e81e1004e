package control

import (
	"errors"
	"strings"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/testing/must"
)

// unplacedMap has the reference features without their place_by.
func unplacedMap(active version.Cluster) *cluster.Map {
	text := strings.ReplaceAll(featurefile.Reference().File(), ", place_by: device", "")
	return &cluster.Map{Features: must.Get(featurefile.Parse("unplaced", []byte(text))), Active: active, Founded: true}
}

func TestOnlyAnIdleClusterRegroups(t *testing.T) {
	due := must.Get(ChangeFeatures(unplacedMap(version.Third), featurefile.Reference()))
	due.Features, due.Upcoming = due.Upcoming.Backfilled(0, 0), nil
	if next := Regroup(due, 0); next == nil || !next.Upcoming.HasSpareGroups() {
		t.Fatalf("an idle cluster goes on with %+v", next)
	}
	for name, hinder := range map[string]func(*cluster.Map){
		"has yet to finish its upgrade": func(m *cluster.Map) { m.Active = version.Second },
		"announces a change":            func(m *cluster.Map) { m.Upcoming = m.Features.Fencing() },
		"backfills":                     func(m *cluster.Map) { m.Features = m.Features.Fencing() },
		"adds a shard":                  func(m *cluster.Map) { m.Founding = []cluster.Shard{{ID: 1}} },
		"is a blank standby":            func(m *cluster.Map) { m.Coverage = region.NewStandby() },
	} {
		m := due.Next()
		if hinder(m); Regroup(m, 0) != nil {
			t.Errorf("a cluster that %s regroups", name)
		}
	}
}

// regroupingMap has a gap in every window, which all coordinators know, and is in the backfill of a regrouping.
func regroupingMap(gap Note, now int64) *cluster.Map {
	m := must.Get(ChangeFeatures(unplacedMap(version.Third), featurefile.Reference()))
	m.Features, m.Upcoming = m.Upcoming.Backfilled(0, now).WithGaps(gap.Gaps, now), nil
	m.Features = Regroup(m, now).Upcoming
	return m
}

// That backfill may take hours, and a standby repeats its source's gaps with every round that it restores.
func TestARegroupingHoldsUpNoNote(t *testing.T) {
	const now = 1000 * feature.Day
	gapUntil := func(end int64) Note { return Note{Gaps: featurefile.Reference().GapsOfAll(end)} }
	m := regroupingMap(gapUntil(now-feature.Hour), now)
	if next, err := TakeNote(m, gapUntil(now-feature.Hour), 0, now); next != nil || err != nil {
		t.Errorf("a gap that is in force gives %v, %v", next, err)
	}

	closed := must.Get(TakeNote(m, Note{}, m.Features.Version, now))
	moved := closed.Features.Backfilled(0, now+feature.Hour).Feature("device_merchant_auths_7d")
	if moved.Group.PlaceBy == "" || !moved.Whole(now+feature.Hour) {
		t.Errorf("after accept-loss, the regrouping ends with %+v", moved)
	}

	wider := must.Get(TakeNote(m, gapUntil(now), 0, now))
	if unfilled, _ := wider.Upcoming.Unfilled(); unfilled != 0 {
		t.Errorf("a new gap waits for the groups %b", unfilled)
	}
	wider.Features, wider.Upcoming = wider.Upcoming, nil
	if _, err := TakeNote(wider, gapUntil(now), 0, now); !errors.Is(err, ErrNotYetNoted) {
		t.Errorf("before its fence, a new gap gives %v", err)
	}
}
