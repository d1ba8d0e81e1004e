package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/testing/knownbug"
)

func TestKnownBugAnErasedIdentifierNeedsEveryShard(t *testing.T) {
	t.Parallel()
	x := newErasure(calmWorld(t, 6, 2))
	_, other, _ := x.splitByID()
	x.erase()
	x.awaitOffDisk()
	x.Run(time.Minute)
	x.killMajority(other)
	knownbug.Shows(t, "a once-erased identifier needs shards that don't hold its keys", x.payAnew(), "new event was refused")
}

func (x *erasure) payAnew() error {
	if r := x.payOnce("new", time.Second); r.Outcome != answer.Stored {
		return fmt.Errorf("the card's new event was %s, with %+v", r.Outcome, r.Values.At(spend))
	}
	return nil
}

func TestLimitTombstonesNeverExpire(t *testing.T) {
	t.Parallel()
	w := fork(t, 3)
	w.operator.mustErase(w.ledger.groups[0])
	w.operator.awaitErasures()
	w.saboteur.leap(5 * 365 * 24 * time.Hour)
	w.Run(time.Minute)
	var wrong error
	if left := w.newestMap().Tombstones.Len(); left > 0 {
		wrong = fmt.Errorf("%d are left after five years", left)
	}
	knownbug.Limit(t, "tombstones never expire", wrong, "left after five years")
}

func TestLimitALossOfUnknownAgeRefusesErasedIdentifiers(t *testing.T) {
	t.Parallel()
	x := newErasure(calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, Risks: true}))
	x.erase()
	x.awaitOffDisk()
	x.Run(2 * time.Minute)
	x.gentle = false
	x.machines[0].kill()
	x.machines[0].remove(t, dataDir+"/shards/0")
	for _, m := range x.machines[1:] {
		m.kill()
	}
	x.machines[0].start()
	x.operator.accept(x.machines[0], x.machines[1:]...)
	x.awaitHealth("after the resume")
	knownbug.Limit(t, "an accepted risk has a once-erased identifier refused", x.payAnew(), "was refused, .*Reason:erasing")
}
