package check

import (
	"fmt"
	"slices"
	"time"

	"example.com/velocity/internal/tools/faulttest/record"
)

func overlaps(f *record.Fault, op *record.Op) bool { return f.Start <= op.End && op.Start <= f.End }

func covers(f *record.Fault, start, end time.Duration) bool { return f.Start <= start && end <= f.End }

// excused reports whether op was allowed to fail.
func (e *evidence) excused(op *record.Op) bool {
	return !e.Header.FaultsKnown || op.Hurried || slices.ContainsFunc(e.Faults, func(f *record.Fault) bool {
		return overlaps(f, op) && (f.Outage || slices.Contains(f.Nodes, op.Caller))
	})
}

// during names the faults that op met, or else the last one before it.
func (e *evidence) during(op *record.Op) string {
	met, before := "", "before any fault"
	for _, f := range e.Faults {
		if overlaps(f, op) {
			met += fmt.Sprintf(" %s %v", f.Kind, f.Nodes)
		} else if f.End < op.Start {
			before = fmt.Sprintf("%.3fs after %s %v", (op.Start - f.End).Seconds(), f.Kind, f.Nodes)
		}
	}
	if met == "" {
		return before
	}
	return "during" + met
}

func healthyCallersSucceed(e *evidence, r *Result) {
	for _, op := range e.Ops {
		if !e.excused(op) {
			trouble := op.TroubleBeyond(func(feature string, v record.Value) bool { return e.changeExplains(op, feature, v) })
			r.require(trouble == "", func() string { return fmt.Sprintf("%v, %s: %s", op, e.during(op), trouble) })
		}
	}
}

// minorityRefuses requires that a stranded node acknowledges nothing, calls nothing ok, and comes to refuse writes.
func minorityRefuses(e *evidence, r *Result) {
	for _, f := range e.Faults {
		if !f.Stranded {
			continue
		}
		refused := map[string]bool{}
		for _, op := range e.Ops {
			if !covers(f, op.Start, op.End) || !slices.Contains(f.Nodes, op.Caller) {
				continue
			}
			refused[op.Caller] = refused[op.Caller] || op.Outcome == record.Refused
			r.require(op.Outcome != record.Stored && !hasStatus(op, record.OK), func() string {
				return fmt.Sprintf("%v, %s: stored or ok without a majority", op, e.during(op))
			})
		}
		for _, node := range f.Nodes {
			r.require(refused[node], func() string {
				return fmt.Sprintf("%s refused no write from %.3fs to %.3fs", node, f.Start.Seconds(), f.End.Seconds())
			})
		}
	}
}

func notReadyWhileBehind(e *evidence, r *Result) {
	for _, ret := range e.Returns {
		r.require(ret.Applied >= ret.Needed, func() string {
			return fmt.Sprintf("%s was ready by %.3fs with shard %d applied to %d, but others had reached %d before it started",
				ret.Node, ret.At.Seconds(), ret.Shard, ret.Applied, ret.Needed)
		})
	}
	for _, f := range e.Faults {
		for _, p := range e.Probes {
			if f.Behind && covers(f, p.Start, p.End) && slices.Contains(f.Nodes, p.Node) {
				r.require(!p.Ready, func() string {
					return fmt.Sprintf("%s was ready at %.3fs, during %s", p.Node, p.End.Seconds(), f.Kind)
				})
			}
		}
	}
}

func clusterRecovers(e *evidence, r *Result) {
	for _, w := range e.Waits {
		r.require(w.Error == "", func() string {
			return fmt.Sprintf("at %.3fs, expected %s: %s", w.Start.Seconds(), w.For, w.Error)
		})
	}
	r.require(e.Final != nil, func() string { return "the run ended before the healed cluster could be read" })
}
