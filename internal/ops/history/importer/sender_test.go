package importer

import (
	"testing"
	"time"

	"example.com/velocity/internal/ops/history/historytest"
	"example.com/velocity/internal/ops/history/transfer"
	"example.com/velocity/internal/testing/must"
)

func TestAChunkWaitsItsTurnForAsLongAsOthersAreStored(t *testing.T) {
	t.Parallel()
	c := historytest.Start(t, "secret")
	s, began := newSender(Options{Client: c.Client, Hasher: c.Hasher, Patience: time.Hour}, c.Map), time.Now().Add(-2*time.Hour)
	if !s.outOfPatience(began) {
		t.Error("it goes on though nothing has been stored")
	}
	if must.Succeed(t, s.send(t.Context(), transfer.NewChunk(0))); s.outOfPatience(began) {
		t.Error("it gives up though another chunk has just been stored")
	}
}
