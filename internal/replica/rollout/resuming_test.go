package rollout

import (
	"testing"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/replica/core"
)

func TestOnlyAFenceKeepsTheProgressOfTheBackfillBeforeIt(t *testing.T) {
	filling := featurefile.Reference().Fencing()
	for defs, through := range map[*feature.Set]uint64{filling.Resumed(): 40, filling.Resumed().Renewed(1, nil): 0, filling.Resumed().Resumed(): 0} {
		r := &Rollout{Core: &core.Core{}, backfill: &Backfill{End: 100, Through: 40, Gap: true}}
		r.Defs = defs
		if r.Adopted(filling, 200); r.backfill.Through != through || r.backfill.Gap != (through != 0) || r.backfill.End != 0 {
			t.Errorf("got %+v, and expected to go on from %d", r.backfill, through)
		}
	}
}
