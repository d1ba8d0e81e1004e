package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/testing/knownbug"
)

// An outage ends when its cause does, and stops no more than it has to.

func TestAShardServesOnceAFullDiskHasRoomThoughItsPeersRestarted(t *testing.T) {
	t.Parallel()
	for _, seats := range []int{3, 5} {
		w := calmWorldOf(t, Options{Seed: 1, Seats: seats, Nodes: seats, Shards: 1})
		w.gentle = false
		dead, full, restarted := w.machines[:seats/2], w.machines[seats/2:seats-1], w.machines[seats-1]
		for _, m := range dead {
			m.kill()
		}
		w.Run(2 * time.Second)
		w.traffic.sendTraffic(w.Now() + 2*time.Second)
		w.Run(time.Second)
		process, makeRoom := full[0].host, fillDisk(full[0])
		w.mustAwait("a failed write of the log", func() bool { return !full[0].serves() })
		for range 2 {
			w.Run(2 * time.Second)
			kill(restarted)()
		}
		w.Run(2 * time.Second)
		makeRoom()
		if !w.RunUntil(func() bool { return restarted.serves() && full[0].serves() }, 20*time.Second) {
			t.Errorf("of %d seats, the two wait for %q and %q", seats, restarted.status().WaitingFor, full[0].status().WaitingFor)
		} else if full[0].host != process {
			t.Error("the full node has been restarted")
		}
		for _, m := range dead {
			m.start()
		}
	}
}

// meetForkInOutage has two histories meet while some nodes of shard 1 are down. end brings those back, and ends the fork.
func meetForkInOutage(t *testing.T, down int, beforeOutage func(*world)) (w *world, healthy *machine, end func()) {
	w = settledWorldOf(t, Options{Seed: uint64(down - 1), Seats: 3, Nodes: 7, Shards: 2, Risks: true})
	healthy, newer, apart := w.controlSeats()[0], w.machines[6], w.apart()[:down]
	copies := w.snapshots()
	w.reboot(w.machines)
	w.makeMaps(1)
	spare := w.swapDisks(w.machines, copies)
	w.replaceCallers()
	w.awaitHealth("on the copies")
	w.makeMaps(1)
	beforeOutage(w)
	for _, m := range apart {
		m.kill()
	}
	w.Run(2 * time.Second)
	if !healthy.serves() {
		t.Fatal("the shard is down before the fork is met")
	}
	w.swapDisks([]*machine{newer}, spare)
	w.mustAwait("the meeting", w.ledger.hasMetFork)
	w.Run(2 * time.Second)
	newer.kill()
	w.Run(10 * time.Second)
	return w, healthy, func() {
		for _, m := range apart {
			m.start()
		}
		w.operator.endFork([]*machine{newer}, nil)
		w.operator.acceptLoss()
	}
}

func TestKnownBugAForkDuringAnOutageStopsShardsWhoseKeysAreMoving(t *testing.T) {
	t.Parallel()
	_, healthy, end := meetForkInOutage(t, 2, func(w *world) {
		w.operator.fixShards(1)
		w.mustAwait("the resharding", func() bool { return w.newestMap().Features.Resharding() })
	})
	var broken error
	if !healthy.serves() {
		broken = errors.New("the healthy shard waits for " + healthy.status().WaitingFor)
	}
	end()
	knownbug.Shows(t, "a fork during an outage stops the healthy shards while keys move", broken, "every other shard")
}

func TestAForkThatIsMetDuringAnOutageOnlyFlagsTheHealthyShards(t *testing.T) {
	t.Parallel()
	for down := 2; down <= 3; down++ {
		w, healthy, end := meetForkInOutage(t, down, func(*world) {})
		if !healthy.serves() {
			t.Errorf("the healthy shard waits for %s", healthy.status().WaitingFor)
		}

		c := newCaller(w)
		c.beside = healthy.id
		c.learnMap()
		for wholly := 0; wholly < 3; { // events with both keys on the healthy shard
			w.ledger.addGroup()
			if r := w.traffic.record(c); w.shardOf(r, 0) == 0 && w.shardOf(r, 1) == 0 {
				if wholly++; r.Outcome != answer.Stored || r.featureValues()[0].Status != answer.Stale {
					t.Errorf("with %d nodes down, an event is %s, with %+v", down, r.Outcome, r.featureValues()[0])
				}
			}
		}
		end()
	}
}

func TestAReplacedLeaderClaimsNoLossAfterAPartition(t *testing.T) {
	t.Parallel()
	var logged strings.Builder
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, Story: &logged})
	w.gentle = false
	for range 3 {
		former := w.controlLeader()
		mend := isolate(former)
		if w.Run(3 * time.Second); !w.machines[former.id%3].commitsAMap(5 * time.Second) {
			t.Fatal("the others can't change the map")
		}
		// The maps outrun the control shard's own messages.
		release := w.network.hinderKind(hindrance{to: former, kind: raftMessage})
		mend()
		w.Run(time.Second)
		release()
		if w.Run(5 * time.Second); len(w.newestMap().Losses) > 0 {
			t.Fatal("a loss is on record")
		}
	}
	for line := range strings.Lines(logged.String()) {
		if strings.Contains(line, "accept-loss") {
			t.Fatalf("a node logs: %s", line)
		}
	}
}

// leapAndReturn has all clocks be ahead for a while, and then right for half a minute.
func (w *world) leapAndReturn(step time.Duration) {
	w.Run(longestRequest)
	w.saboteur.leap(step)
	w.Run(3 * time.Second)
	w.callers[0].setClock()
	w.traffic.plainCall(w.callers[0], 0, true, ignore) // which takes the wrong time into the log
	w.Run(10 * time.Second)
	w.saboteur.leap(-step)
	w.Run(30 * time.Second)
}

func TestNodesSaySoWhileTheirClocksAreBehindTheirLog(t *testing.T) {
	t.Parallel()
	w := busyWorld(t, 3, 1)
	w.leapAndReturn(2 * time.Minute)
	for end := w.Now() + 2*time.Minute; w.Now() < end; w.Run(17 * time.Second) {
		r := w.traffic.record(newCaller(w))
		for _, m := range w.machines {
			why := m.node.Status().WhyNotReady()
			if stored := r.Outcome == answer.Stored; stored && why != "" || !stored && !strings.Contains(why, "the clocks to reach") {
				t.Errorf("an event is %s, and n%d is not ready because of %q", r.Outcome, m.id, why)
			}
		}
	}
	w.traffic.mustRecord(t, newCaller(w))
}
