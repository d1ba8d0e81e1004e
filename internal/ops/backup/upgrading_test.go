package backup

import (
	"testing"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/testing/must"
)

func TestAStandbyLoadsAWindowThatTheLastReleaseLengthenedBeforeItClosesItsGap(t *testing.T) {
	for name, keep := range map[string]func(*site, region.Positions){
		"its nodes rewind no position": func(s *site, had region.Positions) {
			s.EditMap(func(m *cluster.Map) {
				m.Coverage.Positions = region.Positions{Incarnation: had.Incarnation, Backups: had.Backups}
			})
		},
		"its restore undoes the rewind": func(s *site, had region.Positions) {
			must.Get(s.options(s.Cluster).Cluster.Change(s.t.Context(), s.Map, &control.AdvanceRestore{Positions: had.Backups}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			both := definitionsOf("", authsOfAnHour, authsOfAMonth)
			r, source, standby := twoRegions(t, both)
			r.send("auth", 20*day)
			r.apply(source, definitionsOf("", authsOfAnHour))
			r.send("auth", 0) // which keeps their part in the backup
			r.follow()
			had := standby.Map.Coverage.Positions
			r.apply(source, both)
			r.apply(standby, both)
			keep(standby, had)
			r.expectAfterSwitch(standby, "auths", 2)
		})
	}
}

func TestAStandbyFollowsAGapThatTheLastReleaseClosed(t *testing.T) {
	t.Parallel()
	r, source, standby := twoRegions(t, definitionsOf("", authsOfAMonth))
	r.follow()
	r.apply(source, definitionsOf(", till: key", authsOfAMonth, tillsOfAMonth))
	r.follow()
	for _, closed := range []bool{false, true} {
		if closed {
			r.acceptLoss()
		}
		source.backUp()
		m, _, err := readManifest(t.Context(), source.store)
		must.Succeed(t, err)
		m.Whole.WholeFrom = nil
		if len(m.Whole.Closed) > 0 {
			t.Error("a standby of 0.4 is told to close a gap, which may be one of its own")
		}
		if closed {
			m.Whole.Closed.Raise("tills", r.now())
		}
		must.Succeed(t, source.store.Put(t.Context(), manifestName, m.encode()))
		source.rewriteAsRelease4()
		r.restore(standby, source)
		if whole := standby.Map.Features.Feature("tills").Whole(r.now()); whole != closed {
			t.Errorf("that the gap is closed is %t, and that the standby's feature is whole is %t", closed, whole)
		}
	}
}
