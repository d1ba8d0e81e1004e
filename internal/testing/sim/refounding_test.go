package sim

import (
	"errors"
	"testing"
	"time"

	"example.com/velocity/internal/testing/knownbug"
)

// The emptied nodes are just as they were before the first `init`.
func TestKnownBugInitOnEmptiedNodesFoundsASecondCluster(t *testing.T) {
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
	knownbug.Shows(t, "init on emptied nodes", wrong)
}
