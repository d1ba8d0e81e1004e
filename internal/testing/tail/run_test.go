package main

import (
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/platform/timeline"
)

func TestASlowFrameIsBlamedOnTheStageThatAMajorityWaitedFor(t *testing.T) {
	const step = 100 * time.Microsecond
	var all []*process
	for range 4 {
		all = append(all, &process{frames: map[uint64]*passage{}})
	}
	nodes, caller := all[:3], all[3]
	for frame := range uint64(10) {
		mark := func(p *process, kind timeline.Kind, steps int) {
			p.add(timeline.Mark{Kind: kind, Subject: frame, Size: 1, At: time.Duration(1+frame)*time.Second + time.Duration(steps)*step})
		}
		synced, counted := []int{3, 4, 5}, []int{2, 2, 900} // the others hide the last one's counting
		if frame == 7 {
			synced = []int{3, 50, 70}
		}
		mark(caller, timeline.Sent, 0)
		for i, node := range nodes {
			mark(node, timeline.Accepted, 1)
			mark(node, timeline.Counted, counted[i])
			mark(node, timeline.Synced, synced[i])
			mark(node, timeline.Answered, max(synced[i], counted[i]))
		}
		mark(caller, timeline.Ended, synced[1]+1)
	}
	text := newRun(caller, nodes, 0, 2*time.Millisecond).describe(1)
	if !strings.Contains(text, "slow rows: sync 10%\n") || !strings.Contains(text, "7.0s 5.1:") {
		t.Error(text)
	}
}
