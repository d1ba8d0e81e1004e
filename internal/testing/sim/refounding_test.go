package sim

import (
	"errors"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/knownbug"
)

// The emptied nodes are just as they were before the first `init`. Only the command's note can tell.
func TestLimitEmptiedNodesThatAreToldToFoundMakeASecondCluster(t *testing.T) {
	w := calmWorld(t, 3, 1)
	former := w.newestMap().ID
	for _, m := range w.machines {
		m.cutPower()
		disk := m.disk.Clone()
		defer func() {
			m.cutPower()
			m.disk, m.debts = disk, nil
		}()
		m.wipe()
	}
	for _, m := range w.machines {
		m.start()
		m.debts = nil
		m.node.AllowFounding()
	}
	w.Run(3 * time.Second)
	var wrong error
	if first := w.machines[0].node; first.Ready() && first.Map().ID != former {
		wrong = errors.New("a second cluster serves")
	}
	knownbug.Limit(t, "init on emptied nodes", wrong, "a second cluster serves")
}

// The two that are emptied might have ended the founding, and taken events, without the third's knowing.
func TestLimitAFoundingThatLosesTwoDisksNeverEnds(t *testing.T) {
	w := newWorld(told(Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1}), features(feature.Hour, feature.DefaultIDMemory))
	last := w.machines[2].node
	w.mustAwait("the cluster's id", func() bool { return !last.Map().Provisional() })
	for _, m := range w.machines[:2] {
		m.cutPower()
		m.wipe()
		m.start()
		m.node.AllowFounding()
	}
	var wrong error
	if w.Run(time.Minute); !last.Map().Founded {
		wrong = errors.New("the control shard waits for " + last.Replica(cluster.Control).Status().WaitingFor)
	}
	knownbug.Limit(t, "init never ends if two folders are emptied meanwhile", wrong, "waits for .*accept-risk")
}
