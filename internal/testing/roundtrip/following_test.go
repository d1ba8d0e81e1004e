package roundtrip

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/ops/backup"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

func TestABackupFollowsAClusterThroughChangesAndKills(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	place, before := filepath.Join(dir, "backup"), writeFile(t, filepath.Join(dir, "before.yaml"), []byte(features))
	after := writeFile(t, filepath.Join(dir, "after.yaml"), []byte(features+"  - {name: device_least, events: auth, by: device, window: 30d, min: amount}\n"))
	source := devtest.Start(t, devcluster.Options{Nodes: 3, Shards: 2, Features: before})
	node, seed := source.Nodes[1], uint64(0)
	follow := func() *exec.Cmd {
		command := exec.CommandContext(t.Context(), devtest.Binary(t), "backup", place, "--follow", "--addr", source.Nodes[0].Addr)
		command.Stderr = t.Output()
		must.Succeed(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() }) // the test's end has killed it
		return command
	}
	send := func() {
		seed++
		record(t, node, traffic(seed, 300, liveAges...))
	}
	follower := follow()
	importTraffic(t, node, traffic(100, 3000, 20*24*time.Hour))
	awaitBackup(t, place)
	for _, command := range []string{"shards 3", "erase --yes device=device1", "features apply " + after, "shards 1", "erase --wait"} {
		var sending sync.WaitGroup
		sending.Go(send)
		velocity(t, node, strings.Fields(command)...)
		sending.Wait()
	}
	must.Succeed(t, follower.Process.Kill())
	send()
	follower = follow()
	awaitBackup(t, place)
	source.Nodes[0].Kill()
	send()
	awaitBackup(t, place)
	must.Succeed(t, follower.Process.Signal(syscall.SIGTERM))
	must.Succeed(t, follower.Wait())

	writeFile(t, filepath.Join(dir, "restored", "credentials", security.SecretFile), readFile(t, source.CredentialsFile(security.SecretFile)))
	restored := devtest.Start(t, devcluster.Options{
		Nodes: 1, Shards: 4, Features: filepath.Join(place, backup.FeaturesName), Dir: filepath.Join(dir, "restored"),
	}).Nodes[0]
	velocity(t, restored, "restore", place)
	if got := read(t, restored, "card_auths", "card", "card1"); got != "backfilling" {
		t.Errorf("a window that reaches past the backup reads %s", got)
	}
	velocity(t, restored, "accept-loss", "--yes")
	velocity(t, restored, "restore", place) // which has nothing to do, and so flags nothing
	velocity(t, restored, "erase", "--wait")
	if got, want := exportedEvents(t, restored), exportedEvents(t, node); !slices.Equal(got, want) {
		t.Errorf("the %d restored events are not the source's %d", len(got), len(want))
	}
	values := func(n *devcluster.Node) (all []string) {
		velocity(t, n, "recompute")
		for i := range 5 {
			all = append(all, read(t, n, "card_auths", "card", fmt.Sprint("card", i+1)), read(t, n, "device_least", "device", fmt.Sprint("device", i+1)))
		}
		return all
	}
	devtest.Restart(t, source.Nodes[0])
	if got, want := values(restored), values(node); !slices.Equal(got, want) || got[3] != "-3" {
		t.Errorf("the restored values are %v, not %v", got, want)
	}
}

// awaitBackup waits until a backup says that it has all that is acknowledged by now.
func awaitBackup(t *testing.T, place string) {
	t.Helper()
	now := time.Now().UnixMilli()
	devtest.Eventually(t, func() error {
		var manifest struct {
			Backup struct {
				Whole struct{ Note transfer.ExportNote }
			}
		}
		text, err := os.ReadFile(filepath.Join(place, "manifest.json"))
		if err != nil || json.Unmarshal(text, &manifest) != nil || manifest.Backup.Whole.Note.AsOf <= now {
			return fmt.Errorf("the backup is %d ms behind", now-manifest.Backup.Whole.Note.AsOf)
		}
		return nil
	})
}
