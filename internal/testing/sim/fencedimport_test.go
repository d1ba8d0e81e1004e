package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

func TestADemotionStopsAnImportThroughANodeThatIsCutOff(t *testing.T) {
	t.Parallel()
	h := newHistory(t, feature.Hour)
	h.spend(1)
	b, apart, outcomes := h.card(), h.machines[2], []error(nil)
	b.SetInteger(amountField, 10)
	encoded := b.Append(nil, h.hasher, event.Head{ID: "late", Time: h.Wall(), Version: 1})
	mend := isolate(apart)
	apart.node.StartImport([][]byte{encoded}, func(err error) { outcomes = append(outcomes, err) })
	for !h.newestMap().Coverage.Stopped() {
		h.operator.changeMap(func(next *cluster.Map) {
			next.Coverage = next.Coverage.Clone()
			next.Coverage.Demote(next.ID, h.Wall())
		})
		h.Run(time.Second)
	}
	mend()
	h.Run(2 * time.Minute)
	if sum := h.sum(); sum.Value != 1 || len(outcomes) != 1 || outcomes[0] == nil {
		t.Errorf("the import ended with %v, and the standby has %+v", outcomes, sum)
	}
}
