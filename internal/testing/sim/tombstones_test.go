package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/testing/must"
)

// manyTombstones take three batches.
const manyTombstones = 2*event.BatchTombstones + 100

// eraseAmongMany returns once some node has the erasure, behind many of strangers.
func (x *erasure) eraseAmongMany() (all event.Sequence) {
	list := x.tombstone.Append(x.strangers(manyTombstones))
	x.mustAwait("the tombstones", func() bool {
		x.eraseABatchOf(list)
		x.Run(100 * time.Millisecond)
		return x.newestMap().Erased.Count == list.Len()
	})
	return all.With(list)
}

func (x *erasure) eraseABatchOf(list event.TombstoneList) {
	x.operator.changeMap(func(next *cluster.Map) {
		if erased, _ := control.Erase(next, list); erased != nil {
			next.SetTombstones(erased.Tombstones)
		}
	})
}

func (x *erasure) awaitEverywhere(all event.Sequence) {
	x.awaitHealth("with many tombstones")
	x.mustAwait("every node's having the tombstones", func() bool {
		return x.everyMachine(func(m *machine) bool { return m.node.Map().Tombstones.Place() == all.Place() })
	})
	x.awaitOffDisk()
}

func TestManyTombstonesReachNodesAndCallersThatLackThem(t *testing.T) {
	t.Parallel()
	for name, lack := range map[string]func(*machine){
		"away":    func(*machine) {},
		"emptied": (*machine).wipe,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x := newErasure(calmWorld(t, 6, 2))
			x.gentle = false
			away := x.machines[slices.IndexFunc(x.machines, func(m *machine) bool { return !slices.Contains(x.layout.Control.Seats, m.id) })]
			away.kill()
			lack(away)
			all := x.eraseAmongMany()
			away.start()
			x.awaitEverywhere(all)
			x.sendAgain(1)
			must.Succeed(t, x.returned())

			for _, m := range x.machines { // only the control shard's log then has them
				m.cutPower()
				must.Succeed(t, m.disk.FlipByte(dataDir+"/tombstones", 30_000))
			}
			for _, m := range x.machines {
				m.start()
			}
			x.awaitEverywhere(all)
			x.sendAgain(2)
			must.Succeed(t, x.returned())
		})
	}
}

func TestANodeHasItsTombstonesAfterAPowerCutWithoutAnyPeer(t *testing.T) {
	t.Parallel()
	x := newErasure(calmWorld(t, 3, 1))
	x.gentle = false
	all, m := x.eraseAmongMany(), x.machines[0]
	x.awaitEverywhere(all)
	m.cutPower()
	m.start()
	if got := m.node.Map().Tombstones; got.Place() != all.Place() {
		t.Errorf("it starts with %d of %d", got.Len(), all.Len())
	}
}

func TestAnEmptiedReplicaGetsManyTombstonesThatHaveLeftTheLog(t *testing.T) {
	t.Parallel()
	x := newErasure(calmWorld(t, 3, 1))
	x.gentle = false
	all := x.eraseAmongMany()
	x.awaitEverywhere(all)
	logged := x.machines[0].node.Replica(0).Status().Applied
	x.age(t)
	x.age(t)
	for _, m := range x.machines { // a new process has none of the old entries in memory
		m.kill()
	}
	emptied := x.machines[2]
	emptied.wipe()
	for _, m := range x.machines {
		m.start()
	}
	x.awaitEverywhere(all)
	if first := must.Get(x.openLog(emptied.disk.Clone(), dataDir+"/shards/0/log")).First(); first <= logged {
		t.Errorf("its log starts at %d, so it may have brought the tombstones", first)
	}
}

func TestNodesThatLackTheirMapsTombstonesStoreNoReplay(t *testing.T) {
	t.Parallel()
	x := newErasure(calmWorld(t, 6, 1))
	x.gentle = false
	x.operator.moveControl(4, 5, 6)
	holders := x.machines[:3]
	for _, m := range holders { // so that the shard's log doesn't get them either
		x.network.hinderKind(hindrance{to: m, kind: raftMessage})
	}
	all := x.eraseAmongMany()
	x.Run(time.Second)
	const forNoShard = 0 // as tombstones are
	for _, m := range holders {
		m.kill()
		must.Succeed(t, m.disk.Remove(dataDir+"/tombstones"))
	}
	x.network.hindered = nil
	for _, m := range holders {
		x.network.hinderKind(hindrance{to: m, kind: forNoShard})
		m.start()
	}
	x.Run(3 * time.Second)
	x.After(time.Second, func() { x.network.hindered = nil })
	x.sendAgain(1)
	x.Run(time.Second)
	x.awaitEverywhere(all)
	must.Succeed(t, x.returned())
}
