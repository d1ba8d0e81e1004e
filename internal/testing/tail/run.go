package main

import (
	"cmp"
	"slices"
	"time"

	"example.com/velocity/internal/platform/timeline"
)

// The stages of a frame. Counting, the sync and the cover go side by side.
const (
	queueing = iota
	inbound
	counting
	syncing
	covering
	outbound
	stages
)

var stageNames = [stages]string{"queue", "in", "count", "sync", "cover", "out"}

// A trip is a frame's way through the replica whose reply ended it.
type trip struct {
	sent, took time.Duration
	rows       int
	priorWrite time.Duration // the part of syncing for which the log's previous write was still under way
	stages     [stages]time.Duration
}

// A run is one caller's trips.
type run struct {
	caller         *process
	nodes          []*process
	from, to, slow time.Duration
	trips          []trip
}

func newRun(caller *process, nodes []*process, warmup, slow time.Duration) *run {
	r := &run{caller: caller, nodes: nodes, from: caller.sent[0].At + warmup, slow: slow}
	for _, m := range caller.sent {
		ended := caller.frames[m.Subject][timeline.Ended]
		node, at := deciding(nodes, m.Subject, ended)
		if m.At < r.from || at == nil {
			continue
		}
		until := func(kind timeline.Kind) time.Duration { return max(at[kind]-at[timeline.Accepted], 0) }
		priorWrite := max(node.writeBegan(at[timeline.Synced])-at[timeline.Accepted], 0)
		r.to, r.trips = m.At, append(r.trips, trip{m.At, ended - m.At + m.Took, int(m.Size), priorWrite, [stages]time.Duration{
			queueing: m.Took, inbound: at[timeline.Accepted] - m.At, outbound: ended - at[timeline.Answered],
			counting: until(timeline.Counted), syncing: until(timeline.Synced), covering: until(timeline.Covered),
		}})
	}
	return r
}

// deciding returns the replica whose reply completed a frame, and its way through that one. Each replica leaves some keys to
// its peers, so a frame needs a majority's values as well as their syncs. If it ended sooner, the last that had answered decided it.
func deciding(nodes []*process, frame uint64, ended time.Duration) (*process, *passage) {
	answered := func(n *process) time.Duration { return n.frames[frame][timeline.Answered] }
	replicas := slices.DeleteFunc(slices.Clone(nodes), func(n *process) bool { return n.frames[frame] == nil || answered(n) == 0 })
	slices.SortFunc(replicas, func(a, b *process) int { return cmp.Compare(answered(a), answered(b)) })
	for _, n := range slices.Backward(replicas[:min(len(replicas)/2+1, len(replicas))]) {
		if answered(n) <= ended {
			return n, n.frames[frame]
		}
	}
	return nil, nil
}
