package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/velocity/internal/model/cluster"
)

// An erasure is only safe once every region has it. A cluster that lacks it serves the identifier, and takes a replay for a new event.

var errActiveMayLackErasure = errors.New("the erasure is in effect on this standby, but the active cluster may lack it, " +
	"and then takes replays for new events. Repeat it on the active cluster")

var errSuccessorMayLackErasure = errors.New("the erasure is in effect on this standby, but the regions are being switched, " +
	"and the one that is promoted may lack it. Repeat it on the active cluster after the promotion")

// awaitOtherRegions follows coverMissed, and fails unless the cluster's other regions are known to have the tombstones.
func (e *eraser) awaitOtherRegions(ctx context.Context) error {
	switch t := &e.m.Coverage; {
	case t.Standby == nil:
		return e.awaitStandbys(ctx)
	case t.IsBlank():
	case t.Standby.Final:
		return errSuccessorMayLackErasure
	case !e.inStep || !t.PassesOnErasures():
		return errActiveMayLackErasure
	}
	return nil
}

// awaitStandbys gives up after a minute, as when a backup or a restore doesn't run.
func (e *eraser) awaitStandbys(ctx context.Context) error {
	giveUpAt := time.Now().Add(travelsWithin)
	have := func() bool { return onStandbys(e.m) == nil || *onStandbys(e.m) >= e.stored.Number }
	if err := e.poll(ctx, func() bool { return have() || time.Now().After(giveUpAt) }); err != nil || have() {
		return err
	}
	return fmt.Errorf("erasure %d is in effect here, but a standby has yet to show that it has it, and would serve the identifiers if it were promoted. "+
		`Run both regions' backups and restores, until "velocity erase" counts it on every standby`, e.stored.Number)
}

// onStandbys counts the tombstones that every known standby has. It returns nil if there is no standby.
func onStandbys(m *cluster.Map) *int {
	if m.Coverage.Standby != nil || len(m.Coverage.Own.Followed) == 0 {
		return nil
	}
	return new(m.Coverage.Own.ErasedByAll(m.Erased.Count))
}
