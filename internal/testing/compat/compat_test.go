package compat

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

var save = flag.String("save", "", "keep the fresh folders in this archive")

// firstWithRuns is the earliest archive whose views this version keeps. It rebuilds the others' from the logs.
const firstWithRuns = 7

// numberOf returns the number in an archive's name.
func numberOf(name string) (number int) {
	must.Get(fmt.Sscanf(filepath.Base(name), "formats-%d", &number))
	return number
}

func TestArchivedFolders(t *testing.T) {
	needs.FullRun(t)
	names, err := filepath.Glob("testdata/*.tar.gz")
	if err != nil || len(names) == 0 {
		t.Fatalf("no archives: %v", err)
	}
	for _, name := range names {
		t.Run(filepath.Base(name), func(t *testing.T) {
			packed, err := os.ReadFile(name)
			if err != nil {
				t.Fatal(err)
			}
			checkArchive(t, packed, numberOf(name) >= firstWithRuns)
			checkNeedsWriteAheadLogs(t, packed)
		})
	}
}

// Each start is cut short after twice as many steps as the last, until one gets as far as serving.
func TestAnUpgradeSaysWhatItDoesAndSurvivesKills(t *testing.T) {
	packed, err := os.ReadFile("testdata/formats-4-released.tar.gz")
	if err != nil {
		t.Fatal(err)
	}
	disk, m := open(t, packed)
	counting := false
	for steps, ready := 1, false; !ready; steps *= 2 {
		c, left := launch(t, disk, m, historyTakes+time.Duration(steps)), steps
		c.await("the kill", func() bool {
			c.eachReplica(func(r *replica.Replica) {
				counting = counting || strings.HasPrefix(r.Status().WaitingFor, "its log to be counted, ")
			})
			left, ready = left-1, c.nodes[0].Ready()
			return left == 0 || ready
		})
		disk = disk.Clone()
	}
	if !counting {
		t.Error("no replica said that it was counting its log")
	}
	c := start(t, disk, m, historyTakes+time.Second)
	c.checkCountsThroughRefill("after the kills")
	c.recompute()
	c.checkAudits()
}

func TestFoldersOfTheThirdReleaseAwaitNoRefill(t *testing.T) {
	packed, err := os.ReadFile("testdata/formats-6.tar.gz")
	if err != nil {
		t.Fatal(err)
	}
	disk, m := open(t, packed)
	start(t, disk, m, historyTakes).checkCounts("at the start")
}

