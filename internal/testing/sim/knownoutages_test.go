package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/testing/knownbug"
)

// Each scene runs twice. Without the trigger the cluster must serve, which shows that the trigger is the cause.

// notStored says what became of an event, unless it was stored.
func notStored(r *request) error {
	if r.Outcome == answer.Stored {
		return nil
	}
	return fmt.Errorf("an event is %s, with %+v", r.Outcome, r.featureValues()[0])
}

// withAndWithout returns the error of a scene with its trigger, and requires the scene to pass without it.
func withAndWithout(t *testing.T, scene func(triggered bool) error) error {
	t.Helper()
	if err := scene(false); err != nil {
		t.Fatalf("even without the trigger, %v", err)
	}
	return scene(true)
}

func TestKnownBugAfterAChangeOfFeaturesANeededReplicaStoresNothing(t *testing.T) {
	t.Parallel()
	broken := withAndWithout(t, func(changed bool) error {
		s, _, _, victim, _ := newLaggardStage(t, false)
		if changed {
			s.operator.roll(s.operator.edited(func(f *feature.Feature) { f.Owner = "risk" }))
			s.callers[0].learnMap()
		}
		defer kill(victim)()
		s.Run(2 * time.Second)
		s.callers[0].avoids = 0
		return notStored(s.traffic.record(s.callers[0]))
	})
	knownbug.Shows(t, "after a change of features, a needed replica stores nothing", broken, "Reason:catching_up")
}

func TestKnownBugARebootedReplicaStoresNothingWhileItCatchesUp(t *testing.T) {
	t.Parallel()
	broken := withAndWithout(t, func(rebooted bool) error {
		s, laggard, _, victim, letCatchUp := newLaggardStage(t, false)
		if laggard.kill(); rebooted {
			laggard.cutPower()
		}
		laggard.start()
		s.Run(2 * time.Second)
		defer kill(victim)()
		s.Run(2 * time.Second)
		s.callers[0].avoids = 0
		defer letCatchUp()
		return notStored(s.traffic.record(s.callers[0]))
	})
	knownbug.Shows(t, "a rebooted replica stores nothing while it catches up", broken, "Reason:no_majority")
}

func TestKnownBugCallsAreRefusedLongAfterAllClocksAreSetRight(t *testing.T) {
	t.Parallel()
	broken := withAndWithout(t, func(far bool) error {
		w, step := busyWorld(t, 3, 1), 5*time.Second
		if far {
			step = 2 * time.Minute
		}
		w.Run(longestRequest)
		w.saboteur.leap(step)
		w.Run(3 * time.Second)
		w.callers[0].setClock()
		w.traffic.plainCall(w.callers[0], 0, true, ignore) // which takes the wrong time into the log
		w.Run(10 * time.Second)
		w.saboteur.leap(-step)
		w.Run(30 * time.Second)
		err := notStored(w.traffic.record(newCaller(w)))
		if !w.everyMachine(func(m *machine) bool { return m.node.Ready() }) {
			t.Error("a node isn't ready")
		}
		w.Run(step) // which ends the outage
		return err
	})
	knownbug.Shows(t, "calls are refused long after all clocks are set right", broken, "refused.*Reason:clock_skew")
}

func TestKnownBugAFullDiskAndARestartLeaveAShardDown(t *testing.T) {
	t.Parallel()
	broken := withAndWithout(t, func(restarted bool) error {
		w := busyWorld(t, 3, 1)
		third, full := w.machines[0], w.machines[1]
		defer kill(w.machines[2])()
		w.Run(2 * time.Second)
		w.traffic.sendTraffic(w.Now() + 2*time.Second)
		w.Run(time.Second)
		process, makeRoom := full.host, fillDisk(full)
		w.mustAwait("a failed write of the log", func() bool { return !full.serves() })
		if w.Run(2 * time.Second); restarted {
			kill(third)()
		}
		w.Run(2 * time.Second)
		makeRoom()
		if w.Run(time.Minute); full.host != process {
			t.Fatal("the full node has been restarted")
		} else if !third.serves() || !full.serves() {
			return fmt.Errorf("a minute after there is room, the two wait for %q and %q", third.status().WaitingFor, full.status().WaitingFor)
		}
		return nil
	})
	knownbug.Shows(t, "a full disk and a restart leave a shard down", broken, "accept-risk.*accept-risk")
}

