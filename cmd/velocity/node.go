package main

import (
	"context"
	"fmt"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/admin"
)

type nodeCommand struct {
	Drain   drainCommand   `cmd:"" help:"Move a node's seats to the others. It stays a member."`
	Undrain undrainCommand `cmd:"" help:"Call off a drain or a removal, so that the node takes seats again."`
	Remove  removeCommand  `cmd:"" help:"Drain a node, dead or alive, and then drop it from the cluster."`
	Replace replaceCommand `cmd:"" help:"Remove a node, and give its seats to one that has joined."`
}

func (*nodeCommand) Help() string {
	return `A node joins with "velocity serve --join". A change that would cost a shard its majority, or put a majority in one zone, is refused. Once accepted, a change goes on even if the command is interrupted. It exits 1 if another command calls the change off or takes its place.

Examples:

	velocity node drain n4
	velocity node remove n4
	velocity node remove n7 --onward
	velocity node replace n2 n5 --no-wait`
}

type nodeFlags struct {
	clusterFlags
	reportFlags
	Name   string `arg:"" help:"The node's name."`
	NoWait bool   `help:"Return once the change is accepted, without waiting for the seats to move." env:"-"`
}

type (
	drainCommand   struct{ nodeFlags }
	undrainCommand struct{ nodeFlags }
	removeCommand  struct {
		nodeFlags
		Onward bool `help:"Also remove the nodes whose names end in a higher number, all in one change. None need be a member." env:"-"`
		// IfResolves lets the chart's hook pass without a working cluster, if a rollback deletes no pod.
		IfResolves string `help:"The node's address. Succeed without a cluster if neither its host name nor a later node's exists." hidden:"" env:"-"`
	}
	replaceCommand struct {
		nodeFlags
		With string `arg:"" name:"new" help:"The name of the node that takes its place."`
	}
)

func (c *drainCommand) Run(ctx context.Context) error {
	return c.change(ctx, admin.NodeChange{Action: admin.Drain, Name: c.Name})
}

func (c *undrainCommand) Run(ctx context.Context) error {
	return c.change(ctx, admin.NodeChange{Action: admin.Undrain, Name: c.Name})
}

func (c *removeCommand) Run(ctx context.Context) error {
	if c.IfResolves != "" && !c.rollbackDeletesNodes(ctx, mayResolve) {
		fmt.Printf("Found no node from %s onward, so none is removed.\n", c.Name)
		return nil
	}
	return c.change(ctx, admin.NodeChange{Action: admin.Remove, Name: c.Name, Onward: c.Onward})
}

func (c *replaceCommand) Run(ctx context.Context) error {
	return c.change(ctx, admin.NodeChange{Action: admin.Replace, Name: c.Name, With: c.With})
}

func (f *nodeFlags) change(ctx context.Context, change admin.NodeChange) error {
	client, err := f.admin()
	if err != nil {
		return err
	}
	m, err := client.ChangeNode(ctx, change)
	if err != nil {
		return err
	}
	if !change.Onward {
		return f.follow(ctx, change, m)
	}
	for _, name := range control.Onward(m, change.Name) {
		if err := f.follow(ctx, admin.NodeChange{Action: admin.Remove, Name: name}, m); err != nil {
			return err
		}
	}
	return nil
}

// follow reports on one node, from the map that accepted its change until it has ended.
func (f *nodeFlags) follow(ctx context.Context, change admin.NodeChange, m *cluster.Map) error {
	leaver, maps, statuses := newLeaver(change, m), poller{flags: f.clusterFlags}, poller{flags: f.clusterFlags}
	for shown := ""; ; {
		report, err := leaver.report(m)
		if err != nil {
			return err
		}
		if report.emptied() {
			report.Needed = leaver.isNeeded(m, statuses.status(ctx, m))
		}
		if !report.underWay() || f.NoWait {
			return f.print(report, func() { fmt.Println(report) })
		}
		if line := report.String(); line != shown && !f.JSON {
			shown = line
			fmt.Println(line)
		}
		if m, err = maps.poll(ctx, m); err != nil {
			return err
		}
	}
}

func printPlacement(p admin.Placement) {
	var moves []string
	for _, move := range p.Moves {
		moves = append(moves, fmt.Sprintf("Moving shard %s from %s to %s", admin.ShardName(move.Shard), move.From, move.To))
	}
	printSome(moves)
	if p.Outage {
		fmt.Println("\nToo many nodes are down or can't store for any to be replaced unasked. Use \"velocity node remove\" on those that won't recover.")
	}
	printShardCount(p)
}
