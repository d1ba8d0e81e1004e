package driver

import (
	"context"
	"slices"
	"time"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/load/poller"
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
	poll func() // nil if replies come by themselves
}

func newFleet(ctx context.Context, o Options, addrs []string, definitions *feature.Set) (Driver, error) {
	f := &Fleet{}
	for lane := range o.Lanes {
		own, first := o, lane%len(addrs)
		own.Callers = (o.Callers + lane) / o.Lanes
		added, err := newShare(ctx, own, slices.Concat(addrs[first:], addrs[:first]), definitions)
		if err != nil {
			f.Close()
			return nil, err
		}
		f.shares, f.Polls = append(f.shares, added), added.poll != nil && o.Polls()
	}
	return f, nil
}

func newShare(ctx context.Context, o Options, addrs []string, definitions *feature.Set) (share, error) {
	if o.Child != nil {
		group, err := startChildren(o, definitions)
		return share{group, group.Poll}, err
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
	return share{d, p.Poll}, err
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

// ChildrenWorked returns the CPU time of the fleet's other processes, less their idle polling.
func (f *Fleet) ChildrenWorked() (sum time.Duration) {
	for _, share := range f.shares {
		if group, is := share.Driver.(*children); is {
			sum += group.worked()
		}
	}
	return sum
}
