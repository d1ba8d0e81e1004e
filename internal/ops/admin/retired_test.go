package admin

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/testing/must"
)

// withMap is a node that has another map than its peers.
type withMap struct {
	Witness
	m *cluster.Map
}

func (w withMap) Map() *cluster.Map { return w.m }

func TestANodeLearnsTheTimeAfterTheFirstShardHasRetired(t *testing.T) {
	t.Parallel()
	const ahead = 24 * time.Hour
	_, fakes := startFakes(t)
	fakes[0].wrongClock, fakes[1].ahead, fakes[2].ahead = true, ahead, ahead
	m := fakes[0].m.Next()
	m.Shards = []cluster.Shard{{ID: 7, Seats: m.Shards[0].Seats}}
	clock := must.Get(Prover{Self: 1, Node: withMap{fakes[0], m}, Others: NewClient("", nil, "")}.Clock(t.Context()))
	if off := clock.Now().Sub(time.Now().Add(ahead)); off.Abs() > time.Hour {
		t.Errorf("its time is %v off the cluster's", off)
	}
}
