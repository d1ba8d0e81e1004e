package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/membership"
)

// moveFirstSeat starts a move of shard 0, and returns the shard's nodes: the old holder first and the new one last.
func (op *operator) moveFirstSeat() (involved []*machine) {
	placed := op.layout.Shards[0].Seats
	for _, id := range placed {
		involved = append(involved, op.machines[id-1])
	}
	spare := op.machines[slices.IndexFunc(op.machines, func(m *machine) bool { return !slices.Contains(placed, m.id) })]
	op.moveSeat(0, 0, spare.id)
	return append(involved, spare)
}

// awaitUnsettled runs until a node's replica of shard 0 has applied a change of holder.
func (w *world) awaitUnsettled(id cluster.NodeID) {
	unsettled := w.RunUntil(func() bool {
		r := w.machines[id-1].node.Replica(0)
		return r != nil && !r.Status().Settled
	}, 3*time.Second)
	if !unsettled {
		w.broke("n%d never saw the handover begin", id)
	}
}

func TestAHandoverOutlastsTheLossOfAnyOneNode(t *testing.T) {
	t.Parallel()
	eachCalmSeed(t, func(t *testing.T, w *world) {
		involved := w.operator.moveFirstSeat()
		w.traffic.sendTraffic(w.Now() + 8*time.Second)
		w.awaitUnsettled(pick(w, involved[:3]...).id)
		w.Run(w.upTo(pick(w, time.Millisecond, 20*time.Millisecond, 200*time.Millisecond)))
		undo := pick(w, kill, cutPower, pause, isolate)(pick(w, involved...))
		w.Run(7 * time.Second)
		w.traffic.mustRecord(t, w.reader)
		undo()
	})
}

func TestAShardResumesAfterTwoRebootsDuringAHandover(t *testing.T) {
	t.Parallel()
	eachCalmSeed(t, func(_ *testing.T, w *world) {
		w.gentle = false
		involved := w.operator.moveFirstSeat()
		w.traffic.sendTraffic(w.Now() + time.Second)
		w.awaitUnsettled(involved[0].id)
		w.Run(w.upTo(10 * time.Millisecond))
		cutPower(involved[3])()
		cutPower(pick(w, involved[1:3]...))()
	})
}

func TestARebootDuringAMoveFlagsNothing(t *testing.T) {
	t.Parallel()
	eachCalmSeed(t, func(t *testing.T, w *world) {
		rebooted := w.machines[w.layout.Shards[0].Seats[2]-1]
		w.traffic.sendTraffic(w.Now() + 6*time.Second)
		rebooted.cutPower()
		w.operator.moveFirstSeat()
		w.Run(2 * time.Second)
		rebooted.start()
		for end := w.Now() + 3*time.Second; w.Now() < end; w.Run(5 * time.Millisecond) {
			if status := w.machines[w.layout.Shards[0].Seats[1]-1].node.Replica(0).Status(); status.Phase == membership.Waiting {
				t.Fatalf("at %v the shard has lost its majority: %+v", w.Now(), status)
			}
			began := w.Now()
			if w.traffic.mustRecord(t, w.callers[0]); w.Now()-began > time.Second {
				t.Fatalf("at %v an event waited %v", began, w.Now()-began)
			}
		}
	})
}

func eachCalmSeed(t *testing.T, test func(*testing.T, *world)) {
	for seed := *first; seed < *first+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, calmWorldOf(t, Options{Seed: seed, Seats: 3, Nodes: 4, Shards: 1}))
		})
	}
}

func TestAFounderThatRebootsGetsItsSeatBackThoughTheSeatIsToMove(t *testing.T) {
	s := newStage(t, 3)
	leaving := s.followers[1]
	s.network.hinderKind(hindrance{to: s.spare, kind: raftMessage})
	s.moveToSpare(leaving)
	s.Run(500 * time.Millisecond)
	s.network.hinderKind(hindrance{from: leaving, kind: proposalMessage})
	for _, m := range s.machines {
		m.cutPower()
	}
	for _, m := range s.machines {
		m.start()
	}
	s.Run(time.Second)
	cutPower(leaving)()
}

func TestAShardRecoversFromTwoRebootsJustBeforeAHandover(t *testing.T) {
	t.Parallel()
	startMove := func(t *testing.T) *stage {
		s := newStage(t, 3)
		s.network.hindered = nil
		s.moveToSpare(s.followers[0])
		return s
	}
	rehearsal := startMove(t)
	rehearsal.awaitUnsettled(rehearsal.leader.id)
	handover := rehearsal.Now()
	for early := time.Duration(0); early <= 3*time.Millisecond; early += 250 * time.Microsecond {
		t.Run(early.String(), func(t *testing.T) {
			s := startMove(t)
			s.Run(handover - early - s.Now())
			cutPower(s.spare)()
			cutPower(s.followers[1])()
		})
	}
}
