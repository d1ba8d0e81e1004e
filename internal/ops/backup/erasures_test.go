package backup

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/testing/must"
)

func TestAForcedPromotionTakesTheBackupsLastErasures(t *testing.T) {
	t.Parallel()
	r, source, standby := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.send("auth", 0)
	r.follow()
	r.eraseCard(source)
	source.backUp()
	if r.promote(standby, true); standby.Map.Erased.Count != 1 {
		t.Error("the active cluster has the event, and not the tombstone")
	}
}

func TestAStandbyLearnsWhenItsSourceHasItsErasures(t *testing.T) {
	t.Parallel()
	r, _, standby := twoRegions(t, definitionsOf("", authsOfAMonth))
	for range 3 {
		r.exchange()
	}
	r.eraseCard(standby)
	for _, awaited := range []bool{true, false} {
		if r.exchange(); standby.Map.Coverage.OwesErasure(1) != awaited {
			t.Errorf("that the source has yet to show the erasure is %t", !awaited)
		}
	}
}

func TestAPlannedPromotionTakesTheBackupsLastErasures(t *testing.T) {
	t.Parallel()
	r, source, standby := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.send("auth", 0)
	r.demote(source)
	r.follow()
	r.eraseCard(source)
	source.backUp()
	files := filepath.Join(source.dir, "files")
	must.Succeed(t, os.Rename(files, files+".away"))
	if r.promote(standby, false); r.active == standby {
		t.Fatal("the standby was promoted without the tombstone")
	}
	must.Succeed(t, os.Rename(files+".away", files))
	if r.promote(standby, false); r.active != standby || standby.Map.Erased.Count != 1 {
		t.Error("the standby isn't active with the tombstone")
	}
}

func TestAnActiveClusterLearnsWhenItsStandbyHasItsErasures(t *testing.T) {
	t.Parallel()
	r, source, standby := twoRegions(t, definitionsOf("", authsOfAMonth))
	for range 3 {
		r.exchange()
	}
	r.eraseCard(source)
	if own := source.Map.Coverage.Own; len(own.Followed) != 1 || own.ErasedByAll(1) != 0 {
		t.Fatalf("before any backup, the standbys are %+v", own.Followed)
	}
	for range 3 {
		if r.exchange(); source.Map.Coverage.Own.ErasedByAll(1) > standby.Map.Erased.Count {
			t.Fatal("the standby is said to have a tombstone that it lacks")
		}
	}
	if own := source.Map.Coverage.Own; own.ErasedByAll(1) != 1 {
		t.Errorf("in the end, the standbys are %+v", own.Followed)
	}
}

// Whichever region is promoted, the other could be promoted next. So erasures wait for it, even if its restore has stopped.
func TestAPlannedPromotionLeavesTheOtherRegionKnownAsAStandby(t *testing.T) {
	t.Parallel()
	for _, calledOff := range []bool{false, true} {
		r, other, promoted := twoRegions(t, definitionsOf("", authsOfAMonth))
		for range 3 {
			r.exchange()
		}
		r.demote(other)
		if r.exchange(); calledOff {
			other, promoted = promoted, other
		}
		r.promote(promoted, false)
		r.eraseCard(promoted)
		hasErasure := func() bool { return promoted.Map.Coverage.Own.ErasedByAll(1) == 1 }
		other.backUp()
		if r.restore(promoted, other); r.active != promoted || hasErasure() {
			t.Errorf("with the switch called off %t, no standby is awaited", calledOff)
		}
		for range 3 {
			r.exchange()
		}
		if !hasErasure() {
			t.Errorf("with the switch called off %t, the standby is awaited for ever", calledOff)
		}
	}
}

func TestABackupGivesItsClusterBackTheErasuresThatItHasLost(t *testing.T) {
	s := newSite(t)
	erase := func(mark uint64) {
		s.EditMap(func(m *cluster.Map) {
			m.SetTombstones(m.Tombstones.With(event.Tombstone{Mark: event.Hash{Hi: mark}, At: s.Now()}.Append(nil)))
		})
	}
	erase(1)
	goBack := s.Snapshot()
	erase(2)
	s.backUp()
	goBack()
	erase(3)
	for range 2 {
		if s.backUp(); s.Map.Erased.Count != 3 {
			t.Errorf("the cluster has %d tombstones", s.Map.Erased.Count)
		}
	}
}

func TestNoPromotionOrRestoreEndsBeforeItsErasuresAreInEffect(t *testing.T) {
	for _, way := range []string{"restore", "planned", "forced"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			r, source, standby := twoRegions(t, definitionsOf("", authsOfAMonth))
			r.send("auth", 0)
			r.demote(source)
			r.follow()
			r.eraseCard(source)
			source.backUp()
			asked := 0
			third := func(_ context.Context, _ string, stored int) (bool, error) {
				if asked++; stored != 1 || standby.Map.Coverage.Standby == nil {
					t.Errorf("it waits for %d erasures, or takes events already", stored)
				}
				return asked == 3, nil
			}
			if way == "restore" {
				restore := Restore{Options: source.options(standby.Cluster), Hasher: standby.Hasher, Erasures: third}
				_, _, err := restore.Run(t.Context())
				must.Succeed(t, err)
			} else {
				promotion := r.promotion(standby, way == "forced")
				promotion.Erasures = third
				must.Get(promotion.Run(t.Context()))
			}
			if asked != 3 {
				t.Errorf("it has asked %d times", asked)
			}
		})
	}
}