func TestKnownBugAForkDuringAnOutageStopsTheHealthyShards(t *testing.T) {
	t.Parallel()
	broken := withAndWithout(t, func(outage bool) (err error) {
		w := settledWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 7, Shards: 2, Risks: true})
		healthy, newer := w.controlSeats()[0], w.machines[6]
		copies := w.snapshots()
		w.reboot(w.machines)
		w.makeMaps(1)
		spare := w.swapDisks(w.machines, copies)
		w.replaceCallers()
		w.awaitHealth("on the copies")
		w.makeMaps(1)
		if outage {
			for _, m := range w.apart()[:2] {
				m.kill()
			}
		}
		w.Run(2 * time.Second)
		if !healthy.serves() {
			t.Fatal("the shard is down before the fork is met")
		}
		w.swapDisks([]*machine{newer}, spare)
		w.mustAwait("the meeting", w.ledger.hasMetFork)
		w.Run(2 * time.Second)
		newer.kill()
		if w.Run(40 * time.Second); !healthy.serves() {
			err = fmt.Errorf("the healthy shard waits for %s", healthy.status().WaitingFor)
		}
		for _, m := range w.apart()[:2] {
			m.start()
		}
		w.operator.endFork([]*machine{newer}, nil)
		w.operator.acceptLoss()
		return err
	})
	knownbug.Shows(t, "a fork during an outage stops the healthy shards", broken, "waits for every other shard")
}

func TestKnownBugAReplacedLeaderLogsALossAfterAPartition(t *testing.T) {
	t.Parallel()
	broken := withAndWithout(t, func(mapChanges bool) error {
		var logged strings.Builder
		w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 1, Story: &logged})
		w.gentle = false
		former := w.controlLeader()
		mend := isolate(former)
		if w.Run(3 * time.Second); mapChanges && !w.machines[former.id%3].commitsAMap(5*time.Second) {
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
		for line := range strings.Lines(logged.String()) {
			if strings.Contains(line, "accept-loss") {
				return fmt.Errorf("a node logs: %s", line)
			}
		}
		return nil
	})
	knownbug.Shows(t, "a replaced leader logs a loss after a partition", broken, "WARN.*resumed from older copies")
}

// zonesByLeader gives each of three zones one seat of every shard. The first zone has the leaders.
func (w *world) zonesByLeader() (zones [3][]*machine) {
	for _, shard := range w.layout.Shards {
		first := slices.Index(shard.Seats, w.machines[shard.Seats[0]-1].node.Replica(shard.ID).Leader())
		for zone := range zones {
			zones[zone] = append(zones[zone], w.machines[shard.Seats[(first+zone)%len(zones)]-1])
		}
	}
	return zones
}

func TestKnownBugAReplicaStaysAsideInALargeClusterWhileTwoZonesAreCut(t *testing.T) {
	t.Parallel()
	broken := withAndWithout(t, func(large bool) error {
		options := Options{Seed: 1, Seats: 3, Nodes: 15, Shards: 2, Memory: 64 << 20}
		if large {
			options.Nodes = 18
		}
		w := calmWorldOf(t, options)
		w.gentle = false
		zones, c, sent := w.zonesByLeader(), newCaller(w), 0
		c.beside = zones[1][0].id
		load := func(length time.Duration, done func(*coordinator.Call)) {
			for end := w.Now() + length; w.Now() < end; w.Run(time.Millisecond) {
				sent++
				w.traffic.plainCall(c, sent, true, done)
			}
		}
		w.Run(time.Second)
		var releases []func()
		for _, m := range zones[1] {
			defer cutLinks(m, "is cut from the first zone", true, true, zones[0])()
			releases = append(releases, w.network.hinderKind(hindrance{to: m, kind: raftMessage}))
		}
		load(time.Second, ignore) // the second zone falls behind, as it may before the third takes the lead
		for _, release := range releases {
			release()
		}
		load(2*time.Second, ignore)
		failed := 0
		load(time.Second, func(call *coordinator.Call) {
			if call.Outcome != answer.Stored {
				failed++
			}
		})
		aside := slices.ContainsFunc(zones[1], func(m *machine) bool { return !m.node.Ready() })
		if w.Run(time.Second); failed > 0 {
			return fmt.Errorf("%d events aren't stored, and a replica is aside: %t", failed, aside)
		}
		return nil
	})
	knownbug.Shows(t, "a replica stays aside in a large cluster while two zones are cut", broken, "aside: true")
}
