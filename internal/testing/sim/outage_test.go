package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/membership"
)

func TestOneFaultyNodeCausesNoPause(t *testing.T) {
	t.Parallel()
	w := calmWorld(t, 3, 2)
	for _, strike := range []fault{kill, pause, isolate, isolateOneWay, hangDisk, fillDisk, failSyncs, skewClock, lagWorkers, slowDisk} {
		for _, m := range w.machines {
			undo := strike(m)
			for range 15 {
				r, b, head := w.traffic.compose(w.Wall())
				r.Strict = false
				w.traffic.call(w.callers[0], r, b, head)
				if w.Now()-r.began > 2*time.Millisecond {
					t.Fatalf("at %v an event took %v of simulated time", w.Now(), w.Now()-r.began)
				}
				w.Run(100 * time.Millisecond)
			}
			undo()
			w.awaitHealth("after one fault")
			w.Run(time.Second)
		}
	}
}

func TestTheMinoritySideRefusesWritesAndDatesItsAnswers(t *testing.T) {
	w := busyWorld(t, 3, 2)
	c := w.callers[0]
	c.beside = 1
	w.awaitQuiet()
	isolated := isolate(w.machines[0])
	w.Run(time.Second)
	w.traffic.record(c) // shows the coordinator the cut
	for range 5 {
		r := w.traffic.record(c)
		v := r.Values.At(spend)
		if r.Outcome != answer.Refused || v.Status != answer.Stale || v.Age < time.Second || v.Reason != answer.NoMajority {
			t.Errorf("the minority side answered %s, %+v", r.Outcome, v)
		}
		w.traffic.mustRecord(t, w.callers[1])
	}
	isolated() // healing then shows that no refused event is counted
}

func TestAnEventWithOneShardDownStillCountsOnTheOther(t *testing.T) {
	w := busyWorld(t, 6, 2)
	for _, id := range w.layout.Shards[0].Seats[:2] {
		w.machines[id-1].kill()
	}
	w.Run(time.Second)
	split := 0
	for range 40 {
		w.ledger.addGroup()
		r := w.traffic.record(w.callers[0])
		var down [keyFields]bool
		for field := range keyFields {
			down[field] = w.shardOf(r, field) == 0
			if ok := r.Values.At(field*featuresPerKey).Status == answer.OK; ok == down[field] {
				t.Fatalf("shard 0 is down, and a key on shard %d reads %+v", w.shardOf(r, field), r.Values.At(field*featuresPerKey))
			}
		}
		if down[0] != down[1] {
			split++
			if r.Outcome != answer.Unknown {
				t.Fatalf("an event with one shard down was %s", r.Outcome)
			}
		}
	}
	if split == 0 {
		t.Error("no event had a key on each shard")
	}
}

func TestAShardServesAfterTwoKillsAndOneRestart(t *testing.T) {
	for dead := range 3 {
		w := busyWorld(t, 3, 2)
		back := w.machines[(dead+1)%3]
		w.machines[dead].kill()
		back.kill()
		w.Run(time.Second)
		back.start()
		if !w.RunUntil(back.node.Ready, 3*time.Second) {
			t.Error("the restarted node isn't ready")
		}
		w.traffic.mustRecord(t, w.callers[0])
	}
}

func TestAfterAPowerCutAShardWaitsForEveryNodeAndSaysSo(t *testing.T) {
	w := busyWorld(t, 3, 1)
	for _, m := range w.machines {
		m.cutPower()
	}
	w.machines[0].start()
	w.machines[1].start()
	w.Run(20 * time.Second)
	if s := w.machines[0].node.Replica(0).Status(); s.Phase != membership.Waiting || !strings.Contains(s.WaitingFor, "n3") {
		t.Errorf("the replica is %s, and waits for %q", s.Phase, s.WaitingFor)
	}
	if r := w.traffic.record(w.callers[0]); r.Values.At(spend).Status != answer.Unavailable {
		t.Errorf("unproven replicas answered %+v", r.Values.At(spend))
	}
}

func TestNodesThatForgotUnsyncedRecordsAreUnprovenButTheirDisksCount(t *testing.T) {
	w := busyWorld(t, 3, 1)
	for _, m := range w.machines {
		m.kill()
		m.witness.SetForgot()
	}
	w.machines[0].start()
	w.machines[1].start()
	if w.RunUntil(w.machines[0].node.Ready, 10*time.Second) {
		t.Error("two unproven replicas serve")
	}
	w.machines[2].start()
	w.awaitHealth("with every disk back")
	if r := w.traffic.record(w.callers[0]); r.Values.At(spend).Status != answer.OK {
		t.Errorf("after the resume: %+v", r.Values.At(spend))
	}
}

