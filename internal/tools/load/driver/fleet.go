package driver

import (
	"context"
	"slices"
	"time"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/tools/load/cores"
	"example.com/velocity/internal/tools/load/poller"
)

// A Fleet is the Driver of many callers. Each lane has a share of them to itself, and takes their replies,
// so that a caller's memory and socket stay with one core.
type Fleet struct {
	shares []share
	// Polls says that the lanes should keep polling, and never sleep.
	Polls bool
}

type share struct {
	Driver
	poll  func()    // nil if replies come by themselves
	cores cores.Set // the lane's
}

func newFleet(ctx context.Context, o Options, addrs []string, definitions *feature.Set) (Driver, error) {
	f, threads := &Fleet{}, 1
	if o.Child != nil {
		threads += ChildrenPerLane
	}
	places := make([]cores.Set, o.Lanes*threads)
	if o.Polls() {
		places = cores.Divide(len(places))
	}
	for lane := range o.Lanes {
		own, first := o, lane%len(addrs)
		own.Callers = (o.Callers + lane) / o.Lanes
		added, err := newShare(ctx, own, slices.Concat(addrs[first:], addrs[:first]), definitions, places[lane*threads+1:])
		if err != nil {
			f.Close()
			return nil, err
		}
		added.cores = places[lane*threads]
		f.shares, f.Polls = append(f.shares, added), added.poll != nil && o.Polls()
	}
	return f, nil
}

func newShare(ctx context.Context, o Options, addrs []string, definitions *feature.Set, forChildren []cores.Set) (share, error) {
	if o.Child != nil {
		group, err := startChildren(o, definitions, forChildren)
		return share{Driver: group, poll: group.Poll}, err
	}
	if o.Via == "go" {
		clients, err := newGoDriver(ctx, o, newNames(definitions))
		return share{Driver: clients}, err
	}
	p, err := poller.New()
	if err != nil {
		return share{}, err
	}
	d, err := newDriver(ctx, o, addrs, newNames(definitions), func() pollers { return pollers{p} })
	return share{Driver: d, poll: p.Poll}, err
}

// Bind implements Driver.
func (f *Fleet) Bind(x *Exchange) func() { return f.shares[x.Lane].Bind(x) }

// Close implements Driver.
func (f *Fleet) Close() {
	for _, share := range f.shares {
		share.Close()
	}
}

// Poll returns what a lane must call to take its replies, or nil if they come by themselves.
func (f *Fleet) Poll(lane int) func() { return f.shares[lane].poll }

// Cores returns where a lane that polls should run.
func (f *Fleet) Cores(lane int) cores.Set { return f.shares[lane].cores }

// ChildrenWorked returns the CPU time of the fleet's other processes, less their idle polling.
func (f *Fleet) ChildrenWorked() (sum time.Duration) {
	for _, share := range f.shares {
		if group, is := share.Driver.(*children); is {
			sum += group.worked()
		}
	}
	return sum
}
