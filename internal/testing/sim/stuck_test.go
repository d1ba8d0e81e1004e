package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
)

// Each scenario here has a node stay away for good at a moment when the others need it.

func TestAMoveGivesWayToRebuildingADeadNodesSeat(t *testing.T) {
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 5, Shards: 1})
	w.gentle = false
	seats := w.layout.Shards[0].Seats
	spare := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return !slices.Contains(seats, m.id) })]
	dead, release := w.machines[seats[1]-1], w.network.hinderKind(hindrance{to: spare, kind: raftMessage})
	w.operator.moveSeat(0, 0, spare.id)
	w.mustAwait("the move", func() bool { return w.newestMap().Shards[0].Move != nil })
	dead.kill()
	release()
	w.mustAwait("the rebuilding", func() bool {
		s := w.newestMap().Shards[0]
		return s.Move == nil && !slices.Contains(s.Seats, dead.id)
	})
}

func TestAnOperatorCanEndAResumeWhoseFounderDied(t *testing.T) {
	s := newStageOfThree(t)
	dead := s.followers[0]
	s.storeOn(t, s.leader, s.followers[1])
	s.network.hindered = nil
	s.network.hinderKind(hindrance{from: dead, kind: proposalMessage}) // its markers
	s.network.hinderKind(hindrance{to: dead, kind: raftMessage})
	s.storeOn(t, s.machines...) // so that its grant doesn't stand for them
	for _, m := range s.machines {
		cutPower(m)()
	}
	s.mustAwait("the founding", func() bool { return s.leader.status().Leader != 0 && s.leader.status().Phase == "draining" })
	dead.kill()
	s.mustAwait("the call for an operator", s.leader.asksForOperator)
	s.operator.accept(s.leader)
	s.readFrom(100*time.Millisecond, s.leader, s.followers[1])
}

func TestNodesCanBeRebootedInTurnBesideAVacantSeat(t *testing.T) {
	w := calmWorldOf(t, Options{Seed: 1, Seats: 5, Nodes: 5, Shards: 1})
	w.gentle = false
	for _, m := range w.machines {
		m.cutPower()
	}
	present := w.machines[:4]
	for _, m := range present {
		m.start()
	}
	w.operator.accept(present[0])
	w.operator.acceptLoss()
	for _, m := range present {
		cutPower(m)()
		w.mustAwait("the return", m.node.Ready)
	}
	w.traffic.mustRecord(t, w.callers[0])
}

func TestRuleAResumedSideStoresNothingWhileAShardServesUnderLostDefinitions(t *testing.T) {
	w := fork(t, 6)
	side, others := w.controlSeats(), w.apart()
	side[2].kill()
	w.operator.rekey(2)
	var mend []func()
	for _, m := range others {
		mend = append(mend, cutLinks(m, "cut off from the control seats", true, true, side))
	}
	side[0].kill()
	side[1].kill()
	side[2].start()
	w.saboteur.loseDisks(side[:2]...)
	for _, m := range side {
		m.debts = nil
	}
	stop := w.operator.keepAccepting()
	w.mustAwait("the resume", func() bool { return side[2].node.Map().Resumed != 0 })
	w.Run(8 * time.Second)
	stop()

	c := newCaller(w)
	c.beside = side[2].id
	c.reachOnly(side...)
	w.Run(time.Second)
	for wholly := 0; wholly < 5; { // events with both keys on this side's shard
		w.ledger.addGroup()
		r := w.traffic.record(c)
		if r.Outcome == answer.Stored {
			t.Fatal("an event was stored that the other side's features miss")
		}
		if w.shardOf(r, 0) == 0 && w.shardOf(r, 1) == 0 {
			wholly++
		}
	}
	for _, undo := range mend {
		undo()
	}
	w.bringAllBack()
}