func TestTwoDisksKnownToBeOlderWaitForAnOperator(t *testing.T) {
	w := busyWorld(t, 3, 1)
	w.Run(7 * time.Second)
	older := w.machines[:2]
	for _, m := range older {
		m.backups = append(m.backups, m.disk.Clone())
	}
	w.machines[2].kill()
	w.traffic.mustRecord(t, w.callers[0])
	for _, m := range older {
		m.kill()
		m.disk, m.backups[0] = m.backups[0], m.disk
	}
	for range 2 { // a second restart must not make them forget it
		for _, m := range older {
			m.kill()
			m.start()
		}
		w.Run(time.Second)
	}
	w.machines[2].start()
	w.Run(20 * time.Second)
	for _, m := range w.machines {
		if s := m.node.Replica(0).Status(); s.Phase == membership.Serving {
			t.Errorf("n%d serves without an acknowledged event", m.id)
		}
	}
	for _, m := range older { // the operator finds the right disks, and reboots
		m.cutPower()
		m.disk = m.backups[0]
	}
}

// divergedWorld has resumed without n3, from disks that lack what n3 last logged.
func divergedWorld(t *testing.T, away fault) (w *world, bringBack func()) {
	t.Helper()
	w = busyWorld(t, 3, 1)
	present := w.machines[:2]
	w.Run(7 * time.Second)
	for _, m := range present {
		m.backups = append(m.backups, m.disk.Clone())
	}
	if err := present[0].node.AcceptRisk(0); err == nil {
		t.Error("a healthy shard accepted a risk")
	}
	kept := len(w.ledger.groups)
	w.saboteur.leap(0)
	for range 20 {
		w.traffic.mustRecord(t, w.callers[0])
	}
	w.Run(time.Second)
	bringBack = away(w.machines[2])
	for _, m := range present {
		m.cutPower()
		m.disk, m.debts = m.backups[0], nil
		m.start()
	}
	w.ledger.groups[kept].forfeit()
	w.Run(2 * time.Second)
	for _, m := range present {
		for id := range w.layout.AllShards() {
			if err := m.node.AcceptRisk(id); err != nil {
				t.Error(err)
			}
		}
	}
	w.Run(3 * time.Second)
	w.operator.acceptLoss()
	for range 5 {
		w.traffic.mustRecord(t, w.callers[0])
	}
	return w, bringBack
}

func TestADivergedReplicaStartsAfreshWhenItReturns(t *testing.T) {
	t.Parallel()
	for _, away := range []fault{kill, cutPower, isolate, pause} {
		_, bringBack := divergedWorld(t, away)
		bringBack()
	}
}

func TestADivergedReplicaStartsAfreshWhenItReturnsDuringAPowerCut(t *testing.T) {
	w, _ := divergedWorld(t, kill)
	for _, m := range w.machines {
		m.cutPower()
	}
}

func TestALeaderThatCantReachAFollowerGivesWay(t *testing.T) {
	w := busyWorld(t, 3, 1)
	leader := w.machines[w.machines[0].node.Replica(0).Leader()-1]
	follower := w.machines[int(leader.id)%3]
	w.callers[0].beside = follower.id
	mend := cutLinks(leader, "one link cut", true, true, []*machine{follower})
	w.Run(2 * time.Second)
	w.ledger.addGroup().strict = true
	for range 10 {
		w.traffic.mustRecord(t, w.callers[0])
	}
	mend()
}

func TestNodesCanBeRebootedInTurnAsSoonAsEachIsReady(t *testing.T) {
	t.Parallel()
	w := calmWorld(t, 3, 2)
	w.traffic.sendTraffic(w.Now() + 6*time.Second)
	for _, m := range slices.Repeat(w.machines, 3) {
		m.cutPower()
		w.Run(300 * time.Millisecond)
		m.start()
		if !w.RunUntil(m.node.Ready, recoverWithin) {
			t.Fatalf("n%d isn't ready", m.id)
		}
	}
}

func TestASeatStaysWithItsHolderIfAnotherHasJustDied(t *testing.T) {
	for seat := range 3 {
		w := calmWorld(t, 4, 1)
		w.operator.moveControl(4)
		seats := w.layout.Shards[0].Seats
		w.traffic.sendTraffic(w.Now() + 4*time.Second)
		w.machines[seats[(seat+1)%3]-1].kill()
		w.operator.moveSeat(cluster.ShardID(0), seat, 4)
		w.Run(4 * time.Second)
	}
}

