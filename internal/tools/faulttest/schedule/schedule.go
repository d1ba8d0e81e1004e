// Package schedule injects a seeded sequence of faults into a cluster, and records when each held.
//
// To add a fault, write a method of Schedule and list it in kinds. It must leave the cluster healed,
// and never have more than a minority of any shard's disks bad at once.
package schedule

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"example.com/velocity/internal/tools/faulttest/proxy"
	"example.com/velocity/internal/tools/faulttest/record"
	"example.com/velocity/internal/tools/faulttest/workload"
)

// Cluster is the processes and folders under test. Nodes are known by name.
type Cluster interface {
	// Nodes lists the nodes in the order of their numbers.
	Nodes() []string
	Start(node string) error
	Pause(node string) error
	Resume(node string) error
	// Kill and Stop, which is orderly, return once the process is gone.
	Kill(node string) error
	Stop(node string) error
	// Reboot takes from a stopped node all that a machine loses when it restarts.
	Reboot(node string) error
	// Enroll makes a stopped node that was removed join as a new one when it starts.
	Enroll(node string) error
	DataDir(node string) string
}

// Config holds what a schedule acts on.
type Config struct {
	Cluster  Cluster
	Target   *workload.Target
	Network  *proxy.Network
	Workload *workload.Workload
	Recorder *record.Recorder
	Seed     uint64
	Hold     time.Duration // how long a fault lasts on average, before the recovery
	Progress io.Writer
}

// A Schedule injects one fault at a time.
type Schedule struct {
	Config
	random *rand.Rand
	shards [][]string // the nodes that held each shard when the present fault began
	kind   string
}

type kind struct {
	name   string
	inject func(*Schedule, context.Context) error
}

var kinds = []kind{
	{"kill", (*Schedule).kill},
	{"reboot", (*Schedule).reboot},
	{"pause", (*Schedule).pause},
	{"roll", (*Schedule).roll},
	{"kill-majority", (*Schedule).killMajority},
	{"kill-tenth", (*Schedule).killTenth},
	{"kill-all", (*Schedule).killAll},
	{"reboot-all", (*Schedule).rebootAll},
	{"kill-coordinator", (*Schedule).killCoordinator},
	{"wipe", (*Schedule).wipe},
	{"rollback", (*Schedule).rollback},
	{"flip", (*Schedule).flip},
	{"tear", (*Schedule).tear},
	{"isolate", (*Schedule).isolate},
	{"mute", (*Schedule).mute},
	{"deafen", (*Schedule).deafen},
	{"cut-some", (*Schedule).cutSome},
	{"split", (*Schedule).split},
	{"return-cut-off", (*Schedule).returnCutOff},
	{"drain", (*Schedule).drain},
	{"rejoin", (*Schedule).rejoin},
}

// Kinds returns the names of all faults.
func Kinds() (names []string) {
	for _, k := range kinds {
		names = append(names, k.name)
	}
	return names
}

// ShortKinds returns the faults of a run that has to be quick.
func ShortKinds() []string {
	return []string{
		"pause", "kill-majority", "reboot-all", "kill-coordinator", "wipe", "rollback", "flip", "isolate", "return-cut-off",
	}
}

// Validate returns an error if a name isn't a fault's.
func Validate(names []string) error {
	for _, name := range names {
		if !slices.Contains(Kinds(), name) {
			return fmt.Errorf("there is no fault %q; choose from %s", name, strings.Join(Kinds(), ", "))
		}
	}
	return nil
}

// Run injects the named faults in a shuffled order, round after round until duration has passed.
// A duration of zero means one round.
func Run(ctx context.Context, config Config, names []string, duration time.Duration) error {
	s := &Schedule{Config: config}
	order := rand.New(rand.NewPCG(config.Seed, 2))
	deadline := time.Now().Add(duration)
	for {
		for _, name := range shuffled(order, names) {
			// Each fault has its own generator, so that what it finds on a disk can't change the next one's draws.
			s.random = rand.New(rand.NewPCG(order.Uint64(), 0))
			if err := s.inject(ctx, kinds[slices.Index(Kinds(), name)]); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			if duration > 0 && time.Now().After(deadline) {
				return nil
			}
		}
		if duration == 0 {
			return nil
		}
	}
}

