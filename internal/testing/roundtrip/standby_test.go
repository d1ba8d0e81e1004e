package roundtrip

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/replica/explain"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/s3test"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

// A region is a cluster, its backup, and the two commands that run beside it.
type region struct {
	rebooted bool
	*devcluster.Cluster
	t               *testing.T
	url             string
	other           *region
	backup, restore *exec.Cmd
	recorder        *recorder
	stopCalling     func()
}

// startRegions returns an active cluster, and a standby with more shards. Each follows the other, and has callers.
func startRegions(t *testing.T, place string) (first, second *region) {
	t.Helper()
	return startRegionsOf(t, place, 3)
}

func startRegionsOf(t *testing.T, place string, activeNodes int) (first, second *region) {
	t.Helper()
	dir, r := t.TempDir(), &recorder{t: t, feature: "card_auths", checked: map[string]int{}}
	file := writeFile(t, filepath.Join(dir, "features.yaml"), []byte(features))
	first = &region{Cluster: devtest.Start(t, devcluster.Options{Nodes: activeNodes, Features: file}), t: t, url: place + "/first", recorder: r}
	writeFile(t, filepath.Join(dir, "credentials", security.SecretFile), readFile(t, first.CredentialsFile(security.SecretFile)))
	second = &region{Cluster: devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 2, Dir: dir, Standby: true}), t: t, url: place + "/second", recorder: r}
	first.other, second.other = second, first
	for _, each := range []*region{first, second} {
		each.startCommands()
	}
	first.startCallers()
	return first, second
}

func (r *region) follow(command, url string, flags ...string) *exec.Cmd {
	cmd := exec.CommandContext(r.t.Context(), devtest.Binary(r.t), append([]string{command, url, "--follow", "--addr", r.Nodes[0].Addr}, flags...)...)
	cmd.Stderr, cmd.Env = r.t.Output(), append(os.Environ(), "VELOCITY_LOG_LEVEL=warn")
	must.Succeed(r.t, cmd.Start())
	r.t.Cleanup(func() { _ = cmd.Wait() }) // the test's end has killed it
	return cmd
}

func (r *region) startCommands() {
	r.backup, r.restore = r.follow("backup", r.url), r.follow("restore", r.other.url)
}

func (r *region) killCommands() {
	must.Succeed(r.t, r.backup.Process.Kill())
	must.Succeed(r.t, r.restore.Process.Kill())
}

func (r *region) startCallers() {
	r.stopCalling = r.recorder.flood([]string{r.Nodes[0].Addr, r.Nodes[1].Addr, r.Nodes[2].Addr})
}

func (r *region) run(command string) string {
	return velocity(r.t, r.Nodes[1], strings.Fields(command)...).Stdout
}

func (r *region) expectRefusal(command, phrase string) {
	r.t.Helper()
	if got := devtest.Run(r.t, append(strings.Fields(command), "--addr", r.Nodes[1].Addr)...); got.Code != 1 || !strings.Contains(got.Stderr, phrase) {
		r.t.Fatalf("%s gave %+v", command, got)
	}
}

func (r *region) expectExplained(status answer.Status, reason answer.Reason) {
	r.t.Helper()
	var got explain.Report
	must.Succeed(r.t, json.Unmarshal([]byte(r.run("explain card_auths card=c --json")), &got))
	stale, text := status == answer.Stale, r.run("explain card_auths card=c")
	if got.Status != status || got.Reason != reason || got.AgeMS > 0 != stale || strings.Contains(text, "stale") != stale {
		r.t.Errorf("a value that is %s %s is explained as %+v, and as %s", status, reason, got, text)
	}
}

// await waits until an event gets such an outcome, status and reason.
func (r *region) await(want string) {
	r.t.Helper()
	devtest.Eventually(r.t, func() error {
		if got := r.recorder.call(r.Nodes[2].Addr, 0, true); strings.TrimSpace(got.String()) != want {
			return fmt.Errorf("an event was %v, not %s", got, want)
		}
		return nil
	})
}