func TestFreshFolders(t *testing.T) {
	disk := writeHistory(t)
	for _, pattern := range []string{
		"map", "wal/*", "shards/control/log/*.log", "shards/?/log/*.log", "shards/?/log/*.sealed", "shards/?/log/*.segment",
		"shards/?/views/runs/*.run", "shards/?/views/runs/*.ids", "shards/?/views/swept", "shards/?/log/owner", "shards/?/log/opening",
		"tombstones", "tombstones.head", "shards/?/log/tombstones",
	} {
		if !hasFile(disk, "/n1/"+pattern) {
			t.Errorf("the history leaves no %s among %v", pattern, disk.Files("/n1"))
		}
	}
	if !hasFile(disk, "/n2/shards/?/log/*.joined") {
		t.Errorf("the history leaves no joined segment among %v", disk.Files("/n2"))
	}
	packed, err := pack(disk)
	if err == nil && *save != "" {
		err = os.WriteFile(*save, packed, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	checkArchive(t, packed, true)
	checkNeedsWriteAheadLogs(t, packed)
}

// checkNeedsWriteAheadLogs checks that only they have the last payment. Otherwise an archive would say nothing of their format.
func checkNeedsWriteAheadLogs(t *testing.T, packed []byte) {
	disk, m := open(t, packed)
	for _, member := range m.Nodes {
		dir := folderOf(member.ID) + "/wal"
		must.Succeed(t, disk.RemoveAll(dir))
		must.Succeed(t, disk.MkdirAll(dir))
		must.Get(disk.Create(dir + "/0000000000000001-0000000000000001.v2.wal")) // a log that never had a record
	}
	if start(t, disk, m, historyTakes).record(payment(payments)) {
		t.Error("the last payment is known without the write-ahead logs")
	}
}

func hasFile(disk *simfs.FS, pattern string) bool {
	return slices.ContainsFunc(disk.Files("/"), func(name string) bool {
		matches, _ := path.Match(pattern, name)
		return matches
	})
}

func open(t *testing.T, packed []byte) (*simfs.FS, *cluster.Map) {
	disk, err := unpack(packed)
	if err != nil {
		t.Fatal(err)
	}
	m, err := node.StoredMap(disk, folderOf(1))
	if m == nil {
		t.Fatalf("no stored map: %v", err)
	}
	return disk, m
}

// checkCountsThroughRefill allows flags only while shards refill, and never a wrong value.
func (c *testCluster) checkCountsThroughRefill(when string) {
	if c.nodes[0].Map().Features.Refilling {
		c.checkOKCounts(when+", before the refill", true)
	}
	c.awaitRefill()
	c.checkCounts(when)
}

// checkArchive starts a cluster from its folders.
func checkArchive(t *testing.T, packed []byte, keepsViews bool) {
	disk, m := open(t, packed)
	c := start(t, disk, m, historyTakes)
	c.eachReplica(func(r *replica.Replica) {
		if views := r.Status().Counts; keepsViews && (views.Batch == 0 || views.Recomputes != 0) {
			t.Errorf("shard %d didn't keep its exact runs: %+v", r.Shard(), views)
		}
	})
	if keepsViews && m.Features.Refilling {
		t.Error("folders that lack no copies wait for a refill")
	}
	c.checkCountsThroughRefill("at the start")

	for _, n := range []int{100, recomputed - 1, logged, payments} {
		if !c.record(payment(n)) {
			t.Errorf("payment %d isn't recognised", n)
		}
	}
	c.recompute()
	c.checkCounts("after retries and a recompute")
	c.checkAudits()

	c.Run(time.Minute)
	if !hasFile(disk, "/n1/shards/?/log/*.segment") {
		t.Errorf("nothing was packed: %v", disk.Files("/n1/shards"))
	}
	if !c.record(payment(2)) {
		t.Error("a packed payment isn't recognised")
	}
	c.checkCounts("with segments")
	c.checkAudits()

	if want := max(m.Active, version.Oldest().Cluster); c.nodes[0].Map().Active != want {
		t.Errorf("cluster version %d is active, not %d", c.nodes[0].Map().Active, want)
	}
	c.finishUpgrade()
	c.Run(time.Minute)
	c.checkCounts("once the upgrade is finished")
	c = start(t, disk.Clone(), m, c.Now())
	c.checkCounts("after a restart under the newest version")
	c.checkAudits()
}

func (c *testCluster) checkCounts(when string) {
	c.checkOKCounts(when, false)
	if c.nodes[0].Map().Features.Feature("least") == nil {
		return
	}
	want := map[string]int64{
		"least": 2, "mean": 351, "spread": 202, "small_today": 48 - 5, "since_550": (551+699)*149/2 - 600, "devices_1h": 350, "devices_24h": 350,
	}
	got := c.read(intake.Text("card", "busy"), intake.Text("email", "ada@example.com"))
	maps.DeleteFunc(got, func(name string, _ int64) bool { return want[name] == 0 })
	if !maps.Equal(got, want) {
		c.t.Errorf("%s, the later kinds of features read %v, want %v", when, got, want)
	}
}

func (c *testCluster) checkOKCounts(when string, mayBeFlagged bool) {
	const quietSpend = 100 + 200 + 300 + 400 + 500 + 600 + 700
	for key, want := range map[intake.Field]map[string]int64{
		intake.Text("card", "busy"): {
			"auths_10m": 692, "spend_24h": 700*701/2 - quietSpend - 1, "largest_24h": 699, "devices_7d": 350, "declines_1h": 70,
		},
		intake.Text("card", "quiet"): {
			"auths_10m": 7, "spend_24h": quietSpend, "largest_24h": 700, "devices_7d": 7, "declines_1h": 0,
		},
		intake.Text("card", "erased"): {
			"auths_10m": 0, "spend_24h": 0, "largest_24h": 0, "devices_7d": 0, "declines_1h": 0,
		},
		intake.Text("email", "ada@example.com"): {"email_auths_1h": 700},
		intake.Text("ip", "192.0.2.255"):        {"net_cards_1h": 2},
	} {
		got := c.read(key)
		maps.DeleteFunc(want, func(name string, _ int64) bool {
			_, ok := got[name]
			return mayBeFlagged && !ok
		})
		if !maps.Equal(got, want) {
			c.t.Errorf("%s, %v reads %v, want %v", when, key, got, want)
		}
	}
}

// checkAudits recounts every replica's log, and compares the replicas of each shard.
func (c *testCluster) checkAudits() {
	digests, compared := map[cluster.ShardID]uint64{}, map[string]int64{}
	c.eachReplica(func(r *replica.Replica) {
		result := c.audit(r)
		if digest, seen := digests[r.Shard()]; result.Differences != 0 || seen && digest != result.Digest {
			c.t.Errorf("a replica of shard %d differs from its log or from another: %+v", r.Shard(), result)
		}
		digests[r.Shard()] = result.Digest
		for name, buckets := range result.Compared {
			compared[name] += buckets
		}
	})
	for _, f := range c.nodes[0].Map().Features.Features {
		if compared[f.Name] == 0 && f.Whole(c.Wall()) {
			c.t.Errorf("the audits compared no bucket of %s", f.Name)
		}
	}
}
