package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
)

// An older disk claims the seat that it had then, and the seat that the map has for its node is left vacant.
func TestANodeThatResumesOnItsFormerSeatGetsItsOwnBack(t *testing.T) {
	loseTheDisksOfTwoMoves(t, 5)
}

// loseTheDisksOfTwoMoves has a node hand its seat to an heir and take another.
// All then lose power, its disk goes back, and the heir's is emptied.
func loseTheDisksOfTwoMoves(t *testing.T, seats int) *world {
	t.Helper()
	w := calmWorldOf(t, Options{Seed: 1, Seats: seats, Nodes: seats + 1, Shards: 1})
	w.gentle = false
	moved, heir := w.machines[w.layout.Shards[0].Seats[0]-1], w.machines[seats]
	older := moved.disk.Clone()
	for seat, to := range []*machine{heir, moved} {
		w.operator.moveSeat(0, seat, to.id)
		w.Run(time.Second)
		w.awaitHealth("after a move")
	}
	for _, m := range w.machines {
		m.cutPower()
	}
	heir.wipe()
	moved.disk = older
	return w
}

// The target of a move still holds the seat of an earlier one, which it can't give back while the moving seat is out of service.
func TestASeatIsRefilledWhileItsMovesTargetHoldsAnother(t *testing.T) {
	s := newStage(t, 3)
	s.handOverUnrecorded(t)
	lost := s.followers[1]
	lost.kill()
	s.operator.changeMap(func(next *cluster.Map) {
		next.Shards[0].Move = &cluster.Move{Seat: slices.Index(next.Shards[0].Seats, lost.id), To: s.spare.id}
	})
	s.Run(time.Second)
	lost.loseDisk()
}

// On saturated cores, background jobs can wait for seconds.
func TestAResumeWaitsForNoBackgroundJob(t *testing.T) {
	s := newStage(t, 3)
	behind := s.followers[0]
	release := s.network.hinderKind(hindrance{to: behind, kind: raftMessage})
	s.storeOn(t, behind, s.leader)
	for range 3 {
		s.logNothing(s.leader)
	}
	s.Run(2 * time.Second) // the entries are saved as applied, and so are read from disk
	for _, m := range s.machines {
		m.cutPower()
	}
	release()
	s.network.hindered = nil
	for _, m := range s.machines {
		m.start()
		m.host.Hold(host.Stream)
		defer m.host.Release(host.Stream)
	}
	if !s.RunUntil(s.leader.serves, 5*time.Second) {
		t.Errorf("the leader waits for %q", s.leader.status().WaitingFor)
	}
}
