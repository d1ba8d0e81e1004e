package admin

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/testing/must"
)

func TestAnErasureCoversWhatAShardStoredBeforeItKnewOfIt(t *testing.T) {
	t.Parallel()
	client, fakes := startFakes(t)
	replayedAt := time.Now().Add(2 * time.Second).UnixMilli()
	var b event.Builder
	b.SetIdentifier(0, fakeHasher.Identifier([]byte("c")))
	row := event.AppendRow(nil, event.Home, 1, b.Append(nil, fakeHasher, event.Head{ID: "replay", Time: replayedAt}))
	for _, n := range fakes {
		n.lagsFor, n.rowsAfterLag = 3, map[cluster.ShardID][]byte{0: row}
	}
	erasure := must.Get(client.Erase(t.Context(), EraseRequest{Fields: Fields{fakes[0].m.Features.Fields[0].Name: "c"}}))
	if stored := fakes[0].changed.Tombstones; erasure.At.UnixMilli() < replayedAt || stored.Get(stored.Len()-1).At < replayedAt {
		t.Errorf("the erasure ends %d ms before the replay", replayedAt-erasure.At.UnixMilli())
	}
}
