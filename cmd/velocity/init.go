package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"example.com/velocity/internal/ops/admin"
)

type initCommand struct {
	clusterFlags
	reportFlags
	Standby bool          `help:"Found it as a standby, which takes no events, and waits for velocity restore." env:"-"`
	Timeout time.Duration `help:"How long to wait for the nodes." default:"5m" env:"-"`
}

func (*initCommand) Help() string {
	return `Nodes with empty folders can't tell a new cluster from one that has lost its disks, so they store and answer nothing until this has run. Run it once, when you set a cluster up. Keep it out of start-up scripts: after the loss of every disk, it would start the counts again from zero. On a cluster that is founded already, it changes nothing.

Examples:

	velocity init --addr 10.0.0.1:7400 --ca creds/ca.pem --token-file creds/admin.token`
}

func (c *initCommand) Run(ctx context.Context) error {
	client, err := c.admin()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	var said string
	report, err := client.Init(ctx, admin.InitOptions{Standby: c.Standby}, func(forWhat string) error {
		if forWhat != said {
			said = forWhat
			fmt.Fprintf(os.Stderr, "Waiting for %s.\n", forWhat)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return c.print(report, func() {
		switch {
		case report.New && c.Standby:
			fmt.Println(`Founded a standby. Its values are unavailable until "velocity restore" has loaded a backup.`)
		case report.New:
			fmt.Println("Founded a new cluster.")
		default:
			fmt.Println("The cluster is founded already. Nothing was changed.")
		}
	})
}
