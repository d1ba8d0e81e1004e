package compat

import (
	"os"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/testing/must"
)

// Release 0.5 wrote this archive as it did formats-8-upgraded, but nobody has accepted the loss, and the map knows of a standby.
const flaggedArchive = "testdata/flagged/formats-8-upgraded.tar.gz"

func TestAnOpenLossAndAKnownStandbyOutlastTheUpgrade(t *testing.T) {
	t.Parallel()
	disk, m := open(t, must.Get(os.ReadFile(flaggedArchive)))
	c := start(t, disk, m, historyTakes)
	check := func(when string) {
		c.Run(5 * time.Second)
		if m := c.nodes[0].Map(); !m.HasOpenLoss() || !m.Coverage.MayBeReplaced() {
			t.Errorf("%s, the map has the losses %+v and the coverage %+v", when, m.Losses, m.Coverage)
		}
		if got := c.answerFor(intake.Text("email", "ada@example.com")); got.Status != answer.Stale || got.Value != payments {
			t.Errorf("%s, the email reads %+v", when, got)
		}
	}
	check("at the start")
	c.finishUpgrade()
	check("once the upgrade is finished")
}
