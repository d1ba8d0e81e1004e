package roundtrip

import (
	"errors"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
)

// regionsWithACard returns a pair in which the standby has a payment of the card "erased", and the active cluster knows of the standby.
func regionsWithACard(t *testing.T) (active, standby *region) {
	t.Helper()
	active, standby = startRegions(t, t.TempDir())
	active.stopCalling()
	payment := map[string]any{"id": "old", "type": "auth", "fields": map[string]string{"card": "erased"}}
	must.Succeed(t, post(active.Nodes[0], "/v1/events?timeout_ms=30000", payment, new(any)))
	standby.awaitFollowing()
	devtest.Eventually(t, func() error {
		if !strings.Contains(active.run("erase"), "Every standby has 0") {
			return errors.New("the active cluster knows of no standby")
		}
		return nil
	})
	return active, standby
}

func TestAnErasureThatHasReturnedOutlastsAForcedPromotion(t *testing.T) {
	t.Parallel()
	active, standby := regionsWithACard(t)
	active.run("erase --yes card=erased")
	active.killCommands()
	standby.killCommands()
	if got := standby.run("erase"); !strings.Contains(got, "1 stored") {
		t.Fatalf("the standby says: %s", got)
	}
	standby.run("promote --yes")
	if got := devtest.Run(t, "erase", "card=erased", "--addr", standby.Nodes[0].Addr); !strings.Contains(got.Stdout, "No stored event would lose anything") {
		t.Errorf("a preview on the promoted cluster gives %+v", got)
	}
}

func TestAnErasureThatCannotReachTheStandbyFailsAndIsCountedOnceItHas(t *testing.T) {
	t.Parallel()
	active, _ := regionsWithACard(t)
	must.Succeed(t, active.backup.Process.Kill())
	active.expectRefusal("erase --yes card=erased", "a standby has yet to show that it has it")
	active.backup = active.follow("backup", active.url)
	devtest.Eventually(t, func() error {
		if got := active.run("erase"); !strings.Contains(got, "Every standby has 1") {
			return errors.New(got)
		}
		return nil
	})
}

func TestAnErasureOnAStandbySucceedsOnlyWhileTheActiveClusterRestoresIt(t *testing.T) {
	t.Parallel()
	active, standby := regionsWithACard(t)
	standby.run("erase --yes card=erased")
	if got := active.run("erase"); strings.Contains(got, " 0 stored") {
		t.Errorf("the active cluster says: %s", got)
	}
	must.Succeed(t, active.restore.Process.Kill())
	standby.expectRefusal("erase --yes card=another", "the active cluster may lack it")
}
