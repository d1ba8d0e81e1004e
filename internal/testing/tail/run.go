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
		at, replied := deciding(nodes, m.Subject)
		ended := caller.frames[m.Subject][timeline.Ended]
		if m.At < r.from || at == nil || ended == 0 {
			continue
		}
		until := func(kind timeline.Kind) time.Duration {
			if at[kind] > replied {
				return 0
			}
			return max(at[kind]-at[timeline.Accepted], 0)
		}
		r.to, r.trips = m.At, append(r.trips, trip{m.At, ended - m.At + m.Took, int(m.Size), [stages]time.Duration{
			queueing: m.Took, inbound: at[timeline.Accepted] - m.At, outbound: ended - replied,
			counting: until(timeline.Counted), syncing: until(timeline.Synced), covering: until(timeline.Covered),
		}})
	}
	return r
}

// deciding returns the replica whose reply completed a frame, and when that left. A frame needs a majority's syncs and one's values.
func deciding(nodes []*process, frame uint64) (at *passage, replied time.Duration) {
	var replicas []*passage
	for _, n := range nodes {
		if p := n.frames[frame]; p != nil && p[timeline.Answered] != 0 {
			replicas = append(replicas, p)
		}
	}
	if len(replicas) == 0 {
		return nil, 0
	}
	by := func(kind timeline.Kind) func(a, b *passage) int {
		return func(a, b *passage) int { return cmp.Compare(a[kind], b[kind]) }
	}
	slices.SortFunc(replicas, by(timeline.Synced))
	stored, answered := replicas[len(replicas)/2], slices.MinFunc(replicas, by(timeline.Answered))
	if stored[timeline.Synced] > answered[timeline.Answered] {
		return stored, stored[timeline.Synced]
	}
	return answered, answered[timeline.Answered]
}
