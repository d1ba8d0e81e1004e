package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/inspect"
)

func TestAReplicaWithAWrongClockExplainsNothing(t *testing.T) {
	eachSeed(t, 20, everyKind, func(w *world) {
		var b event.Builder
		var key event.Event
		w.traffic.sendClashingCopies(&b)
		_ = key.Decode(b.Append(nil, w.hasher, event.Head{Version: 1}))
		f := w.layout.Features.Features[1]
		shard := w.layout.ShardOf(f.Group.Route(&key))
		m := w.machines[w.newestMap().Shards[shard].Seats[0]-1]
		m.host.SetClockOffset(15 * time.Minute)
		w.Run(w.upTo(5 * time.Second))
		refused := false
		m.node.Replica(shard).Inspector().ReadFigure(f.Name, key, recoverWithin, func(_ *inspect.Figure, err error) { refused = err != nil })
		if !refused {
			w.broke("a replica whose clock is 15 minutes ahead reads a figure")
		}
	})
}

// Any control replica that proves a version must give at least those that any other has proven before it was asked.
func TestAProvenMapIsNeverOlderThanAnEarlierOne(t *testing.T) {
	t.Parallel()
	eachSeed(t, 5, usualFeatures, func(w *world) {
		first, proven := w.newestMap().Version, uint64(0)
		prove := func() {
			m, earlier := w.machines[pick(w, w.newestMap().Control.Seats...)-1], proven
			if !m.up() {
				return
			}
			m.host.After(0, func() {
				m.node.Replica(cluster.Control).ProveMap(0, time.Second, func(version uint64, err error) {
					if err == nil && version < earlier {
						w.broke("version %d was proven after %d", version, earlier)
					}
					proven = max(proven, version)
				})
			})
		}
		for range 6 {
			undo := pick(w, pause, kill, isolate, cutOneLink, hangDisk)(w.machines[pick(w, w.newestMap().Control.Seats...)-1])
			for step := range 100 {
				if step == 70 {
					undo()
				} else if step%10 == 0 {
					w.operator.changeMap(func(*cluster.Map) {})
				}
				prove()
				w.Run(w.upTo(40 * time.Millisecond))
			}
			w.awaitHealth("after a fault")
		}
		if proven <= first {
			w.broke("no change was ever proven")
		}
	})
}

// The leader applies a change before its followers know that it is committed.
func TestAChangeThatIsConfirmedIsInEveryLaterProof(t *testing.T) {
	eachSeed(t, 5, usualFeatures, func(w *world) {
		w.Run(2 * time.Second)
		seats := w.newestMap().Control.Seats
		leader := w.machines[w.machines[seats[0]-1].node.Replica(cluster.Control).Leader()-1]
		next, confirmed, proofs := leader.node.Map().Next(), false, 0
		leader.node.Replica(cluster.Control).ProveMap(next.Version, recoverWithin, func(uint64, error) {
			confirmed = true
			isolate(leader)
		})
		w.Run(time.Second / 2)
		_ = leader.node.ProposeMap(next) // it has a control seat
		w.mustAwait("the confirmation", func() bool { return confirmed })
		for _, id := range seats {
			w.machines[id-1].node.Replica(cluster.Control).ProveMap(0, recoverWithin, func(version uint64, err error) {
				if proofs++; err != nil || version < next.Version {
					w.broke("version %d was proven after %d was confirmed: %v", version, next.Version, err)
				}
			})
		}
		w.mustAwait("the others' proofs", func() bool { return proofs == len(seats)-1 })
	})
}
