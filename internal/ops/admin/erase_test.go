package admin

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

func rowsOfCardAt(time int64) map[cluster.ShardID][]byte {
	var b event.Builder
	b.SetIdentifier(0, fakeHasher.Identifier([]byte("c")))
	return map[cluster.ShardID][]byte{0: event.AppendRow(nil, event.Home, 1, b.Append(nil, fakeHasher, event.Head{ID: "replay", Time: time}))}
}

func TestAnErasureCoversWhatAShardStoredBeforeItKnewOfIt(t *testing.T) {
	t.Parallel()
	client, fakes := startFakes(t)
	replayedAt := time.Now().Add(2 * time.Second).UnixMilli()
	for _, n := range fakes {
		n.lagsFor, n.rowsAfterLag = 3, rowsOfCardAt(replayedAt)
	}
	erasure := must.Get(client.Erase(t.Context(), EraseRequest{Fields: Fields{fakes[0].m.Features.Fields[0].Name: "c"}}))
	if stored := fakes[0].changed.Tombstones; erasure.At.UnixMilli() < replayedAt || stored.Get(stored.Len()-1).At < replayedAt {
		t.Errorf("the erasure ends %d ms before the replay", replayedAt-erasure.At.UnixMilli())
	}
}

func TestAnErasureCoversAReplayThatCameWhileItsSecondTombstoneWasStored(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	client, fakes := startFakes(t)
	var replayedAt atomic.Int64
	replay := func(at time.Time) {
		replayedAt.Store(at.UnixMilli())
		for _, n := range fakes {
			n.rows = rowsOfCardAt(at.UnixMilli())
		}
	}
	changes := 0
	fakes[0].changing = func() {
		if changes++; changes <= 2 {
			time.Sleep(1600 * time.Millisecond * time.Duration(changes))
			replay(time.Now())
		}
	}
	erasure := must.Get(client.Erase(t.Context(), EraseRequest{Fields: Fields{fakes[0].m.Features.Fields[0].Name: "c"}}))
	if erasure.At.UnixMilli() < replayedAt.Load() {
		t.Errorf("the erasure ends %d ms before the replay", replayedAt.Load()-erasure.At.UnixMilli())
	}
}
