package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
)

func (x *erasure) awaitSwept(erasures int) {
	x.mustAwait("the sweeps", func() bool {
		return x.everyMachine(func(m *machine) bool {
			if !m.up() {
				return true
			}
			for _, s := range m.node.Status().Shards {
				if s.Shard != cluster.Control && s.Erasures.Swept < erasures {
					return false
				}
			}
			return true
		})
	})
}

// A sweep finds the keys to correct by the identifier in the log, so an earlier sweep must leave it there.
func TestAnErasureDuringAnotherOnesSweepCorrectsItsKeys(t *testing.T) {
	t.Parallel()
	for jobsBefore := range 5 {
		eachSeed(t, 15, usualFeatures, func(w *world) {
			x := newErasure(w)
			second := x.tombstone
			x.tombstone.Mark = w.hasher.Marker().Mark(w.hash("unused card"))
			x.eraseWithoutSweeping()
			for _, m := range w.machines {
				m.host.Delay(host.Batch, time.Second)
			}
			w.holdSweeps(false)
			w.Run(time.Duration(jobsBefore)*time.Second + time.Second/2)
			w.operator.changeMap(func(next *cluster.Map) { next.SetTombstones(next.Tombstones.With(second.Append(nil))) })
			w.Run(time.Second)
			for _, m := range w.machines {
				m.host.Delay(host.Batch, 0)
			}
			x.awaitSwept(2)
			x.expect("after both sweeps", 0, 63, 1)
			w.examiner.heal()
		})
	}
}

// The replica counts its own copy of the write, and then gets the entry from a log that has been swept.
func TestAWriteThatWasHeldThroughASweepLosesItsErasedMember(t *testing.T) {
	t.Parallel()
	eachSeed(t, 10, usualFeatures, func(w *world) {
		x := newErasure(w)
		late := w.hash("late card")
		x.tombstone.Mark = w.hasher.Marker().Mark(late)
		x.traffic.exchange(x.payment(late, 0))
		away := w.machines[w.rng.IntN(len(w.machines))]
		away.kill()
		for i := range 30 {
			var events [][]byte
			for j := range 200 {
				b, head := x.payment(x.bystander, 0)
				head.ID = fmt.Sprint("filler ", i, " ", j)
				events = append(events, b.Append(nil, w.hasher, head))
			}
			imported, through := false, w.machines[0]
			if through == away {
				through = w.machines[1]
			}
			through.node.StartImport(events, func(err error) { imported = err == nil })
			w.mustAwait("the import", func() bool { return imported })
		}
		x.erase()
		x.awaitSwept(1)
		away.start()
		w.awaitHealth("after the return")
		x.awaitSwept(1)
		x.expect("after the sweep", 31, 63, 2)
		if err := w.examiner.audit(); err != nil {
			w.broke("audit: %v", err)
		}
	})
}
