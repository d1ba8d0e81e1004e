package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize/english"

	"example.com/velocity/internal/ops/admin"
)

type acceptRiskCommand struct {
	clusterFlags
	reportFlags
	Shards  []string `arg:"" name:"shard" help:"The shards' numbers, \"control\", or \"all\"."`
	Stopped []string `help:"Nodes that don't answer, and that you know to be stopped and not just out of reach." placeholder:"NAME" env:"-"`
	Yes     bool     `help:"Confirm that acknowledged events may be lost." env:"-"`
}

func (*acceptRiskCommand) Help() string {
	return `A shard that can't prove that it holds every acknowledged event waits, and "velocity status" says for what. Bring the missing nodes back if you can. If they are gone for good, this makes the shard go on with what it has: values that may lack events are then stale, until their windows have passed the loss, or until "velocity import --complete" or "velocity accept-loss". Shards that aren't waiting are left alone. If the nodes that don't answer are enough to be running a shard by themselves, make sure that they are stopped, and name them in --stopped.

Examples:

	velocity accept-risk 3 17 --yes
	velocity accept-risk all --yes --stopped n4,n5`
}

func (c *acceptRiskCommand) Run(ctx context.Context) error {
	if !c.Yes {
		return errors.New("acknowledged events may be lost for good; add --yes if you accept that")
	}
	client, err := c.admin()
	if err != nil {
		return err
	}
	report, err := client.AcceptRisk(ctx, c.Shards, c.Stopped...)
	if err != nil {
		return err
	}
	err = c.print(report, func() { printAccepted(report) })
	if err == nil && len(report.Shards) == 0 {
		err = errors.New("no shard was resumed")
	}
	return err
}

func printAccepted(report *admin.AcceptRisk) {
	fmt.Printf("Accepted the risk for %s that waited. \"velocity status\" shows when they serve.\n",
		english.Plural(len(report.Shards), "shard", ""))
	printFailures("Not accepted", report.Failures)
}
