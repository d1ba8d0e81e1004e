package counters

import (
	"slices"
	"time"
)

// A shard's leader logs cuts. Every replica's stream ends a step at each, with the same horizon, so that they all write the same run.
// A stream that can't wait for a cut takes a step of its own.

// mostCuts is how many cuts are remembered, and how many vouchers. A replica that is further behind recomputes for itself.
const mostCuts = 64

type cut struct {
	index   uint64
	horizon int64
	stepAt  time.Duration // is random, so that replicas take their steps at different moments
	// ownTurn says that it names this replica, and answered that the peers have heard from this replica about its step.
	ownTurn, answered bool
}

// cuts are the latest ones, in the order of the log.
type cuts []cut

// last returns the entry of the latest, or zero.
func (all cuts) last() uint64 {
	if len(all) == 0 {
		return 0
	}
	return all[len(all)-1].index
}

func (all cuts) after(index uint64) cuts {
	if at := slices.IndexFunc(all, func(c cut) bool { return c.index > index }); at >= 0 {
		return all[at:]
	}
	return nil
}

// at returns the cut at an entry, or nil.
func (all cuts) at(index uint64) *cut {
	if ahead := all.after(index - 1); len(ahead) > 0 && ahead[0].index == index {
		return &ahead[0]
	}
	return nil
}

// latest returns at most so many of a list's last items.
func latest[S ~[]T, T any](list S, most int) S { return list[max(len(list)-most, 0):] }

// beforeOwnStep returns when the leader should log a cut, given the limit at which a stream would step by itself. The last
// quarter is time for the cut to arrive.
func beforeOwnStep[T int64 | time.Duration](limit T) T { return limit / 4 * 3 }

func (c *core) bytesPerCut() int64 { return beforeOwnStep(min(c.budget().step, c.Memory()/24)) }

// CutDue reports that it is time for a leader to log a cut.
func (s *Store) CutDue() bool {
	uncut := s.stream.LagAfter(s.cuts.last(), s.Host.Now())
	return uncut.Rows > 0 && (uncut.Bytes >= s.bytesPerCut() || uncut.Age >= beforeOwnStep(s.RecomputeEvery/streamsPerRecompute) ||
		uncut.Rows >= beforeOwnStep[int64](bulkStepRows) && s.importsAlone())
}

// Cut ends a step at the entry that is applied now. It takes the log's time there, and whether the step is this replica's to recompute.
func (s *Store) Cut(logTime int64, ownTurn bool) {
	now := s.Host.Now()
	next := cut{index: s.applied, horizon: logTime - auditSlack, stepAt: now, ownTurn: ownTurn}
	if !ownTurn { // its own turn is never put off, since the peers wait for it
		next.stepAt += time.Duration(s.Host.Rand() % uint64(s.stream.LagAfter(s.cuts.last(), now).Age/3+1))
	}
	s.cuts = latest(append(s.cuts, next), mostCuts)
}
