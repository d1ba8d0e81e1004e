package compat

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

// firstWithInit is the first release that has the commands "init" and "backup".
const firstWithInit = "0.4"

func TestEachReleaseThatIsKilledUnderLoadUpgradesAndItsBackupsRestore(t *testing.T) {
	t.Parallel()
	for _, release := range devtest.Releases {
		t.Run(release.Name, func(t *testing.T) {
			old, own, dir := release.Binary(t), devtest.Binary(t), t.TempDir()
			s := openShop(t, devcluster.Options{Binary: old, Shards: 3}, release.Name < firstWithInit)
			if release.Name <= "0.2" {
				s.emailStatus = "stale"
			}
			s.payAndErase(old)
			for _, name := range []string{"events.jsonl", "events.parquet"} {
				s.command(old, "export", "events", "-o", filepath.Join(dir, name))
				s.checkRestored("import", filepath.Join(dir, name))
			}
			backup := filepath.Join(dir, "backup")
			if release.Name >= firstWithInit {
				s.command(old, "backup", backup)
				s.checkRestored("restore", backup)
			}
			s.underLoad(func() { s.killAndStart(own, s.Nodes...) })
			s.awaitVersion(version.Oldest().Cluster)
			s.checkCounts()
			s.underLoad(func() {
				s.command(own, "upgrade", "finish")
				s.command(own, "recompute")
				s.killAndStart(own, s.Nodes...)
			})
			s.awaitVersion(version.Newest().Cluster)
			s.checkCounts()
			s.command(own, "backup", backup) // which goes on from the earlier release's round
			s.checkRestored("restore", backup)
			t.Logf("the first card paid %d times", s.paid[0].Load())
		})
	}
}

// The fourth node is an observer of the shards that it has no seat in.
func TestTheLastReleaseRollsForwardAndBackBesideItsProxyAndCommands(t *testing.T) {
	t.Parallel()
	last, own, backup := devtest.LastRelease.Binary(t), devtest.Binary(t), filepath.Join(t.TempDir(), "backup")
	s := openShop(t, devcluster.Options{Binary: last, Nodes: 4, Shards: 3}, false)
	s.addProxy("the last release's proxy", last)
	s.addProxy("this release's proxy", own)
	s.underLoad(func() {
		s.command(last, "backup", backup)
		s.roll(own, s.Nodes[:2]...)
		s.command(last, "shards", "2")
		s.command(last, "backup", backup)
		s.reboot()
	})
	s.payAndErase(last)
	s.underLoad(func() {
		s.roll(own, s.Nodes[2:]...)
		s.command(own, "shards", "3")
		s.command(own, "recompute")
		s.command(own, "backup", backup)
		s.reboot()
		s.roll(last, s.Nodes...)
		s.reboot()
	})
	s.awaitVersion(version.Oldest().Cluster)
	s.checkCounts()
	s.command(last, "backup", backup)
	s.checkRestored("restore", backup)

	s.underLoad(func() {
		s.roll(own, s.Nodes...)
		s.command(own, "upgrade", "finish")
		s.roll(own, s.Nodes...)
		s.reboot()
	})
	s.awaitVersion(version.Newest().Cluster)
	s.checkCounts()
	s.command(own, "backup", backup)
	s.checkRestored("restore", backup)
}

// Nodes of 0.5 may still belong to such a cluster, and couldn't read what this release writes.
func TestAClusterWhoseLastUpgradeIsUnfinishedTakesThisReleaseOnlyOnAllNodes(t *testing.T) {
	t.Parallel()
	beforeLast := devtest.Releases[len(devtest.Releases)-2].Binary(t)
	last, own := devtest.LastRelease.Binary(t), devtest.Binary(t)
	s := openShop(t, devcluster.Options{Binary: beforeLast, Shards: 3}, false)
	s.payAndErase(beforeLast)
	s.underLoad(func() {
		s.roll(last, s.Nodes...)
		early := s.Nodes[2]
		early.Kill()
		early.Argv[0] = own
		must.Succeed(t, early.Start())
		s.await("the refusal", func() bool {
			return strings.Contains(string(must.Get(os.ReadFile(early.LogFile))), "can't run beside an earlier one")
		})
		s.awaitPayments()
		s.roll(beforeLast, early)
	})
	s.awaitVersion(version.Second)
	s.checkCounts()
	s.underLoad(func() { s.killAndStart(own, s.Nodes...) })
	s.awaitVersion(version.Oldest().Cluster)
	s.checkCounts()
}
