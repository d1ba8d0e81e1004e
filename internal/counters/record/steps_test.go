package record

import (
	"testing"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

// Tables and sorters go by a key's first bits.
func TestAKeysStepsAreSpreadLikeOtherKeys(t *testing.T) {
	defs := must.Get(featurefile.Parse("", []byte("{fields: {k: key}, features: [{name: f, events: e, by: k, window: 1h, reset_on: {events: r}}]}")))
	steps, firstBits := newShape(defs.Groups[0]).Members[0], map[uint64]bool{}
	for n := range int64(256) {
		firstBits[steps.StepKey(event.Hash{Hi: 1}, now+n*steps.step).Hi>>56] = true
	}
	if len(firstBits) < 128 {
		t.Errorf("256 steps have only %d first bytes", len(firstBits))
	}
}