func (s *Schedule) inject(ctx context.Context, k kind) error {
	if err := record.Sleep(ctx, s.Hold/2); err != nil {
		return err
	}
	status, err := s.Target.Status(ctx, s.Cluster.Nodes()[0])
	if err != nil {
		return err
	}
	s.kind, s.shards = k.name, nil
	for _, shard := range status.Shards {
		s.shards = append(s.shards, shard.Seats)
	}
	return k.inject(s, ctx)
}

func (s *Schedule) say(format string, args ...any) {
	fmt.Fprintf(s.Progress, "%s %8.3fs  %s\n",
		time.Now().Format("15:04:05.000"), s.Recorder.Now().Seconds(), fmt.Sprintf(format, args...))
}

// A step is one action of a fault.
type step func(context.Context) error

func inOrder(steps ...step) step {
	return func(ctx context.Context) error {
		for _, next := range steps {
			if err := next(ctx); err != nil {
				return err
			}
		}
		return nil
	}
}

func wait(d time.Duration) step {
	return func(ctx context.Context) error { return record.Sleep(ctx, d) }
}

// sometimes returns the nodes half of the time, and otherwise none.
func (s *Schedule) sometimes(nodes []string) []string {
	if s.coin() {
		return nodes
	}
	return nil
}

// fault takes steps during which some nodes count as faulty, and every other caller must be served.
func (s *Schedule) fault(ctx context.Context, nodes []string, steps ...step) error {
	s.Workload.Drain() // so that this fault excuses no earlier request
	s.Workload.Focus(nodes)
	return s.period(record.Fault{Kind: s.kind, Nodes: nodes}, steps...)(ctx)
}

// outage is a part of a fault in which any caller may fail.
func (s *Schedule) outage(steps ...step) step {
	return s.period(record.Fault{Kind: "outage", Outage: true}, steps...)
}

func (s *Schedule) period(f record.Fault, steps ...step) step {
	return func(ctx context.Context) error {
		s.say("%s %s", f.Kind, strings.Join(f.Nodes[:min(len(f.Nodes), 30)], " "))
		f.Start = s.Recorder.Now()
		err := inOrder(steps...)(ctx)
		f.End = s.Recorder.Now()
		s.Recorder.AddFault(&f)
		return err
	}
}

// hold lets the load run for a while.
func (s *Schedule) hold(ctx context.Context) error {
	return record.Sleep(ctx, s.anyTime(s.Hold))
}

func (s *Schedule) anyTime(mean time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(2*mean) + 1))
}

// endure holds, and then makes the other callers' requests finish without the faulty nodes.
func (s *Schedule) endure(faulty []string) step {
	return func(ctx context.Context) error {
		err := s.hold(ctx)
		s.Workload.Drain(faulty...)
		return err
	}
}

func (s *Schedule) ready(nodes []string) step {
	return func(ctx context.Context) error { return s.Workload.AwaitReady(ctx, nodes) }
}

// serving waits for callers that were running all along, and so have yet to notice that the fault is over.
func (s *Schedule) serving(callers []string) step {
	return func(ctx context.Context) error { return s.Workload.AwaitServing(ctx, s.calling(callers)) }
}

// calling leaves out the nodes that get no requests.
func (s *Schedule) calling(callers []string) []string {
	return without(callers, without(callers, s.Workload.Callers()))
}

func each(nodes []string, act func(node string) error) step {
	return func(context.Context) error {
		for _, node := range nodes {
			if err := act(node); err != nil {
				return err
			}
		}
		return nil
	}
}
