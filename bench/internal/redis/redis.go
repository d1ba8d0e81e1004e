// Package redis measures what a team could build in place of Velocity: the reference features as Lua functions on
// Redis or Valkey, tuned in the servers' favour. An event is 5 calls, and returns 12 values.
package redis

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"github.com/valkey-io/valkey-go"
	"golang.org/x/sync/errgroup"

	"example.com/velocity/bench/internal/machine"
	"example.com/velocity/bench/internal/openloop"
	"example.com/velocity/bench/internal/results"
)

const (
	spotChecks  = 200
	clientLimit = 16 << 30 // the client collects garbage only when it holds this many bytes
)

// A Setup is one way to run Redis. Its figures are the best found for the full number of server cores.
type Setup struct {
	Name  string
	Rates []int // a ladder that ends near saturation

	fsync                  string // empty for no disk and no replicas
	primaries, connections int
	tick                   time.Duration // how long the client gathers calls; it counts as latency
}

// Setups go from the one that keeps Velocity's promise to the one that keeps nothing.
var Setups = []Setup{
	{"synced", []int{10_000, 45_000, 100_000, 125_000}, "always", 11, 4, 100 * time.Microsecond},
	{"async", []int{50_000, 80_000, 100_000, 125_000, 165_000, 200_000}, "everysec", 11, 2, 300 * time.Microsecond},
	{"unreplicated", []int{100_000, 165_000, 200_000, 225_000, 250_000, 300_000, 375_000}, "", 18, 2, 200 * time.Microsecond},
}

func (s Setup) replicated() bool { return s.fsync != "" }

// Options say where Redis runs.
type Options struct {
	Machine *machine.Machine
	Program string // redis-server or valkey-server
	Dir     string
}

// A trial is one run on fresh servers.
type trial struct {
	fleet
	setup    Setup
	schedule *openloop.Schedule
	events   []event
	replies  []atomic.Int32 // to each event's calls
}

// A call is one key of one event.
type call struct{ event, slot int }

// Measure starts empty servers, offers them the everyday mix, and then recounts some of their keys.
func Measure(ctx context.Context, o Options, setup Setup, rate int, duration time.Duration) (run *results.Run, err error) {
	t := &trial{fleet: fleet{Options: o}, setup: setup, schedule: openloop.New(rate, duration)}
	t.events, t.replies = generate(t.schedule.Due, unixNow()), make([]atomic.Int32, len(t.schedule.Due))
	defer func() { err = errors.Join(err, t.stop()) }()
	if err := t.start(ctx, setup, len(t.events)); err != nil {
		return nil, err
	}
	defer debug.FreeOSMemory()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(clientLimit))
	touchHeap(len(t.events))
	if run, err = t.offer(ctx); err != nil {
		return nil, err
	}
	run.System, run.Version = "redis-"+setup.Name, t.primaries[0].info(ctx, "redis_version")
	if run.OKShare < 1 { // what the servers hold is unknown
		return run, nil
	}
	return run, t.spotCheck(ctx, run)
}

// touchHeap takes the page faults of the garbage that the client will make.
func touchHeap(events int) {
	const garbagePerEvent = 1000
	heap := make([]byte, min(events*garbagePerEvent, clientLimit/2))
	for i := 0; i < len(heap); i += 4096 {
		heap[i] = 1
	}
	runtime.GC()
}

func (t *trial) offer(ctx context.Context) (*results.Run, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	pipelines, ctx := errgroup.WithContext(ctx)
	queues, staged := make([]*openloop.Queue[call], len(t.primaries)), make([][]call, len(t.primaries))
	for shard, primary := range t.primaries {
		queues[shard] = openloop.NewQueue[call]()
		for range t.setup.connections {
			pipelines.Go(func() error { return t.pipeline(ctx, primary, queues[shard]) })
		}
	}
	run, err := t.schedule.Run(ctx, t.pids(), t.setup.tick, func(from, to int) {
		for i := from; i < to; i++ {
			for slot := range keysPerEvent {
				shard := t.events[i].shard(slot, len(queues))
				staged[shard] = append(staged[shard], call{i, slot})
			}
		}
		for shard, calls := range staged {
			if len(calls) > 0 {
				queues[shard].Add(calls...)
				staged[shard] = calls[:0]
			}
		}
	})
	stop()
	_ = pipelines.Wait() // a failure during the run ended ctx, and so is err
	return run, err
}

// pipeline sends batches on one connection, so that one WAITAOF covers a whole batch.
func (t *trial) pipeline(ctx context.Context, primary *server, queue *openloop.Queue[call]) error {
	client, err := primary.dial()
	if err != nil {
		return err
	}
	defer client.Close()
	var commands valkey.Commands
	return queue.Serve(ctx, func(calls []call) error {
		commands = commands[:0]
		now := unixNow()
		for _, c := range calls {
			commands = append(commands, t.events[c.event].call(client, c.slot, now))
		}
		if err := t.execute(client, commands); err != nil {
			return err
		}
		at := time.Now()
		for _, c := range calls {
			if t.replies[c.event].Add(1) == keysPerEvent {
				t.schedule.Answered(c.event, at)
			}
		}
		return nil
	})
}

func (t *trial) execute(client valkey.Client, commands valkey.Commands) error {
	synced := t.setup.fsync == "always"
	if synced { // alone, WAITAOF can wait for a replica's once-a-second report; after a WAIT it asks at once
		commands = append(commands,
			client.B().Arbitrary("WAIT").Args("1", "5000").Build(),
			client.B().Arbitrary("WAITAOF").Args("1", "1", "5000").Build())
	}
	replies := client.DoMulti(context.Background(), commands...) // one that can end would take the client's slow path
	for _, reply := range replies {
		if err := reply.Error(); err != nil {
			return err
		}
	}
	if !synced {
		return nil
	}
	if copies, err := replies[len(replies)-1].AsIntSlice(); len(copies) != 2 || slices.Min(copies) < 1 {
		return errors.Join(err, fmt.Errorf("WAITAOF found only %v copies", copies))
	}
	return nil
}

// spotCheck sends some events again, and compares their replies with a recount.
func (t *trial) spotCheck(ctx context.Context, run *results.Run) error {
	var picks []call
	histories := map[uint64][]*event{}
	for range spotChecks {
		pick := call{rand.N(len(t.events)), rand.N(keysPerEvent)}
		picks, histories[t.events[pick.event].key(pick.slot)] = append(picks, pick), nil
	}
	for i := range t.events {
		for e, slot := &t.events[i], 0; slot < keysPerEvent && e.id == uint64(i); slot++ {
			if history, picked := histories[e.key(slot)]; picked {
				histories[e.key(slot)] = append(history, e)
			}
		}
	}
	for _, pick := range picks {
		e, now := &t.events[pick.event], unixNow()
		client := t.primaries[e.shard(pick.slot, len(t.primaries))].admin
		reply, err := client.Do(ctx, e.call(client, pick.slot, now)).ToString()
		if err != nil {
			return err
		}
		run.Checked++
		if reply != e.recount(pick.slot, now, histories[e.key(pick.slot)]) {
			run.Wrong++
		}
	}
	return nil
}

func unixNow() uint32 { return uint32(time.Now().Unix()) }
