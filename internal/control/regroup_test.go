package control

import (
	"errors"
	"strings"
	"testing"

	"example.com/velocity/internal/model/cluster"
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

func TestPlaceByWaitsForTheUpgradeAlsoOnAStandby(t *testing.T) {
	for active, refused := range map[version.Cluster]bool{version.Second: true, version.Third: false} {
		standby := unplacedMap(active)
		standby.Coverage = region.NewStandby()
		_, applying := ChangeFeatures(unplacedMap(active), featurefile.Reference())
		_, following := FollowFeatures(standby, featurefile.Reference(), 0)
		if errors.Is(applying, ErrRefused) != refused || errors.Is(following, ErrRefused) != refused {
			t.Errorf("under version %d, a change gives %v, and a standby %v", active, applying, following)
		}
	}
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
