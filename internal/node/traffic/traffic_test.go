package traffic

import (
	"testing"
	"time"

	"example.com/velocity/internal/replica/serve"
	"example.com/velocity/internal/transport/wire"
)

func TestEachLatencyBucketEndsWhereTheNextBegins(t *testing.T) {
	for bucket := range latencyBuckets - 1 {
		bound := LatencyBound(bucket)
		if below, at := latencyBucket(bound-1), latencyBucket(bound); below != bucket || at != bucket+1 {
			t.Errorf("bucket %d ends at %v, but times around that are in %d and %d", bucket, bound, below, at)
		}
	}
	if got := latencyBucket(time.Hour); got != latencyBuckets-1 {
		t.Errorf("an hour is in bucket %d", got)
	}
}

func TestAQuantileIsRoundedUpByAtMostAQuarter(t *testing.T) {
	var l Latencies
	if got := l.Quantile(0.99); got != 0 {
		t.Errorf("no calls gave %v", got)
	}
	l[latencyBucket(time.Millisecond)], l[latencyBucket(time.Second)] = 99, 1
	for share, want := range map[float64]time.Duration{0.5: time.Millisecond, 0.99: time.Millisecond, 0.999: time.Second} {
		if got := l.Quantile(share); got < want || got > want*5/4 {
			t.Errorf("quantile %v is %v, want about %v", share, got, want)
		}
	}
}

func TestTheMeterCountsNewEventsAtHomeAndLateCalls(t *testing.T) {
	const now = 1_000_000
	var got Totals
	for _, frame := range []struct {
		wire.Frame
		rows, homes int
	}{
		{wire.Frame{Kind: wire.Write, AsOf: now}, 2, 1},
		{wire.Frame{Kind: wire.Write, Flags: wire.Again, AsOf: now - 2*lateAfter.Milliseconds()}, 1, 1},
		{wire.Frame{Kind: wire.Read, AsOf: now}, 1, 1},
	} {
		got.NoteFrame(&serve.Request{Frame: &frame.Frame, Count: frame.rows, Wall: now}, frame.homes)
		got.NoteAnswered(frame.rows, time.Millisecond)
	}
	if got.HomeEvents != 1 || got.LateCalls != 1 || got.Latencies.Calls() != 4 {
		t.Errorf("got %+v, want 1 event, 1 late call and 4 calls", got)
	}
}
