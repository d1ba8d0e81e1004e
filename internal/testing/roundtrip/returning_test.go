package roundtrip

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/backup"
	"example.com/velocity/internal/ops/objects"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
)

// quietRegions returns a cluster that knows of its standby. They have no callers, and no command runs.
func quietRegions(t *testing.T, nodes int) (first, second *region) {
	t.Parallel()
	first, second = startRegionsOf(t, t.TempDir(), nodes)
	second.awaitFollowing()
	first.stopCalling()
	for _, each := range []*region{first, second} {
		each.killCommands()
		_, _ = each.backup.Wait(), each.restore.Wait()
	}
	first.run("backup " + first.url)
	second.run("backup " + second.url)
	first.run("restore " + second.url)
	return first, second
}

func TestABackupDoesNotBeginAgainInAPlaceThatIsNotMounted(t *testing.T) {
	first, _ := quietRegions(t, 3)
	devtest.Eventually(t, func() error {
		if first.run("backup " + first.url); len(must.Get(first.Admin.Map(t.Context())).Coverage.Own.Places) == 0 {
			return errors.New("the cluster hasn't noted its backup")
		}
		return nil
	})
	must.Succeed(t, os.Rename(first.url, first.url+".unmounted"))
	first.expectRefusal("backup "+first.url, "--new")
	first.run("backup --new " + first.url)
}

// expectDoubt waits until a region that was down stores an event. The recorder checks the values' ages.
func (r *region) expectDoubt(nodes ...*devcluster.Node) {
	r.t.Helper()
	r.awaitSomeCard("stored stale catching_up", "ok", nodes...)
}

// awaitSomeCard waits until each node has given a reading for a card on any shard, and fails at a forbidden status.
func (r *region) awaitSomeCard(want, forbidden string, nodes ...*devcluster.Node) {
	r.t.Helper()
	for _, n := range nodes {
		card := 0
		devtest.Eventually(r.t, func() error {
			card = (card + 1) % mostCards
			got := r.recorder.call(n.Addr, card, true)
			if got.Status == forbidden {
				r.t.Fatalf("an event was %v", got)
			} else if strings.TrimSpace(got.String()) != want {
				return fmt.Errorf("an event was %v, not %s", got, want)
			}
			return nil
		})
	}
}

func TestARegionThatWasDownCallsNothingOKUntilItHasLookedForAPromotion(t *testing.T) {
	first, second := quietRegions(t, 3)
	for _, n := range first.Nodes {
		devtest.Restart(t, n)
	}
	first.await("stored ok")

	devtest.Restart(t, first.Nodes...)
	first.run("backup " + t.TempDir())
	first.expectDoubt(first.Nodes...)
	first.expectExplained("stale", "catching_up")
	if status := first.run("status"); !strings.Contains(status, "velocity backup "+first.url) {
		t.Errorf("the status doesn't say where to look: %s", status)
	}
	first.run("backup " + first.url)
	first.await("stored ok")

	second.run("promote --yes")
	second.await("stored stale backfilling")
	devtest.Restart(t, first.Nodes...)
	first.run("restore " + second.url) // which is from before the promotion
	first.expectDoubt(first.Nodes...)
	first.run("backup " + first.url)
	first.await("refused stale standby")
}

func TestALookFindsAPromotionThatLeftNoMark(t *testing.T) {
	first, second := quietRegions(t, 3)
	second.run("promote --yes --backup " + t.TempDir())
	second.run("backup " + second.url)
	devtest.Restart(t, first.Nodes...)
	first.expectDoubt(first.Nodes...)
	if got := velocity(t, first.Nodes[0], "export", "buckets"); !strings.Contains(got.Stderr, "may lack") {
		t.Errorf("the export says only %s", got.Stderr)
	}
	first.run("backup " + first.url)
	if must.Get(first.Admin.Current(t.Context())).Map.Coverage.Standby == nil {
		t.Error("the region is still active")
	}
}

func TestALookDoesNotCountWhileTheRegionWaitsForItsLastNode(t *testing.T) {
	first, second := quietRegions(t, 3)
	first.bringBack(cluster.Shard{Seats: []cluster.NodeID{1, 2}})
	devtest.Run(t, "backup", first.url, "--wait", "1s", "--addr", first.Nodes[0].Addr) // which looks until it gives up
	if got := first.recorder.call(first.Nodes[0].Addr, 0, true); got.outcome == "stored" {
		t.Fatal("two nodes serve")
	}
	second.run("promote --yes")
	must.Succeed(t, first.Nodes[2].Start())
	first.expectDoubt(first.Nodes...)
}

func TestTheRestoreThatFoundAStandbyEndsTheDoubtWithoutABackup(t *testing.T) {
	first, second := quietRegions(t, 3)
	devtest.Restart(t, first.Nodes...)
	first.expectDoubt(first.Nodes...)
	second.run("backup " + second.url)
	first.run("restore " + second.url)
	first.await("stored ok")
}

