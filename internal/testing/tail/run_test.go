package main

import (
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/platform/timeline"
)

const step = 100 * time.Microsecond

// describeTenFrames has the eighth frame synced and counted after so many steps on each of three nodes.
func describeTenFrames(slowSynced, slowCounted []int) string {
	var all []*process
	for range 4 {
		all = append(all, &process{frames: map[uint64]*passage{}})
	}
	nodes, caller := all[:3], all[3]
	for frame := range uint64(10) {
		at := func(steps int) time.Duration { return time.Duration(1+frame)*time.Second + time.Duration(steps)*step }
		mark := func(p *process, kind timeline.Kind, steps int) {
			p.add(timeline.Mark{Kind: kind, Subject: frame, Size: 1, At: at(steps)})
		}
		synced, counted := []int{3, 4, 5}, []int{2, 2, 900} // the others hide the last one's counting
		if frame == 7 {
			synced, counted = slowSynced, slowCounted
		}
		mark(caller, timeline.Sent, 0)
		for i, node := range nodes {
			mark(node, timeline.Accepted, 1)
			mark(node, timeline.Counted, counted[i])
			node.add(timeline.Mark{Kind: timeline.WALWrite, At: at(synced[i]), Took: 2 * step})
			mark(node, timeline.Synced, synced[i])
			mark(node, timeline.Answered, max(synced[i], counted[i]))
		}
		mark(caller, timeline.Ended, max(synced[1], counted[1])+1)
	}
	return newRun(caller, nodes, 0, 2*time.Millisecond).describe(1)
}

func expect(t *testing.T, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Errorf("%q is missing from:\n%s", part, text)
		}
	}
}

func TestASlowFrameIsBlamedOnTheStageThatAMajorityWaitedFor(t *testing.T) {
	expect(t, describeTenFrames([]int{3, 50, 70}, []int{2, 2, 900}), "slow rows: sync 10%\n", "7.0s 5.1:",
		"typical: queue 0 in 0.1 prior write 0.1 own write 0.2 count 0 cover 0 out 0.1\n",
		"slowest 1%: queue 0 in 0.1 prior write 4.7 own write 0.2 count 0 cover 0 out 0.1\n")
}

func TestAFrameWaitsForTheSecondReplicasValues(t *testing.T) {
	expect(t, describeTenFrames([]int{3, 4, 5}, []int{2, 50, 900}), "slow rows: count 10%\n", "count 4.6 cover 0 out 0.1\n")
}
