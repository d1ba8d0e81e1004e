package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/testing/needs"
)

// These judge simulated time, in which work takes none. So they hold the timers and the rounds of messages.

func TestAReplyComesByItsTimeoutWhateverTheNodesDo(t *testing.T) {
	t.Parallel()
	for _, strike := range []fault{kill, pause, isolate, hangDisk} {
		w := busyWorld(t, 3, 2)
		w.awaitQuiet()
		undo := []func(){strike(w.machines[0]), strike(w.machines[1])}
		open, latest := 0, -time.Hour
		for n := range 60 {
			timeout, began := time.Millisecond<<(n%13), w.Now()
			open++
			w.traffic.plainCallWithin(timeout, w.callers[0], n, n%2 == 0, func(*coordinator.Call) {
				open, latest = open-1, max(latest, w.Now()-began-timeout)
			})
			w.Run(50 * time.Millisecond)
		}
		if w.Run(5 * time.Second); open != 0 || latest < 0 || latest > time.Millisecond {
			t.Errorf("%d calls are open, and the latest reply came %v after its timeout", open, latest)
		}
		for _, f := range undo {
			f()
		}
	}
}

func TestAShardResumesWithinSecondsOfItsNodesReturn(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(*world){
		"a power cut": func(w *world) {
			for _, m := range w.machines {
				m.cutPower()
			}
			w.Run(time.Minute)
			for _, m := range w.machines {
				m.start()
			}
		},
		"an accepted risk": func(w *world) {
			w.saboteur.loseDisks(w.machines[:2]...)
			w.operator.acceptRisk(t, w.machines...)
		},
	} {
		for seed := range uint64(4) {
			w := calmWorldOf(t, Options{Seed: 1 + seed, Seats: 3, Nodes: 3, Shards: 1})
			w.traffic.sendTraffic(w.Now() + time.Second)
			w.Run(time.Second)
			w.gentle = false
			strike(w)
			if !w.RunUntil(func() bool { return w.everyMachine(func(m *machine) bool { return m.node.Ready() }) }, 5*time.Second) {
				t.Errorf("after %s, with seed %d, not every node is ready", name, w.Seed)
			}
		}
	}
}

// The replica has stepped aside, and takes a moment to notice that it is needed. A busy caller must outwait that.
func TestAStopBesideAReplicaThatIsBehindFailsNoCall(t *testing.T) {
	needs.FullRun(t)
	t.Parallel()
	for phase := time.Duration(0); phase < 100*time.Millisecond; phase += 10 * time.Millisecond { // against the beats
		s := newStage(t, 3)
		behind, outcomes, sent := s.followers[0], map[answer.Outcome]int{}, 0
		sendFor := func(span time.Duration) {
			for range span / time.Millisecond {
				sent++
				s.traffic.plainCallWithin(5*time.Second, s.callers[0], sent, true, func(c *coordinator.Call) { outcomes[c.Outcome]++ })
				s.Run(time.Millisecond)
			}
		}
		mend := s.network.hinderKind(hindrance{to: behind, kind: raftMessage})
		if sendFor(time.Second + phase); behind.node.Ready() {
			t.Fatal("the replica hasn't stepped aside")
		}
		s.followers[1].kill()
		sendFor(time.Second)
		mend()
		if s.Run(5 * time.Second); outcomes[answer.Stored] != sent {
			t.Errorf("with the stop %v later, %d calls ended as %v", phase, sent, outcomes)
		}
	}
}
