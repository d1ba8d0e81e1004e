// Package faulttest puts real processes through faults under load, and records what their callers saw.
//
// The parts are workload, which sends the requests; schedule and proxy, which inject the faults; record,
// which holds the evidence; and check, which judges it by the promises as restated in rules.
package faulttest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/tools/faulttest/record"
	"example.com/velocity/internal/tools/faulttest/schedule"
	"example.com/velocity/internal/tools/faulttest/workload"
)

// These are short, so that faults meet recomputes and the run ends with most buckets closed.
const (
	closeAfter     = time.Second
	recomputeEvery = 2 * time.Second
)

// MaxRate bounds the requests a second, since the record is held in memory.
const MaxRate = 50_000

// Traffic describes the requests of a run.
type Traffic struct {
	Seed     uint64
	Rate     int    // requests a second
	Features []byte // the cluster's feature file
	Duration time.Duration
}

func (t *Traffic) validate() error {
	if t.Rate < 1 || t.Rate > MaxRate || t.Duration < 0 {
		return fmt.Errorf("the rate must be from 1 to %d, and the duration not negative", MaxRate)
	}
	return nil
}

// Options describe a run on a cluster of its own. A Duration of zero injects each fault once.
type Options struct {
	Traffic
	Faults   []string // from schedule.Kinds
	Hold     time.Duration
	Progress io.Writer

	Binary string
	Dir    string // an empty folder
	Nodes  int
	Seats  int
	TLS    bool
	Doors  bool // are always open
	Shards int  // zero means the default
	Port   int  // of the first node; zero means any
}

// Validate returns an error for options that Run must not be given.
func (o *Options) Validate() error {
	switch {
	case o.Seats != 3 && o.Seats != 5:
		return errors.New("a shard has 3 or 5 seats")
	case o.Nodes < o.Seats || o.Nodes > devcluster.MaxNodes:
		return fmt.Errorf("%d seats need from %[1]d to %d nodes", o.Seats, devcluster.MaxNodes)
	case o.Hold < 0 || len(o.Faults) == 0:
		return errors.New("a run needs a fault, and a hold that isn't negative")
	}
	return errors.Join(o.validate(), schedule.Validate(o.Faults))
}

// Run starts a cluster, injects faults under load, and heals it. Once the cluster has started there
// is a record, also with an error, which says why the run was cut short.
func Run(ctx context.Context, o Options) (rec *record.Record, err error) {
	recorder := record.NewRecorder(record.Header{
		Seed: o.Seed, Features: string(o.Features), Seats: o.Seats, CloseAfter: closeAfter, FaultsKnown: true,
	})
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	cluster, err := newLocalCluster(o, func(death error) {
		recorder.AddWait(&record.Wait{For: "no process to die", Start: recorder.Now(), End: recorder.Now(), Error: death.Error()})
		abort(death)
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, cluster.close()) }()
	for _, node := range cluster.Nodes() {
		if err := cluster.Start(node); err != nil {
			return nil, err
		}
	}
	if err := cluster.dev.FoundIfNew(ctx); err != nil {
		return nil, err
	}
	err = drive(ctx, cluster.target, recorder, o.Rate, func(load *workload.Workload) error {
		return schedule.Run(ctx, schedule.Config{
			Cluster: cluster, Target: &cluster.target, Network: cluster.network, Workload: load, Recorder: recorder,
			Seed: o.Seed, Hold: o.Hold, Progress: o.Progress,
		}, o.Faults, o.Duration)
	})
	return recorder.Record(), err
}

// Watching describes a run on a cluster in which someone else injects the faults.
type Watching struct {
	Traffic
	Target     workload.Target
	CloseAfter time.Duration
	// Faulty, unless empty, names the only nodes that will fail. Callers of the others must then notice nothing.
	Faulty []string
}

// Watch sends requests for a duration, and then waits for the cluster to be healed. It returns as Run does.
func Watch(ctx context.Context, w Watching) (*record.Record, error) {
	if err := w.validate(); err != nil {
		return nil, err
	}
	status, err := w.Target.Status(ctx, w.Target.Nodes[0].Name)
	if err != nil {
		return nil, err
	}
	recorder := record.NewRecorder(record.Header{
		Seed: w.Seed, Features: string(w.Features), Seats: len(status.Shards[0].Seats),
		CloseAfter: w.CloseAfter, FaultsKnown: len(w.Faulty) > 0,
	})
	if len(w.Faulty) > 0 {
		recorder.AddFault(&record.Fault{Kind: "external", Nodes: w.Faulty, End: record.Never})
	}
	err = drive(ctx, w.Target, recorder, w.Rate, func(*workload.Workload) error { return record.Sleep(ctx, w.Duration) })
	return recorder.Record(), err
}

// drive keeps a cluster under load while faults runs, and then records its final state.
func drive(
	ctx context.Context, target workload.Target, recorder *record.Recorder, rate int, faults func(*workload.Workload) error,
) error {
	load, err := workload.Dial(ctx, target, recorder)
	if err != nil {
		return err
	}
	defer load.Close()
	requests, abandon := context.WithCancel(ctx)
	defer abandon()
	stop := load.Start(requests, rate)
	if err := faults(load); err != nil {
		abandon()
		stop()
		return err
	}
	stop()
	return load.Finish(ctx)
}
