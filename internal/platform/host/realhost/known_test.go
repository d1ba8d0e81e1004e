package realhost

import (
	"errors"
	"testing"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/testing/knownbug"
	"example.com/velocity/internal/testing/must"
)

func TestKnownBugStreamsThatWaitForSyncsHoldUpOtherShardsJobs(t *testing.T) {
	const shards = 20
	l, synced, started := must.Get(newLoop(2)), make(chan struct{}), make(chan struct{})
	defer l.Close()
	defer close(synced)
	for range shards - 1 {
		l.Go(host.Stream, func() { <-synced })
	}
	l.Go(host.Stream, func() { close(started) })
	var broken error
	select {
	case <-started:
	case <-time.After(200 * time.Millisecond):
		broken = errors.New("a job doesn't start, though no other uses a core")
	}
	knownbug.Shows(t, "with many shards and very slow syncs, background work falls behind", broken, "a job doesn't start")
}
