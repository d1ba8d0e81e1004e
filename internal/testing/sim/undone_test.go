package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
)

// keepFeatures applies the file that the cluster has.
func (op *operator) keepFeatures() {
	asked := op.Wall()
	op.mustAwait("an unchanged file", func() bool {
		if op.newestMap().Applied.At >= asked {
			return true
		}
		op.changeMap(func(next *cluster.Map) {
			if noted, _ := control.ApplyFeatures(next, next.LatestFeatures(), asked, op.Wall()); noted != nil {
				next.Applied = noted.Applied
			}
		})
		return false
	})
}

func (w *world) mustEndWithKeyFields(t *testing.T, want int) {
	t.Helper()
	w.Run(5 * time.Second)
	w.operator.awaitRollout()
	if got := len(w.newestMap().Features.Features[0].By); got != want {
		t.Errorf("the key has %d fields, not %d", got, want)
	}
}

func TestADiskThatReturnsBringsBackTheLatestChangeOfFeatures(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		meanwhile func(*world)
		want      int
	}{
		"nothing":         {func(*world) {}, 2},
		"the former file": {func(w *world) { w.operator.keepFeatures() }, 1},
		"another file":    {func(w *world) { w.operator.rekey(3) }, 3},
		"a power cut": {func(w *world) {
			m := w.machines[0]
			m.start()
			for limit := w.Now() + time.Minute; !keepsUndoneChange(m) && w.Now() < limit; {
				w.Run(time.Millisecond)
			}
			cutLinks(m, "can't offer it", true, true, w.machines[1:])
			w.Run(time.Second)
			m.cutPower()
			clear(w.network.cut)
		}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := fork(t, 3)
			w.machines[2].kill()
			w.operator.rekey(2)
			w.operator.resumeFrom(w.machines[2], w.machines[1])
			c.meanwhile(w)
			w.bringAllBack()
			w.mustEndWithKeyFields(t, c.want)
		})
	}
}

func TestTwoHistoriesEndWithTheFeaturesThatWereAppliedLast(t *testing.T) {
	t.Parallel()
	for _, want := range []int{1, 2} {
		h := newTwoHistories(t, version.Second)
		if h.lose(func() { h.operator.rekey(2) }); want == 1 {
			h.operator.keepFeatures()
		}
		h.operator.changeMap(func(*cluster.Map) {}) // or the newer map would simply be taken
		h.Run(time.Second)
		h.meet()
		h.mustEndFlagged()
		h.mustEndWithKeyFields(t, want)
	}
}
