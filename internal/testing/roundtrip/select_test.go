package roundtrip

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/testing/devtest"
	"example.com/velocity/internal/tools/devcluster"
)

func TestAnIDPrefixSelectsEventsAndTheBucketsOfTheirKeys(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Options{Shards: 4, Nodes: 3})
	export := func(args ...string) []string {
		return sortedRows(velocity(t, c.Nodes[0], append([]string{"export"}, args...)...).Stdout)
	}
	at := time.Now().Add(-3 * time.Hour).UnixMilli()
	auth := func(id, card, device string) body {
		return body{ID: id, Type: "auth", Time: at, Fields: map[string]any{"card": card, "device": device, "merchant": "m"}}
	}
	record(t, c.Nodes[1], []body{auth("a&b-1", "card1", "device1"), auth("a&b-2", "card2", "device1")})
	events, buckets := export("events"), export("buckets")
	record(t, c.Nodes[1], []body{auth("a-3", "card3", "device2")})

	if got := export("events", "--id-prefix", "a&b"); len(got) != 2 || !slices.Equal(got, events) {
		t.Errorf("got the events %q, want %q", got, events)
	}
	if got := export("buckets", "--id-prefix", "a&b"); len(got) == 0 || !slices.Equal(got, buckets) {
		t.Errorf("got the buckets %q, want %q", got, buckets)
	}
	if got := export("buckets", "--id-prefix", "b"); len(got) != 0 {
		t.Errorf("no event has that prefix, but got the buckets %q", got)
	}
}
