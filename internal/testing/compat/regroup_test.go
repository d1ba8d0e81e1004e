package compat

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

// pairFeatures are in one group under release 0.5, and in two under this one.
const pairFeatures = `
  - { name: pair_events, events: [auth, login], by: [card, email], window: 1h }
  - { name: pair_auths, events: [auth], by: [card, email], window: 7d }
`

// unsplitting is the last release that keeps them in one group.
var unsplitting = devtest.Releases[4]

func (s shop) awaitFeatures(what string, done func(*feature.Set) bool) {
	s.t.Helper()
	s.await(what, func() bool {
		m, err := s.Admin.Map(s.t.Context())
		return err == nil && done(m.Features)
	})
}

func TestAnUpgradedClusterSplitsAGroupAndPlacesItAnewBesideTheLastReleasesProxy(t *testing.T) {
	t.Parallel()
	last, own, dir := devtest.LastRelease.Binary(t), devtest.Binary(t), t.TempDir()
	plain := writeFile(t, filepath.Join(dir, "plain.yaml"), []byte(shopFeatures+pairFeatures))
	placed := writeFile(t, filepath.Join(dir, "placed.yaml"), []byte(shopFeatures+strings.ReplaceAll(pairFeatures, " }", ", place_by: card }")))
	backup := filepath.Join(dir, "backup")
	s := openShop(t, devcluster.Options{Binary: unsplitting.Binary(t), Shards: 3, Features: plain}, false)
	s.alsoCounting = []string{"pair_events", "pair_auths"}
	s.await("a payment", func() bool { return s.pay(s.Nodes[0], erasedCard) })
	s.underLoad(func() { s.killAndStart(own, s.Nodes...) })
	s.awaitVersion(version.Oldest().Cluster)
	s.addProxy("the last release's proxy", last)
	s.underLoad(func() {
		s.command(own, "backup", backup)
		s.command(own, "upgrade", "finish")
		s.killAndStart(own, s.Nodes[1])
		s.awaitFeatures("the split", func(defs *feature.Set) bool {
			return !defs.Backfilling && defs.Feature("pair_events").Group != defs.Feature("pair_auths").Group
		})
		s.command(own, "features", "apply", placed, "--no-wait")
		s.command(own, "erase", fmt.Sprint("card=card-", erasedCard), "--yes", "--wait")
		s.paid[erasedCard].Store(0)
		s.command(own, "features", "apply", placed)
		if m := must.Get(s.Admin.Map(t.Context())); m.Features.Feature("pair_auths").Group.PlaceBy != "card" {
			t.Errorf("apply has returned with the map %s", m.Encode())
		}
		s.command(own, "shards", "2")
		s.killAndStart(own, s.Nodes[2])
	})
	s.checkCounts()
	output := must.Get(s.try(own, "explain", "pair_auths", "card=card-1", "email=ada@example.com", "--json"))
	var explained struct{ Value int64 }
	if err := json.Unmarshal(output, &explained); err != nil || explained.Value != s.paid[1].Load() {
		t.Errorf("after %d payments, explain says %s", s.paid[1].Load(), output)
	}
	s.command(own, "backup", backup)
	s.featureFile = placed
	s.checkRestored("restore", backup)
}

// A busy client goes straight to the replicas. The generator fails on a wrong answer.
func TestABusyClientOfTheLastReleaseGetsRightAnswersWhileKeysArePlacedAnew(t *testing.T) {
	t.Parallel()
	last, own := devtest.LastRelease.Binary(t), devtest.Binary(t)
	s := shop{Cluster: devtest.Start(t, devcluster.Options{Binary: unsplitting.Binary(t), Shards: 3}), t: t}
	for _, n := range s.Nodes {
		n.Kill()
		n.Argv[0] = own
	}
	devtest.Restart(t, s.Nodes...)
	s.awaitVersion(version.Oldest().Cluster)
	s.command(own, "upgrade", "finish")
	load := func(duration string) error {
		if output, err := s.try(last, "load", "--rate", "20000", "--duration", duration, "--timeout", "10s"); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	}
	during := make(chan error, 1)
	go func() { during <- load("10s") }()
	s.awaitFeatures("the split", func(defs *feature.Set) bool {
		return !defs.Backfilling && len(defs.Groups) == len(featurefile.Reference().Groups)
	})
	s.command(own, "features", "apply", writeFile(t, filepath.Join(t.TempDir(), "reference.yaml"), []byte(featurefile.Reference().File())))
	must.Succeed(t, <-during)
	must.Succeed(t, load("1s"))
	// Replicas decline a client that asks them for keys which have moved. A crowded machine has them do that too, but not in every run.
	s.await("a run in which no replica declines", func() bool {
		output, err := s.try(last, "load", "--rate", "500", "--duration", "1s", "--timeout", "10s", "--callers", "2", "--direct")
		if err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return !strings.Contains(string(output), "catching_up")
	})
	s.command(own, "audit")
}