// awaitFollowing waits until a standby vouches for all that has been acknowledged by now.
func (r *region) awaitFollowing() {
	r.t.Helper()
	now := time.Now()
	devtest.Eventually(r.t, func() error {
		got := r.recorder.call(r.Nodes[2].Addr, 0, true)
		if got.String() != "refused stale standby" || time.Since(now).Milliseconds() < got.AgeMS {
			return fmt.Errorf("an event was %v, %d ms old", got, got.AgeMS)
		}
		return nil
	})
}

// expectSameEvents stops the callers of an active cluster and its standby. It then finds that nothing is lost, and that nothing echoes.
func (r *region) expectSameEvents() {
	r.t.Helper()
	r.stopCalling()
	r.other.stopCalling()
	r.other.awaitFollowing()
	r.expectExplained("ok", "")
	r.other.expectExplained("stale", "standby")
	if ours, theirs := exportedEvents(r.t, r.Nodes[0]), exportedEvents(r.t, r.other.Nodes[0]); !slices.Equal(ours, theirs) {
		r.t.Errorf("the active cluster has %d events, and the standby %d", len(ours), len(theirs))
	}
	for card := range recordedCards {
		if got := r.recorder.call(r.Nodes[0].Addr, card, false); got.Status != "ok" {
			r.t.Errorf("card %d reads %v", card, got)
		}
	}
	for _, each := range []*region{r.other, r} {
		each.killCommands()
		each.run("backup " + each.url)
	}
	if r.rebooted { // it loads its own events of that time once more, which its killed restore may not have finished
		r.run("restore " + r.other.url)
		r.run("backup " + r.url)
	}
	for _, each := range []*region{r.other, r} {
		if report := each.run("restore "+each.other.url) + each.run("backup "+each.url); !strings.Contains(report, "Loaded 0 ") || !strings.Contains(report, "Added 0 ") {
			r.t.Errorf("with no callers, events still travel: %s", report)
		}
	}
}

func TestTwoRegionsTakeTurnsThroughAFolder(t *testing.T) {
	t.Parallel()
	takeTurns(t, t.TempDir(), func() {})
}

func TestTwoRegionsTakeTurnsThroughS3(t *testing.T) {
	server := s3test.Start(t)
	takeTurns(t, "s3://backups", func() {
		must.Succeed(t, server.Signal(syscall.SIGSTOP))
		time.Sleep(3 * time.Second)
		must.Succeed(t, server.Signal(syscall.SIGCONT))
	})
}

func takeTurns(t *testing.T, place string, stall func()) {
	first, second := startRegions(t, place)
	step := first.recorder.logStep
	second.startCallers()
	second.awaitFollowing()
	stall()
	second.awaitFollowing()
	second.expectRefusal("promote", "--yes")
	second.expectRefusal("import "+writeLines(t, traffic(1, 10, time.Hour)), "standby")
	step("the standby follows")

	first.run("demote")
	if got := first.recorder.call(first.Nodes[0].Addr, 0, true); got.outcome != "refused" || got.Status == "ok" {
		t.Errorf("after the demotion, an event was %v", got)
	}
	step("the first is demoted")
	second.run("promote")
	second.await("stored ok")
	step("the second is promoted")
	first.expectRefusal("promote", "--yes")
	first.awaitFollowing()

	second.killCommands()
	time.Sleep(time.Second) // so that it takes events which no backup has
	second.stopCalling()
	for _, n := range second.Nodes {
		n.Kill()
	}
	step("the second is killed")
	first.run("promote --yes")
	first.await("stored stale backfilling")
	first.expectExplained("stale", "backfilling")
	step("the first is promoted by force")

	for _, n := range second.Nodes {
		must.Succeed(t, n.Start())
	}
	second.startCommands()
	first.await("stored ok")
	second.startCallers()
	second.awaitFollowing()
	step("the second has returned")
	first.expectSameEvents()
}

