package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/feature"
)

func TestAStandbyIsFoundedAsOneThoughNodesRestart(t *testing.T) {
	for seed := range uint64(12) {
		w := newWorld(told(Options{Seed: seed, Seats: 3, Nodes: 3, Shards: 1}), features(feature.Hour, feature.DefaultIDMemory))
		runInit := func() {
			for _, m := range w.machines {
				m.node.Operator().FoundAs(control.Founding{Standby: true, Active: w.layout.Active})
				m.node.AllowFounding()
			}
		}
		runInit()
		w.Run(time.Millisecond << seed)
		for _, m := range w.machines {
			m.kill()
			m.start()
		}
		w.Run(5 * time.Second)
		runInit()
		first := w.machines[0].node
		if !w.await(func() bool { return first.Map().Founded }) || first.Map().Coverage.Standby == nil {
			t.Errorf("with seed %d, founded is %t, and the coverage %+v", seed, first.Map().Founded, first.Map().Coverage)
		}
	}
}
