package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/entry"
)

func TestAReplayStaysErasedWhileItsErasureIsRepeated(t *testing.T) {
	t.Parallel()
	x := newErasure(calmWorld(t, 3, 1))
	x.erase()
	x.awaitOffDisk()
	again := event.Tombstone{Mark: x.tombstone.Mark, At: x.Wall() + 5000}
	list := event.TombstoneList{}.With(again)
	for again.Mark.Hi++; list.Len() < event.BatchTombstones; again.Mark = again.Mark.Combine(again.Mark) { // a long one is slow to reach the log
		list = again.Append(list)
	}
	x.operator.changeMap(func(next *cluster.Map) { next.SetTombstones(next.Tombstones.With(list)) })
	x.RunUntil(func() bool { return x.newestMap().Tombstones.Len() > 1 }, time.Second)
	x.Run(200 * time.Millisecond)
	x.sendAgain(1)
	x.expect("before the log has the second tombstone", 0, 63, 1)
}

// A leader proposes such an entry if it has yet to apply the tombstone.
func TestARestartForgetsNoEntryThatBroughtAnIdentifierBackAfterItsSweep(t *testing.T) {
	t.Parallel()
	x := newErasure(calmWorld(t, 3, 1))
	x.erase()
	x.awaitOffDisk()
	x.holdSweeps(true)
	b, head := x.payment(x.card, 64)
	late := entry.Frame{Delivered: true, Definitions: 1, Rows: event.AppendRow(nil, event.Home, 1, b.Append(nil, x.hasher, head))}
	leader := x.machines[x.machines[0].node.Replica(0).Leader()-1]
	leader.host.After(0, func() { leader.node.Replica(0).Path().Raft.Propose(late.Append(entry.BeginFrames(0, 0))) })
	x.Run(time.Minute) // the runs pass it
	if x.holders(x.card) == nil {
		t.Fatal("the entry hasn't brought the hash back")
	}
	for _, m := range x.machines {
		kill(m)()
	}
	x.awaitHealth("after a restart")
	x.awaitOffDisk()
	x.expectGone("once every node says so")
}

func TestAReplicaHasDrainedForATombstoneOnlyOnceItsEarlierWritesAreLogged(t *testing.T) {
	t.Parallel()
	x := newErasure(calmWorld(t, 3, 1))
	x.gentle = false
	follower := x.machines[x.machines[0].node.Replica(0).Leader()%3]
	drained := func() bool { return follower.node.Replica(0).Erasures().Drained == 1 }
	x.network.hinderKind(hindrance{to: follower, kind: raftMessage})
	x.sendAgain(1)
	x.erase()
	x.mustAwait("the tombstone", func() bool { return follower.node.Map().Tombstones.Len() > 0 })
	if x.Run(500 * time.Millisecond); drained() {
		t.Error("it has drained while it holds the write")
	}
	x.network.hindered = nil
	x.mustAwait("the drain", drained)
}
