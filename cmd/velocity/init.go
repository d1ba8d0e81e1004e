package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"example.com/velocity/internal/ops/admin"
)

type initCommand struct {
	clusterFlags
	reportFlags
	Standby         bool          `help:"Found it as a standby, which takes no events, and waits for velocity restore." env:"-" xor:"as"`
	AwaitingHistory bool          `help:"Flag each window until it has passed the founding, or until import --complete." env:"-" xor:"as"`
	Again           bool          `help:"Found it though init has founded a cluster of this name before. Its counts start from zero." env:"-"`
	NoteDir         string        `help:"Where init notes the clusters that it has founded (default: the folder of --ca)." type:"existingdir" placeholder:"DIR"`
	Timeout         time.Duration `help:"How long to wait for the nodes." default:"5m" env:"-"`
}

func (*initCommand) Help() string {
	return `Nodes with empty folders can't tell a new cluster from one that has lost its disks, so they store and answer nothing until this has run. Run it once, when you set a cluster up. After the loss of every disk, it would start the counts again from zero. So it leaves a note beside its credentials, and founds no second cluster of that name without --again, --standby or --awaiting-history. Without TLS, it keeps a note only in --note-dir. On a cluster that is founded already, it changes nothing.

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
	options, notes := admin.InitOptions{Standby: c.Standby, AwaitsHistory: c.AwaitingHistory}, c.notes()
	if notes != "" && !c.Again && !c.Standby && !c.AwaitingHistory { // those two flag what they lack
		options.MayFound = notes.checkFirst
	}
	var said string
	report, err := client.Init(ctx, options, func(forWhat string) error {
		if forWhat != said {
			said = forWhat
			fmt.Fprintf(os.Stderr, "Waiting for %s.\n", forWhat)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if notes != "" {
		if err := notes.add(ctx, client); err != nil && report.New {
			fmt.Fprintf(os.Stderr, "Warning: there is no note of this cluster, so nothing stops a later init on emptied nodes: %v\n", err)
		}
	}
	return c.print(report, func() {
		switch {
		case report.New && c.Standby:
			fmt.Println(`Founded a standby. Its values are unavailable until "velocity restore" has loaded a backup.`)
		case report.New && c.AwaitingHistory:
			fmt.Println(`Founded a cluster that awaits its history. Send it your events from now on, and load the earlier ones with "velocity import --complete".`)
		case report.New:
			fmt.Println("Founded a new cluster.")
		default:
			fmt.Println("The cluster is founded already. Nothing was changed.")
		}
	})
}

func (c *initCommand) notes() foundingNotes {
	if c.NoteDir == "" && c.CA != "" {
		return foundingNotes(filepath.Dir(c.CA))
	}
	return foundingNotes(c.NoteDir)
}
