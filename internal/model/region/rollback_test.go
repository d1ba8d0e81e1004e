package region

import "testing"

func TestARollbackJustAfterAPromotionLeavesAGapWhateverTheClocksSay(t *testing.T) {
	const restored, promotedAt = 10_000, 20_000
	for foundAt, lost := range map[int64]bool{promotedAt: true, promotedAt - ClocksAgree: true, promotedAt - ClocksAgree - 1: false} {
		found := Rollbacks{{AsOf: restored, FoundAt: foundAt}}
		old := Table{Own: Own{Rollbacks: found}}
		old.Yield("old", Mark{"new", 1, promotedAt}, promotedAt)
		if old.Fence = (Fence{}); (old.Standby.AsOf == restored) != lost {
			t.Errorf("found at %d: the old region has %+v", foundAt, old.Standby)
		}
		promoted := Table{Line: "old", Standby: &Standby{Active: "old", AsOf: restored}}
		promoted.Promote("new", false, promotedAt)
		third := promoted.Clone()
		third.PromotedAt, third.Standby = 0, &Standby{Active: "new"}
		for name, table := range map[string]Table{"new": promoted, "third": third} {
			final := Source{Cluster: "old", AsOf: 2 * promotedAt, Table: old}
			if table.EndRestore(name, final.After(found, &table), final.AsOf); (table.GapsEnd() != 0) != lost {
				t.Errorf("found at %d: the %s region has %+v", foundAt, name, table.Gaps)
			}
		}
	}
}
