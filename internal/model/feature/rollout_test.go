package feature

import (
	"testing"

	"example.com/velocity/internal/model/routing"
)

func TestEachStepOfAMoveFencesTheVersionsBeforeTheLast(t *testing.T) {
	var r Rollout
	r.beginMovingKeys(routing.Even(1), routing.Even(2), 2)
	version := uint32(2)
	for ; r.Resharding() && version < 10; version++ {
		if r.advanceKeys(version, version+1); r.Fenced != version {
			t.Errorf("at %s, the fence is %d and not %d", r.Routing.Step, r.Fenced, version)
		}
	}
	if r.advanceKeys(version, version+1); r.Resharding() || r.Fenced != version-1 || !r.Routing.Reads().Has(1) {
		t.Errorf("it ends as %+v", r)
	}
}

func TestARenewalStartsAMoveAgainBehindAFence(t *testing.T) {
	r := Rollout{Progress: 50}
	if r.renew(2, 1, []uint64{7}); r.Fenced != 1 || r.RenewedIn != 2 || r.Progress != 0 {
		t.Errorf("with no move, it is %+v", r)
	}
	r.beginMovingKeys(routing.Even(1), routing.Even(2), 3)
	r.advanceKeys(3, 4)
	if r.renew(5, 3, []uint64{8}); r.Fenced != 5 || r.Routing.Began != 5 {
		t.Errorf("in a move, it is %+v", r)
	}
}