func TestAStandbyFollowsThroughChangesAndKills(t *testing.T) {
	t.Parallel()
	first, second := startRegions(t, t.TempDir())
	second.startCallers()
	first.run("import " + writeLines(t, traffic(100, 3000, 20*24*time.Hour)))
	more := strings.Replace(features, "fields: {", "fields: {till: key, ", 1) + "  - {name: tills, events: auth, by: till, window: 1s}\n"
	for _, change := range []func(){
		func() { first.run("shards 2") },
		func() { second.run("shards 3") },
		func() { first.run("erase --yes device=device1") },
		func() {
			first.run("features apply " + writeFile(t, filepath.Join(t.TempDir(), "more.yaml"), []byte(more)))
		},
		func() { first.killCommands(); first.startCommands() },
		func() { second.killCommands(); second.startCommands() },
		func() { second.Nodes[0].Kill(); second.awaitFollowing(); devtest.Restart(t, second.Nodes[0]) },
		func() {
			first.Nodes[0].Pause()
			second.awaitFollowing()
			second.awaitFollowing()
			first.Nodes[0].Resume()
		},
		func() { first.run("shards 1") },
	} {
		change()
		second.awaitFollowing()
		first.recorder.logStep("a change")
	}
	record(t, first.Nodes[0], []body{{"with-till", "auth", time.Now().UnixMilli(), map[string]any{"till": "t"}}})
	first.run("erase --wait")
	second.run("erase --wait")
	first.expectSameEvents()
	if rows := strings.Join(exportedEvents(t, second.Nodes[0]), "\n"); !strings.Contains(rows, `"till":`) {
		t.Error("the standby lacks the new field")
	}
}

func TestAReplayOfWhatALostRegionTookUndoesNoErasure(t *testing.T) {
	t.Parallel()
	first, second := startRegions(t, t.TempDir())
	second.awaitFollowing()
	first.stopCalling()
	first.killCommands()
	send := func(to *region, id, card string) error {
		timeless := map[string]any{"id": id, "type": "auth", "fields": map[string]string{"card": card}}
		return post(to.Nodes[0], "/v1/events?timeout_ms=30000", timeless, new(any))
	}
	must.Succeed(t, send(first, "lost", "erased"))
	second.run("promote --yes")
	second.run("erase --yes card=erased")
	if err := send(second, "lost", "erased"); err == nil || !strings.Contains(err.Error(), "503") {
		t.Errorf("a replay that can't be told from a new event got %v", err)
	}
	must.Succeed(t, send(second, "other", "kept"))

	first.backup = first.follow("backup", first.url)
	second.await("stored ok")
	must.Succeed(t, send(second, "lost", "erased"))
	must.Succeed(t, send(second, "new", "erased"))
	second.run("erase --wait")
	second.run("recompute")
	if got := read(t, second.Nodes[0], "card_auths", "card", "erased"); got != "1" {
		t.Errorf("with one event since its erasure, the card reads %s", got)
	}
}

func TestAPromotedStandbyServesWhatItsSourceAcceptedAsLost(t *testing.T) {
	t.Parallel()
	first, second := startRegions(t, t.TempDir())
	second.awaitFollowing()
	first.stopCalling()
	more := strings.Replace(features, "fields: {", "fields: {till: key, ", 1) + "  - {name: tills, events: auth, by: till, window: 7d}\n"
	first.run("features apply " + writeFile(t, filepath.Join(t.TempDir(), "more.yaml"), []byte(more)))
	record(t, first.Nodes[0], []body{{"with-till", "auth", time.Now().UnixMilli(), map[string]any{"till": "t"}}})
	awaitWaiting := func(code int) {
		devtest.Eventually(t, func() error {
			if got := devtest.Run(t, "accept-loss", "--addr", second.Nodes[1].Addr); got.Code != code { // which only lists what waits
				return fmt.Errorf("the standby says: %s", got.Stdout)
			}
			return nil
		})
	}
	awaitWaiting(1)
	first.run("accept-loss --yes")
	awaitWaiting(0)
	first.run("demote")
	second.run("promote")
	second.await("stored ok")
	if got := read(t, second.Nodes[2], "tills", "till", "t"); got != "1" {
		t.Errorf("the new feature reads %s", got)
	}
}
