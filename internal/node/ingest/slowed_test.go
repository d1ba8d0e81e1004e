package ingest

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/node/traffic"
	"example.com/velocity/internal/testing/knownbug"
)

// Its ticks are on time, and no replica is strained, so the node sees only that its answers are slow.
func TestKnownBugAnImportSpeedsUpBesideRequestsThatItSlows(t *testing.T) {
	const calls, alone, beside = 1000, 80 * time.Millisecond, 600 * time.Millisecond
	var r importRate
	var totals traffic.Totals
	totals.NoteAnswered(calls, alone)
	r.review(&totals, false, false)
	first := r.bytesPerSecond
	if first == 0 {
		t.Fatal("an import beside requests begins with no limit")
	}
	for range 30 * time.Second / reviewEvery {
		r.spend(1)
		totals.NoteAnswered(calls, beside)
		r.review(&totals, true, true)
	}
	var broken error
	if r.bytesPerSecond > first {
		broken = fmt.Errorf("it took their p99 from %v to %v, yet its rate rose from %.0f to %.0f", alone, beside, first, r.bytesPerSecond)
	}
	knownbug.Shows(t, "an import speeds up beside requests that it slows", broken, "its rate rose")
}
