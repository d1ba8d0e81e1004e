package schedule

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/velocity/internal/tools/faulttest/proxy"
	"example.com/velocity/internal/tools/faulttest/record"
	"example.com/velocity/internal/tools/faulttest/workload"
)

// numbers returns the numbers by which the network knows nodes and the Go client.
func (s *Schedule) numbers(names []string) (numbers []int) {
	nodes := s.Cluster.Nodes()
	for _, name := range names {
		if name == record.GoClient {
			numbers = append(numbers, proxy.Callers)
		} else {
			numbers = append(numbers, slices.Index(nodes, name)+1)
		}
	}
	return numbers
}

func (s *Schedule) cut(senders, receivers []string) step {
	return func(context.Context) error {
		s.Network.Cut(s.numbers(senders), s.numbers(receivers))
		return nil
	}
}

func (s *Schedule) cutBothWays(a, b []string) step {
	return inOrder(s.cut(a, b), s.cut(b, a))
}

// heal delivers what was held back late, or loses it.
func (s *Schedule) heal(context.Context) error {
	s.Network.Heal(s.coin())
	return nil
}

// outside returns the other nodes and, half of the time, the Go client.
func (s *Schedule) outside(nodes []string) []string {
	if s.coin() {
		return s.callersExcept(nodes)
	}
	return s.others(nodes)
}

// stranded is a part of a fault in which running nodes can reach no majority. It is recorded for those
// that get requests, since each of them must be seen to refuse.
func (s *Schedule) stranded(nodes []string, then step) step {
	return func(ctx context.Context) error {
		asked := s.calling(nodes)
		refusing := func(ctx context.Context) error { return s.Workload.AwaitRefusing(ctx, asked) }
		return s.period(record.Fault{Kind: "stranded", Nodes: asked, Stranded: true}, refusing, then)(ctx)
	}
}

func (s *Schedule) partition(ctx context.Context, victims []string, cut, hold step) error {
	return s.fault(ctx, victims, cut, hold, s.heal, s.serving(victims), s.ready(victims))
}

func (s *Schedule) isolate(ctx context.Context) error {
	victims := s.minority()
	return s.partition(ctx, victims, s.cutBothWays(victims, s.outside(victims)), s.stranded(victims, s.endure(victims)))
}

// mute leaves nodes able to hear, but not to be heard.
func (s *Schedule) mute(ctx context.Context) error {
	victims := s.minority()
	return s.partition(ctx, victims, s.cut(victims, s.outside(victims)), s.endure(victims))
}

// deafen leaves nodes able to be heard, but not to hear.
func (s *Schedule) deafen(ctx context.Context) error {
	victims := s.minority()
	return s.partition(ctx, victims, s.cut(s.outside(victims), victims), s.endure(victims))
}

// cutSome parts nodes from half of the others, so that nodes disagree about who is alive.
func (s *Schedule) cutSome(ctx context.Context) error {
	victims := s.minority()
	return s.partition(ctx, victims, s.cutBothWays(victims, s.half(s.others(victims))), s.endure(victims))
}

func (s *Schedule) half(nodes []string) []string { return shuffled(s.random, nodes)[:len(nodes)/2] }

// split makes three sides, so that many shards have a majority on none.
func (s *Schedule) split(ctx context.Context) error {
	nodes := shuffled(s.random, s.Cluster.Nodes())
	a, b := nodes[:len(nodes)/3], nodes[len(nodes)/3:(2*len(nodes)+1)/3]
	return s.fault(ctx, nodes, s.outage(
		s.cutBothWays(a, s.others(a)), s.cutBothWays(b, s.outside(b)), s.hold,
		s.heal, s.serving(s.callersExcept(nil)), s.ready(nodes)))
}

// killCoordinator kills nodes whose last events reached only some replicas, before they can notice or resend.
func (s *Schedule) killCoordinator(ctx context.Context) error {
	const halfSent = 150 * time.Millisecond
	victims := s.minority()
	unreached := s.others(victims)
	if s.coin() {
		unreached = s.half(unreached)
	}
	lose := func(context.Context) error {
		s.Network.Heal(false)
		return nil
	}
	return s.fault(ctx, victims, s.cut(victims, unreached), wait(halfSent), s.crash(victims), lose, s.endure(victims),
		s.restart(victims))
}

// returnCutOff restarts nodes where they can't catch up, and watches their readiness.
func (s *Schedule) returnCutOff(ctx context.Context) error {
	victims := s.minority()
	wiped := s.sometimes(victims)
	behind := s.period(record.Fault{Kind: "behind", Nodes: victims, Behind: true},
		each(victims, s.Cluster.Start), s.probe(victims), s.endure(victims), s.probe(victims))
	return s.fault(ctx, victims,
		s.crash(victims), each(wiped, s.emptyFolder), s.serving([]string{record.GoClient}),
		s.cutBothWays(victims, s.others(victims)),
		behind, s.heal, s.ready(victims))
}

// probe gets an answer from each node's /readyz, whichever it is.
func (s *Schedule) probe(nodes []string) step {
	return func(ctx context.Context) error {
		return each(nodes, func(node string) error {
			return s.Recorder.Await(ctx, node+" to answer /readyz", func(ctx context.Context) error {
				if err := s.Workload.Ready(ctx, node); !errors.Is(err, workload.ErrNotReady) {
					return err
				}
				return nil
			})
		})(ctx)
	}
}
