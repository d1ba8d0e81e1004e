package sim

import (
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
)

// risksFor is about how long a run with Risks lasts, if no logs expire.
const risksFor = 2 * time.Minute

// upgradeDuringFaults begins to finish the upgrade at some moment of them.
func (op *operator) upgradeDuringFaults() {
	span := faultsFor
	if op.Risks {
		span = risksFor
	}
	op.After(time.Duration(op.rng.Int64N(int64(span))), op.keepUpgraded)
}

// keepUpgraded never stops, since an accepted risk may bring back an earlier map.
// It skips the command's check that all nodes are up, since a fault may strike just after that.
func (op *operator) keepUpgraded() {
	if !op.upgraded() {
		op.note("the upgrade is to be finished")
		op.changeMap(finishUpgrade)
	}
	op.After(op.upTo(2*time.Second), op.keepUpgraded)
}

// finishUpgrade turns a copy of a map, with the next version, into what the command would make of that map.
func finishUpgrade(next *cluster.Map) {
	former, speaks := *next, map[cluster.NodeID]version.Cluster{}
	former.Version--
	for _, n := range former.Nodes {
		speaks[n.ID] = version.Newest().Cluster
	}
	if finished, _ := control.FinishUpgrade(&former, speaks); finished != nil { // it refuses only for what nodes speak
		*next = *finished
	}
}

func (w *world) upgraded() bool { return w.newestMap().Active > w.layout.Active }
