package main

import (
	"context"
	"errors"
	"fmt"

	"example.com/velocity/internal/ops/admin"
)

type recomputeCommand struct {
	clusterFlags
	reportFlags
}

func (*recomputeCommand) Help() string {
	return `Nodes do this by themselves on a schedule. The result covers every event acknowledged before the command began. Exits 1 unless a majority of every shard's replicas recomputed.

Examples:

	velocity recompute
	velocity recompute --addr 10.0.0.1:7400 --ca creds/ca.pem --token-file creds/admin.token`
}

func (c *recomputeCommand) Run(ctx context.Context) error {
	report, err := ask(ctx, &c.clusterFlags, (*admin.Client).Recompute)
	if err != nil {
		return err
	}
	err = c.print(report, func() {
		fmt.Printf("Recomputed %s in %v.\n", replicasOfShards(report.Replicas, report.Shards), milliseconds(report.TookMS))
		printFailures("Not recomputed", report.Failures)
	})
	if err == nil && !report.OK {
		err = errors.New("some shards weren't recomputed on a majority of their replicas")
	}
	return err
}
