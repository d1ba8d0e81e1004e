package roundtrip

import (
	"errors"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/testing/must"
)

func (r *region) reboot() {
	for _, n := range r.Nodes {
		n.Kill()
		must.Succeed(r.t, n.ForgetWitness())
	}
	devtest.Restart(r.t, r.Nodes...)
	r.rebooted = true
}

func (r *region) awaitStatus(phrase string) {
	r.t.Helper()
	devtest.Eventually(r.t, func() error {
		if status := r.run("status"); !strings.Contains(status, phrase) {
			return errors.New(status)
		}
		return nil
	})
}

func TestRebootsUnderLoadFlagNeitherRegion(t *testing.T) {
	t.Parallel()
	first, second := startRegions(t, t.TempDir())
	second.startCallers()
	for _, each := range []*region{first, second, first} {
		second.awaitFollowing()
		each.reboot()
		first.await("stored ok")
	}
	first.expectSameEvents()
	if breaks := must.Get(first.Admin.Map(t.Context())).Coverage.Breaks; len(breaks) == 0 {
		t.Error("the map has no break")
	}
}

func TestAReplacedRegionThatHasRebootedLeavesItsGapToTheOperator(t *testing.T) {
	first, second := quietRegions(t, 3)
	if said := second.run("promote --yes"); !strings.Contains(said, "accept-loss") {
		t.Errorf("promote says only: %s", said)
	}
	second.awaitStatus("Its final backup brings them")
	first.reboot()
	first.startCommands()
	second.startCommands()
	second.awaitStatus("its final backup proves nothing")
	first.awaitStatus("its final backup proves nothing")
	second.await("stored stale backfilling")
	first.expectRefusal("accept-loss --yes", "this is a standby")
	second.run("accept-loss --yes")
	second.await("stored ok")
	first.awaitFollowing()
}
