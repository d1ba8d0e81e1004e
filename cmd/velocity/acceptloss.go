package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/rpc"
)

type acceptLossCommand struct {
	clusterFlags
	reportFlags
	Yes bool `help:"Confirm that the features which wait may be too low." env:"-"`
}

func (*acceptLossCommand) Help() string {
	return `A feature whose window reaches into a gap in its history, such as the time between a backup and its restore, is flagged until the window has passed the gap. If you have the missing events, load them with "velocity import --complete". If they are gone for good, this serves those features with what the cluster has: counts may then be too low, and are no longer flagged. Without --yes it only lists them. A standby refuses it, and follows the active cluster.

Examples:

	velocity accept-loss
	velocity accept-loss --yes`
}

func (c *acceptLossCommand) Run(ctx context.Context) error {
	client, view, err := c.historyClient(ctx, current.ToChange, rpc.DefaultPatience)
	if err != nil {
		return err
	}
	report := struct {
		Uncovered []admin.Uncovered `json:"uncovered"`
		Accepted  bool              `json:"accepted"`
		InForce   map[string]string `json:"features_in_force,omitempty"`
	}{Uncovered: admin.FindUncovered(view.Map, view.Clock.Now())}
	if view.Map.HasOpenLoss() {
		report.InForce = rulesOf(view.Map.LatestFeatures())
	}
	switch {
	case len(report.Uncovered) == 0:
		return c.print(report, func() { fmt.Println("No feature waits for a gap to pass.") })
	case view.Map.Coverage.Standby != nil && c.Yes:
		return control.ErrStandbysGaps
	case !c.Yes:
		return errors.Join(c.print(report, func() {
			printRollout(admin.Rollout{Uncovered: report.Uncovered})
			printMayBeUndone(report.InForce)
		}),
			errors.New("these features would read ok and may be too low; add --yes if you accept that"))
	}
	if _, err := client.TakeNote(ctx, control.Note{}, view.Map.Features.Version); err != nil {
		return err
	}
	time.Sleep(mapSpreads)
	report.Accepted = true
	return c.print(report, func() {
		fmt.Printf("Accepted the loss for %s that waited.\n", english.Plural(len(report.Uncovered), "feature", ""))
		printMayBeUndone(report.InForce)
	})
}

func rulesOf(defs *feature.Set) map[string]string {
	rules := map[string]string{}
	for _, f := range defs.Features {
		rules[f.Name] = f.Rule()
	}
	return rules
}

// printMayBeUndone takes the features' rules by name, or nil if the cluster has lost no disks' data.
func printMayBeUndone(inForce map[string]string) {
	if inForce == nil {
		return
	}
	fmt.Println("\nThe loss may have undone the latest changes. Repeat every erasure from around that time.")
	fmt.Println(`These features are in force. If they aren't your file's, run "velocity features apply" again.`)
	for _, name := range slices.Sorted(maps.Keys(inForce)) {
		fmt.Printf("  %s: %s\n", name, inForce[name])
	}
}
