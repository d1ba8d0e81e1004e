package sim

import (
	"fmt"
	"slices"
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
		w.leapAndReturn(step)
		err := notStored(w.traffic.record(newCaller(w)))
		w.Run(step) // which ends the outage
		return err
	})
	knownbug.Shows(t, "calls are refused long after all clocks are set right", broken, "refused.*Reason:clock_skew")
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