func TestARetiredStandbyIsForgottenAtAnOperatorsWord(t *testing.T) {
	first, second := quietRegions(t, 3)
	first.run("promote --yes")
	first.run("restore " + second.url)
	devtest.Restart(t, first.Nodes...)
	first.await("stored ok")
}

// bringBack kills a region, and starts the nodes of one shard.
func (r *region) bringBack(shard cluster.Shard) (nodes []*devcluster.Node) {
	for _, n := range r.Nodes {
		n.Kill()
	}
	for _, id := range shard.Seats {
		nodes = append(nodes, r.Nodes[id-1])
		must.Succeed(r.t, r.Nodes[id-1].Start())
	}
	return nodes
}

func TestAPromotionThatOneCommandHasSeenStopsTheNextFromVouching(t *testing.T) {
	first, second := quietRegions(t, 6)
	m := must.Get(first.Admin.Map(t.Context()))
	second.run("promote --yes --backup " + t.TempDir())
	second.run("backup " + second.url)
	nodes := first.bringBack(m.Shards[1]) // without the control shard, so it can't be demoted
	first.expectDoubt(nodes...)
	look := func() {
		lookout := backup.Lookout{Store: must.Get(objects.Open(first.url)), Open: objects.Open, Log: slog.New(slog.DiscardHandler)}
		lookout.Cluster = transfer.NewSender(transfer.Client{Addr: nodes[0].Addr, Call: first.Admin.Call}, new(cluster.Map), "", time.Second)
		lookout.Watch(t.Context())()
	}
	look()
	must.Succeed(t, os.Rename(second.url, second.url+".unmounted"))
	look()
	first.expectDoubt(nodes...)
}

func TestNeitherALookNorAnOperatorsWordNeedsTheControlShard(t *testing.T) {
	first, _ := quietRegions(t, 6)
	m := must.Get(first.Admin.Map(t.Context()))
	if slices.ContainsFunc(m.Shards[1].Seats, func(id cluster.NodeID) bool { return slices.Contains(m.Control.Seats, id) }) {
		t.Fatalf("the shard has a node of the control shard: %v", m.Shards)
	}
	for _, command := range [][]string{{"backup", first.url}, {"promote", "--yes"}} {
		nodes := first.bringBack(m.Shards[1])
		first.expectDoubt(nodes...)
		cmd := exec.CommandContext(t.Context(), devtest.Binary(t), append(command, "--addr", nodes[0].Addr)...)
		must.Succeed(t, cmd.Start())
		first.awaitSomeCard("stored ok", "none", nodes...)
		_, _ = cmd.Process.Kill(), cmd.Wait() // the rest of its work needs the other nodes
	}
}

func TestALookDoesNotWaitBehindALostShard(t *testing.T) {
	first, _ := quietRegions(t, 6)
	m := must.Get(first.Admin.Map(t.Context()))
	first.follow("backup", first.url)
	for range 2 { // by the second time, its round is waiting for the other shard
		first.awaitSomeCard("stored ok", "none", first.bringBack(m.Shards[0])...)
	}
}

func TestLimitARegionThatKeptRunningThroughAForcedPromotionSaysOK(t *testing.T) {
	first, second := quietRegions(t, 3)
	second.run("promote --yes")
	var broken error
	for try := 0; try < 50 && broken == nil; try++ {
		if got := first.recorder.call(first.Nodes[0].Addr, 0, true); got.Status == "ok" {
			broken = fmt.Errorf("an event was %v", got)
		}
	}
	knownbug.Limit(t, "a region that was never down answers until its backup runs", broken, "an event was stored ok")
	first.run("backup " + first.url)
	first.await("refused stale standby")
}

func TestFollowingOutlastsAClusterThatIsHalfBack(t *testing.T) {
	t.Parallel()
	devtest.Binary(t)
	ctx, stop := context.WithCancel(devtest.Context(t))
	defer stop()
	tries := make(chan struct{}, 2)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		select {
		case tries <- struct{}{}:
		default:
			stop()
		}
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer node.Close()
	if got := devtest.RunUntil(ctx, t, "backup", t.TempDir(), "--follow", "--wait", "1ms", "--addr", node.Listener.Addr().String()); ctx.Err() == nil {
		t.Errorf("it ended with %+v", got)
	}
}

func TestABackupClearsTheDoubtAboutAFormerRegionThatWasShutDown(t *testing.T) {
	first, second := quietRegions(t, 3)
	first.run("restore " + second.url)
	first.run("demote")
	first.run("backup " + first.url)
	second.run("restore " + first.url)
	second.run("promote")
	second.run("backup " + second.url)
	nodes := second.bringBack(must.Get(second.Admin.Map(t.Context())).Shards[0])
	second.expectDoubt(nodes...)
	second.run("backup " + second.url)
	second.await("stored ok")
}
