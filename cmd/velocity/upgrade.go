package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/ops/backup"
	"example.com/velocity/internal/ops/objects"
)

// standbyShowsWithin is how long a following backup may take to show that a standby has finished its upgrade.
const standbyShowsWithin = 5 * time.Second

type upgradeCommand struct {
	Finish finishUpgradeCommand `cmd:"" help:"Turn on a new release's formats, once every node runs it."`
}

func (*upgradeCommand) Help() string {
	return `First restart the nodes one at a time with the new binary. Until the upgrade is finished they write only the earlier release's formats, so any of them can go back. Afterwards none can.

Examples:

	velocity upgrade finish`
}

type finishUpgradeCommand struct {
	clusterFlags
	reportFlags
	Yes bool `help:"Finish even if that makes features unavailable, since this cluster may lack events from before it was promoted." env:"-"`
}

// check refuses a finish that would do more than the operator expects.
func (c *finishUpgradeCommand) check(ctx context.Context, m *cluster.Map) error {
	if flagged := control.FlaggedByFinish(m, time.Now().UnixMilli()); len(flagged) > 0 && !c.Yes {
		return fmt.Errorf(`finishing would make %s unavailable, since this cluster has run release 0.5 or earlier, and may lack events from before it was promoted. `+
			`First run "velocity restore" on the backup of the region that it replaced, and then this again. `+
			`If there is none, or that restore is refused, add --yes, and then run "velocity accept-loss" or import the history`, strings.Join(flagged, ", "))
	}
	return backup.CheckStandbysFinished(ctx, m, objects.Open, standbyShowsWithin)
}

func (c *finishUpgradeCommand) Run(ctx context.Context) error {
	m, err := ask(ctx, &c.clusterFlags, (*admin.Client).Map)
	if err == nil {
		err = c.check(ctx, m)
	}
	if err == nil {
		m, err = ask(ctx, &c.clusterFlags, (*admin.Client).FinishUpgrade)
	}
	if err != nil {
		return err
	}
	report := struct {
		ClusterVersion version.Cluster `json:"cluster_version"`
	}{m.Active}
	return c.print(report, func() { fmt.Printf("Cluster version %d is active, the newest that the nodes speak.\n", m.Active) })
}

func printUpgrade(s *admin.Status) {
	upgraded := 0
	for _, n := range s.Nodes {
		if n.Speaks > s.ClusterVersion {
			upgraded++
		}
	}
	if upgraded > 0 {
		fmt.Printf("\n%d of %d nodes run a newer release, and can still go back to the one just before it. Once all do, run \"velocity upgrade finish\".\n", upgraded, len(s.Nodes))
	}
}
