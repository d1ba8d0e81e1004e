package sim

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/node/observing"
	"example.com/velocity/internal/storage/simfs"
)

// resumeUnobserved cuts all power, and has some machines resume alone, from copies that lack what happened between.
func (w *world) resumeUnobserved(older []*machine, between func()) {
	observer := w.lastUndrainedBut(older)
	for _, m := range older {
		m.backups = []*simfs.FS{m.disk.Clone()}
	}
	w.traffic.sendTraffic(w.Now() + 2*time.Second)
	w.Run(2*time.Second + longestRequest)
	between()
	w.Run(5 * time.Second)
	for _, m := range w.machines {
		m.cutPower()
	}
	if observer != nil { // the resume needs one, so this one has forgotten
		w.forgetObserved(observer)
		observer.start()
		defer observer.cutPower()
	}
	w.ledger.forfeitFrom(0)
	for _, m := range older {
		m.rollBack()
		m.debts = nil
	}
	w.replaceCallers()
	w.startAndAwait(older)
}

func (w *world) lastUndrainedBut(others []*machine) *machine {
	for _, m := range slices.Backward(w.machines) {
		if n := w.newestMap().Node(m.id); n != nil && n.Leaving == cluster.Staying && !slices.Contains(others, m) {
			return m
		}
	}
	return nil
}

// forgetObserved deletes what a stopped node knows of others' logs.
func (w *world) forgetObserved(m *machine) {
	for _, path := range m.disk.Files(dataDir) {
		if strings.HasPrefix(path, filepath.Join(dataDir, observing.File)) {
			if err := errors.Join(m.disk.Remove(path), m.disk.SyncDir(dataDir)); err != nil {
				w.broke("%v", err)
			}
		}
	}
}

func (w *world) startAndAwait(machines []*machine) {
	for _, m := range machines {
		m.start()
	}
	w.mustAwait("the resume", func() bool {
		return !slices.ContainsFunc(machines, func(m *machine) bool { return !m.up() || !m.node.Ready() })
	})
	w.Run(2 * time.Second)
}

func withASeatlessObserver(t *testing.T) *world {
	t.Helper()
	w := oneShard(t, 4)
	drain(w.machines[3])
	w.Run(2 * time.Second)
	w.mustAwait("the drain", func() bool { return len(w.machines[3].node.Status().Shards) == 0 })
	return w
}

func (w *world) mustCallNothingOK(t *testing.T) {
	t.Helper()
	for _, g := range w.ledger.groups {
		for _, v := range w.spends(w.callers[0], g) {
			if v.Status == answer.OK {
				t.Fatalf("a spend is %+v, with the losses %+v", v, w.newestMap().Losses)
			}
		}
	}
}

func TestALateLossFlagsKeysThatHaveMovedSince(t *testing.T) {
	t.Parallel()
	w := withASeatlessObserver(t)
	w.resumeUnobserved(w.machines[:3], func() {})
	w.operator.fixShards(2)
	w.mustAwait("the resharding", func() bool { return len(w.newestMap().Shards) == 2 && w.resharded() })
	w.machines[3].start()
	w.Run(10 * time.Second)
	w.mustCallNothingOK(t)
	w.operator.acceptLoss()
}

func TestALateLossNeedsNoControlShardToEndOKValues(t *testing.T) {
	t.Parallel()
	w := fork(t, 6)
	w.resumeUnobserved(w.apart(), func() {})
	for _, m := range w.controlSeats()[:2] {
		m.start()
	}
	w.Run(5 * time.Second)
	w.mustCallNothingOK(t)
	for _, m := range w.apart() {
		m.cutPower()
	}
	w.bringAllBack()
	w.mustAwait("the loss", func() bool { return len(w.newestMap().Losses) == 1 })
	w.operator.acceptLoss()
}

func TestALateObserverIsHeardAfterRestarts(t *testing.T) {
	t.Parallel()
	for older, losses := range map[int]int{1: 0, 2: 1} {
		for name, stop := range map[string]func(*machine){"kill": (*machine).kill, "power cut": (*machine).cutPower} {
			t.Run(fmt.Sprint(name, older), func(t *testing.T) {
				t.Parallel()
				s := newStageWithADrainedObserver(t, version.Second)
				if right := s.rollBackUnseen(t); older == 1 {
					s.followers[0].disk = right[0]
				} else {
					s.ledger.forfeitFrom(0)
				}
				s.Run(longestRequest)
				s.network.hindered = nil
				s.startHolders()
				s.mustAwait("the resume", s.leader.serves)
				for range 2 { // the second time, the observer's word is from after the resume
					s.Run(5 * time.Second)
					for _, m := range s.machines {
						stop(m)
					}
					s.bringAllBack()
					if s.Run(5 * time.Second); len(s.newestMap().Losses) != losses {
						t.Fatalf("the losses are %+v", s.newestMap().Losses)
					}
				}
				s.operator.acceptLoss()
			})
		}
	}
}

// Either side's map may have the higher version.
func TestErasuresOfBothHistoriesOutlastALateObserversReturn(t *testing.T) {
	t.Parallel()
	for _, lostMaps := range []int{0, 10} {
		t.Run(fmt.Sprint(lostMaps), func(t *testing.T) {
			t.Parallel()
			w := withASeatlessObserver(t)
			erased := []*group{w.ledger.groups[0], w.ledger.addGroup()}
			w.resumeUnobserved(w.machines[:3], func() {
				w.operator.mustErase(erased[0])
				for range lostMaps {
					w.operator.changeMap(func(*cluster.Map) {})
					w.Run(time.Second)
				}
			})
			w.operator.mustErase(erased[1])
			w.operator.rekey(2)
			applied := w.newestMap().Features
			w.machines[3].start()
			w.Run(10 * time.Second)
			w.salvageAllForkedFrom(w.machines[0])
			m := w.newestMap()
			for _, g := range erased {
				if !(event.Sequence{}).With(g.tombstones).Within(m.Tombstones) {
					t.Errorf("the tombstones of group %d are gone", g.number)
				}
			}
			if !m.HasOpenLoss() || !m.Features.Matches(applied) {
				t.Fatalf("the map lacks the loss or the latest features: %s", m.Encode())
			}
			w.operator.acceptLoss()
			w.operator.awaitErasures()
		})
	}
}

func TestANewerDiskThatTurnsUpAfterALateLossGetsItsSeat(t *testing.T) {
	t.Parallel()
	w := withASeatlessObserver(t)
	var newer *simfs.FS
	w.resumeUnobserved(w.machines[:3], func() {
		for _, m := range slices.Repeat(w.machines[:3], 2) { // elections take terms
			m.kill()
			w.Run(3 * time.Second)
			w.startAndAwait(w.machines)
		}
		newer = w.machines[0].disk.Clone()
	})
	w.machines[3].start()
	w.Run(10 * time.Second)
	w.machines[0].cutPower()
	w.machines[0].disk, w.machines[0].debts = newer, nil
	w.machines[0].start()
	if !w.await(func() bool { return w.machines[0].up() && w.machines[0].node.Ready() }) {
		t.Fatal("its node never gets ready")
	}
	w.operator.acceptLoss()
}
