package roundtrip

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/s3test"
)

func TestALeaseInAFolderStopsARegionThatIsCutOff(t *testing.T) {
	t.Parallel()
	first, second := leasedRegions(t, t.TempDir())
	cutOffAndReturn(first, second)

	must.Succeed(t, first.backup.Process.Kill())
	first.await("refused unavailable catching_up")
	first.awaitStatus("--lease off")
	first.run("promote --yes --lease off")
	first.await("stored ok")
}

func TestALeaseInS3StopsARegionThatIsCutOff(t *testing.T) {
	server := s3test.Start(t)
	first, second := leasedRegions(t, "s3://backups/lease")
	must.Succeed(t, server.Signal(syscall.SIGSTOP))
	first.await("refused unavailable catching_up")
	second.expectRefusal("promote --yes", "needs the lease")
	must.Succeed(t, server.Signal(syscall.SIGCONT))
	first.await("stored ok")
	cutOffAndReturn(first, second)
}

// leasedRegions returns a pair that has callers in both regions. Only the first's backup is told of the lease.
func leasedRegions(t *testing.T, lease string) (first, second *region) {
	t.Helper()
	first, second = startRegions(t, t.TempDir())
	second.startCallers()
	first.expectRefusal("backup "+first.url+" --lease "+lease, "--follow")
	must.Succeed(t, first.backup.Process.Kill())
	first.backup = first.follow("backup", first.url, "--lease", lease)
	second.awaitStatus("Lease:  " + lease)
	first.await("stored ok")
	return first, second
}

// cutOffAndReturn forces a promotion of which the first region can't hear, and then switches back. The recorder checks every value.
func cutOffAndReturn(first, second *region) {
	t := first.t
	first.killCommands()
	began := time.Now()
	if said := second.run("promote --yes --backup " + t.TempDir()); !strings.Contains(said, "renews its lease") {
		t.Errorf("promote says only: %s", said)
	}
	t.Logf("the forced promotion took %v", time.Since(began))
	if got := first.recorder.call(first.Nodes[0].Addr, 0, true); got.outcome != "refused" {
		t.Errorf("in the replaced region, an event was %v", got)
	}
	devtest.Eventually(t, func() error {
		if got := first.recorder.call(first.Nodes[0].Addr, 0, false); got.Status != "stale" {
			return fmt.Errorf("in the replaced region, a value is %v", got)
		}
		return nil
	})
	second.await("stored stale backfilling")
	first.startCommands()
	second.await("stored ok")
	first.awaitFollowing()

	second.run("demote")
	began = time.Now()
	first.run("promote")
	t.Logf("the planned promotion took %v", time.Since(began))
	first.await("stored ok")
}
