package main

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize/english"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/admin"
)

const (
	departurePoll = 250 * time.Millisecond
	mapTimeout    = 2 * time.Second
)

type nodeCommand struct {
	Drain   drainCommand   `cmd:"" help:"Move a node's seats to the others. It stays a member."`
	Undrain undrainCommand `cmd:"" help:"Call off a drain or a removal, so that the node takes seats again."`
	Remove  removeCommand  `cmd:"" help:"Drain a node, dead or alive, and then drop it from the cluster."`
	Replace replaceCommand `cmd:"" help:"Remove a node, and give its seats to one that has joined."`
}

func (*nodeCommand) Help() string {
	return `A node joins with "velocity serve --join". A change that would cost a shard its majority, or put a majority in one zone, is refused. Once accepted, a change goes on even if the command is interrupted.

Examples:

	velocity node drain n4
	velocity node remove n4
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
	removeCommand  struct{ nodeFlags }
	replaceCommand struct {
		nodeFlags
		With string `arg:"" name:"new" help:"The name of the node that takes its place."`
	}
)

func (c *drainCommand) Run(ctx context.Context) error   { return c.change(ctx, admin.Drain, "") }
func (c *undrainCommand) Run(ctx context.Context) error { return c.change(ctx, admin.Undrain, "") }
func (c *removeCommand) Run(ctx context.Context) error  { return c.change(ctx, admin.Remove, "") }
func (c *replaceCommand) Run(ctx context.Context) error { return c.change(ctx, admin.Replace, c.With) }

// A nodeReport says how far a node's departure has got.
type nodeReport struct {
	Name    string            `json:"name"`
	Member  bool              `json:"member"`
	Leaving cluster.Departure `json:"leaving,omitempty"`
	Seats   int               `json:"seats"`
}

func reportOn(m *cluster.Map, name string) nodeReport {
	if n := m.NodeNamed(name); n != nil {
		return nodeReport{name, true, n.Leaving, control.SeatsHeld(m)[n.ID]}
	}
	return nodeReport{Name: name}
}

func (r nodeReport) underWay() bool {
	return r.Leaving == cluster.Removing || r.Leaving == cluster.Draining && r.Seats > 0
}

func (r nodeReport) String() string {
	switch seats := english.Plural(r.Seats, "seat", ""); {
	case !r.Member:
		return r.Name + " is no longer a member. Stop its process, and delete its data folder."
	case r.underWay():
		return fmt.Sprintf("%s is leaving, and still holds %s.", r.Name, seats)
	case r.Leaving == cluster.Draining:
		return r.Name + " is drained, and can be stopped."
	default:
		return fmt.Sprintf("%s is staying, and holds %s.", r.Name, seats)
	}
}

func (f *nodeFlags) change(ctx context.Context, action admin.NodeAction, with string) error {
	client, err := f.admin()
	if err != nil {
		return err
	}
	m, err := client.ChangeNode(ctx, admin.NodeChange{Action: action, Name: f.Name, With: with})
	if err != nil {
		return err
	}
	var shown nodeReport
	report := reportOn(m, f.Name)
	for ; report.underWay() && !f.NoWait; report = reportOn(m, f.Name) {
		if report != shown && !f.JSON {
			fmt.Println(report)
		}
		shown = report
		if m, err = f.awaitNewerMap(ctx, m); err != nil {
			return err
		}
	}
	return f.print(report, func() { fmt.Println(report) })
}

// awaitNewerMap asks the nodes in turn, since the one at --addr may be the one that leaves.
func (f *clusterFlags) awaitNewerMap(ctx context.Context, m *cluster.Map) (*cluster.Map, error) {
	for turn, flags := 0, *f; ; turn++ {
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("stopped waiting, and the change goes on: %w", ctx.Err())
		case <-time.After(departurePoll):
		}
		attempt, cancel := context.WithTimeout(ctx, mapTimeout)
		newer, err := ask(attempt, &flags, (*admin.Client).Map)
		cancel()
		if err == nil && newer.Version > m.Version {
			return newer, nil
		}
		flags.Addr = f.Addr
		if turn%2 == 0 {
			flags.Addr = m.Nodes[turn/2%len(m.Nodes)].Addr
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
		fmt.Println("\nToo many nodes are down for any to be replaced. If they are gone for good, use \"velocity node remove\".")
	}
	if p.LimitedByShards {
		fmt.Println("\nThe shard count limits growth: there are too few shards to load these nodes within 15% of the mean.\n" +
			"Nodes with no replica answer callers, and stand by to replace others.")
	}
}
