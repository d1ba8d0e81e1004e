package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize/english"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/ops/current"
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
	client, view, err := c.historyClient(ctx, current.ToChange, admin.DefaultPatience)
	if err != nil {
		return err
	}
	report := struct {
		Uncovered []admin.Uncovered `json:"uncovered"`
		Accepted  bool              `json:"accepted"`
	}{Uncovered: admin.FindUncovered(view.Map, view.Clock.Now())}
	switch {
	case len(report.Uncovered) == 0:
		return c.print(report, func() { fmt.Println("No feature waits for a gap to pass.") })
	case view.Map.Coverage.Standby != nil && c.Yes:
		return control.ErrStandbysGaps
	case !c.Yes:
		return errors.Join(c.print(report, func() { printRollout(admin.Rollout{Uncovered: report.Uncovered}) }),
			errors.New("these features would read ok and may be too low; add --yes if you accept that"))
	}
	if _, err := client.TakeNote(ctx, control.Note{}, view.Map.Features.Version); err != nil {
		return err
	}
	time.Sleep(mapSpreads)
	report.Accepted = true
	return c.print(report, func() {
		fmt.Printf("Accepted the loss for %s that waited.\n", english.Plural(len(report.Uncovered), "feature", ""))
	})
}
