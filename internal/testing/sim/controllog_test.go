package sim

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
)

// mustChangeMap returns once a node has the changed map. If another change takes its version, it edits that one's map.
func (w *world) mustChangeMap(m *machine, edit func(*cluster.Map)) {
	var next *cluster.Map
	var edition cluster.Edition
	w.mustAwait("a change of the map", func() bool {
		if next == nil || m.node.Map().Disowns(edition) {
			next = m.node.Map().Next()
			edit(next)
			edition = next.Stamped().Edition()
		}
		if m.node.Map().Version < next.Version {
			_ = m.node.ProposeMap(next) // it has a control seat
			w.Run(300 * time.Millisecond)
		}
		return m.node.Map().DescendsFrom(edition)
	})
}

func TestAScenariosChangeOfTheMapIsMadeThoughAnotherTakesItsVersion(t *testing.T) {
	t.Parallel()
	w := calmWorld(t, 3, 1)
	m := w.machines[0]
	overtake := sync.OnceFunc(func() {
		w.mustChangeMap(m, func(next *cluster.Map) { next.Removed = append(next.Removed, "rival") })
	})
	w.mustChangeMap(m, func(next *cluster.Map) {
		overtake()
		next.Removed = append(next.Removed, "own")
	})
	if got := m.node.Map().Removed; !slices.Equal(got, []string{"rival", "own"}) {
		t.Errorf("the map has the changes %q", got)
	}
}

func TestErasuresDoNotPileUpInTheControlLog(t *testing.T) {
	t.Parallel()
	const erasures, each = 60, 100
	w := calmWorld(t, 3, 1)
	w.gentle = false
	away := w.machines[2]
	away.kill()
	for _, m := range w.machines[:2] {
		for m.config.Sizes.LogFile > 16<<10 {
			m.kill()
			m.start()
		}
	}
	w.Run(3 * time.Second)
	m := w.machines[0]
	for n := range erasures {
		w.mustChangeMap(m, func(next *cluster.Map) {
			for i := range each {
				next.SetTombstones(next.Tombstones.With(event.Tombstone{Mark: w.hash("erased", n, i), At: 1}.Append(nil)))
			}
		})
	}
	w.Run(15 * time.Second)
	if log, one := m.node.Replica(cluster.Control).Status().LogBytes, int64(erasures*each*event.TombstoneSize); log > 6*one {
		t.Errorf("the control log has %d bytes, and the tombstones %d", log, one)
	}
	away.start()
	w.awaitHealth("after the erasures")
	m.kill() // the one that was away must now vote, and have the whole map
	w.Run(3 * time.Second)
	w.mustChangeMap(away, func(*cluster.Map) {})
	for _, each := range w.machines {
		each.cutPower()
		each.start()
	}
	w.awaitHealth("after a power cut")
	if got := m.node.Map().Tombstones.Len(); got != erasures*each {
		t.Errorf("%d tombstones are left", got)
	}
}

func TestTheControlShardOutlastsTheLargestMap(t *testing.T) {
	t.Parallel()
	w := calmWorld(t, 3, 1)
	m := w.machines[0]
	w.mustChangeMap(m, func(next *cluster.Map) { next.Nodes[0].Addr = strings.Repeat("a", 2*cluster.MaxBytes) })
	w.mustChangeMap(m, func(next *cluster.Map) { next.Nodes[0].Addr = "" })
}

// A standby's map changes every second.
func TestTheControlLogKeepsOnlyItsLatestMaps(t *testing.T) {
	t.Parallel()
	const maps, erasures = 150, 1500
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, LogFile: 16 << 10})
	w.gentle = false
	m, away, emptied := w.machines[0], w.machines[2], w.machines[1]
	away.kill()
	w.Run(3 * time.Second)
	w.mustChangeMap(m, func(next *cluster.Map) { next.SetTombstones(next.Tombstones.With(w.strangers(erasures))) })
	for range maps {
		w.mustChangeMap(m, func(*cluster.Map) {})
	}
	w.Run(25 * time.Second)
	if log, all := m.node.Replica(cluster.Control).Status().LogBytes, int64(maps*len(m.node.Map().Encode())); log > all/3 {
		t.Errorf("the control log has %d bytes, and its maps had %d", log, all)
	}
	away.start()
	w.awaitHealth("after a node was away")
	emptied.cutPower()
	emptied.wipe()
	w.awaitHealth("after a node was emptied")
	m.kill() // the two that started from a state must now vote, and have the whole map
	w.Run(3 * time.Second)
	w.mustChangeMap(away, func(*cluster.Map) {})
	for _, each := range w.machines {
		each.cutPower()
	}
	w.awaitHealth("after a power cut")
	if got := emptied.node.Map().Tombstones.Len(); got != erasures {
		t.Errorf("%d tombstones are left", got)
	}
}