func TestAReplicaThatIsFarBehindAnswersOnlyWhenItIsNeeded(t *testing.T) {
	s := newStage(t, 3)
	behind := s.followers[0]
	readWith := func(other *machine) answer.Status {
		s.reader.reachOnly(behind, other)
		return s.traffic.call(s.reader, &request{group: s.event.group, keys: s.event.keys}, new(event.Builder), event.Head{}).featureValues()[0].Status
	}
	s.network.hinderKind(hindrance{to: behind, kind: raftMessage})
	s.storeOn(t, s.leader, s.followers[1])
	s.Run(time.Second)
	if readWith(s.leader) == answer.OK || behind.node.Ready() {
		t.Error("it takes requests although the others can answer them")
	}
	s.followers[1].kill()
	s.Run(400 * time.Millisecond)
	if status := readWith(s.leader); status != answer.OK {
		t.Errorf("once it is needed, the value is %v", status)
	}
}

func TestALongTailThatWasNeverCommittedIsReplacedAtOnce(t *testing.T) {
	const entries = 2000
	w := busyWorld(t, 3, 1)
	old := w.machines[w.machines[0].node.Replica(0).Leader()-1]
	mend := isolate(old)
	propose := func(m *machine) {
		for range entries {
			m.node.Replica(0).ProposeMap(new(cluster.Map), nil) // it changes nothing
			w.Run(100 * time.Microsecond)
		}
	}
	propose(old)
	w.Run(3 * time.Second)
	propose(w.machines[int(old.id)%3])
	w.Run(time.Second)
	mend()
	defer w.network.hinderKind(hindrance{kind: raftMessage, delay: 2 * time.Millisecond})()
	for _, m := range w.machines {
		m.cutPower()
	}
	for _, m := range w.machines {
		m.start()
	}
	if !w.RunUntil(old.node.Ready, 3*time.Second) {
		t.Error("the shard is still looking for where the logs differ")
	}
}

// awaitLongAbsence is for replicas whose disks are full. They come back for a moment after pauses that double, and a call that meets
// one of those moments may be stored. So it returns early in a pause that outlasts the call.
func (w *world) awaitLongAbsence(machines []*machine) {
	seenAt := w.Now()
	w.mustAwait("a long pause", func() bool {
		if slices.ContainsFunc(machines, func(m *machine) bool { return m.status().Phase != membership.Opening }) {
			seenAt = w.Now()
		}
		return w.Now()-seenAt > 3300*time.Millisecond
	})
}

// The ledger holds each value to its age.
func TestAMajorityThatCannotStoreGivesItsCountsAsStale(t *testing.T) {
	for name, c := range map[string]struct {
		strike  fault
		disks   int
		after   time.Duration
		outcome answer.Outcome
		reason  answer.Reason
	}{
		"two disks have just hung": {hangDisk, 2, 0, answer.Unknown, answer.DiskFailure},
		"two disks hang":           {hangDisk, 2, 3 * time.Second, answer.Unknown, answer.DiskFailure},
		"all disks have just hung": {hangDisk, 3, 0, answer.Unknown, answer.DiskFailure},
		"all disks hang":           {hangDisk, 3, 3 * time.Second, answer.Unknown, answer.DiskFailure},
		"two disks are full":       {fillDisk, 2, 3 * time.Second, answer.Refused, answer.NoMajority},
	} {
		t.Run(name, func(t *testing.T) {
			w := busyWorld(t, 3, 1)
			w.ledger.addGroup()
			g, first := w.ledger.newAttempt()
			w.traffic.retry(g, first) // so that its keys are resident, since a hung disk loads none
			w.awaitQuiet()
			for _, m := range w.machines[:c.disks] {
				defer c.strike(m)()
			}
			w.Run(c.after)
			if c.outcome == answer.Refused {
				w.awaitLongAbsence(w.machines[:c.disks])
			}
			_, next := w.ledger.newAttempt()
			next.keys, next.member = first.keys, first.member
			r := w.traffic.retry(g, next)
			for _, v := range r.featureValues() {
				if r.Outcome != c.outcome || v.Status != answer.Stale || v.Reason != c.reason {
					t.Fatalf("an event was %s, with %+v", r.Outcome, v)
				}
			}
		})
	}
}
