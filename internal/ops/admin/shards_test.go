package admin

import (
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

type thirdIsAway struct{}

func (thirdIsAway) Presence(id cluster.NodeID) control.Presence {
	if id == 3 {
		return control.Away
	}
	return control.Up
}

func (thirdIsAway) FreeBytes(cluster.NodeID) (int64, bool) { return 0, false }
func (thirdIsAway) ShardBytes(cluster.ShardID) int64       { return 0 }

func (thirdIsAway) Condition(cluster.NodeID, cluster.ShardID) control.Condition {
	return control.Serving
}

func TestShardsThatCannotBeSeatedYetAreShownAsWaiting(t *testing.T) {
	defs := must.Get(featurefile.Parse("f.yaml", []byte("fields: {card: key}\nfeatures: [{name: a, events: [auth], by: [card], window: 1h}]")))
	m := must.Get(cluster.NewMap("c", "", []cluster.Node{{ID: 1}, {ID: 2}, {ID: 3}}, 3, 1, defs))
	m.Founded, m.FixedShards = true, 4
	if r := describeResharding(m, thirdIsAway{}, time.Now()); r == nil || r.To != 4 || !strings.Contains(r.WaitingFor, "nodes that are up") {
		t.Errorf("the resharding is %+v", r)
	}
}
