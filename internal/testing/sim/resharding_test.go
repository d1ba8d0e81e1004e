package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/coordinator"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/routing"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/replica/message"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/testing/must"
)

// A resharding is a cluster whose shards are on separate nodes, and in which the test lets each step end.
// The ledger's last group has a card that moves from giver to taker, and a device that stays where it is.
type resharding struct {
	*world
	t                    *testing.T
	group                *group
	giver, taker, device cluster.ShardID
	release              func() // lets the steps go on
}

// beginResharding returns in the step Sending, with one event stored. With apart, the device is on a third shard.
func beginResharding(t *testing.T, from, to int, apart bool) *resharding {
	t.Helper()
	t.Parallel()
	options := Options{Seed: 1, Seats: 3, Nodes: 3*max(from, to) + 1, Shards: from, Reshards: true, Risks: true}
	r := &resharding{world: calmWorldOf(t, options), t: t}
	r.gentle, r.release = false, func() {}
	atEnd(t, func() { r.network.hindered = nil })
	r.operator.fixShards(to)
	r.reach(routing.Sending)
	r.storeInNewGroup(apart)
	return r
}

func (r *resharding) storeInNewGroup(apart bool) {
	routes := r.newestMap().Features.Routing
	for fits := false; !fits; {
		r.ledger.someGroup().closed = true
		r.group = r.ledger.addGroup()
		card, device := r.route(0), r.route(1)
		r.giver, r.taker, r.device = routes.Ranges.ShardOf(card), routes.Target.ShardOf(card), routes.Ranges.ShardOf(device)
		fits = r.giver != r.taker && r.device == routes.Target.ShardOf(device) && apart == (r.device != r.giver && r.device != r.taker)
	}
	r.store()
}

func (r *resharding) route(field int) uint64 {
	b := new(event.Builder)
	r.traffic.setKeys(&request{group: r.group}, b)
	var e event.Event
	must.Succeed(r.t, e.Decode(b.Append(nil, r.hasher, event.Head{})))
	return r.layout.Features.Features[field*featuresPerKey].Group.Route(&e).Hi
}

// reach goes on to the start of a step, which then doesn't end.
func (r *resharding) reach(step routing.Step) {
	r.t.Helper()
	r.release()
	if !r.RunUntil(func() bool { return r.newestMap().Features.Routing.Step == step }, recoverWithin) {
		r.t.Fatalf("the step %v never came", step)
	}
	r.release = r.network.hinderKind(hindrance{kind: message.RolloutKind})
}

func (r *resharding) finish() {
	r.release()
	r.mustAwait("the end of the resharding", r.resharded)
}

func (r *resharding) holders(id cluster.ShardID) (holders []*machine) {
	for _, seat := range r.newestMap().Shard(id).Seats {
		holders = append(holders, r.machines[seat-1])
	}
	return holders
}

// caller returns one that keeps to the present definitions for as long as it may.
func (r *resharding) caller() *caller {
	c := newCaller(r.world)
	c.layout, c.forgetful, c.beside = r.newestMap(), true, 0
	c.coordinator.SetMap(c.layout)
	return c
}

// attempt makes a new event of the card and the device.
func (r *resharding) attempt() (*request, *event.Builder, event.Head) {
	g, a := r.ledger.newAttempt()
	a.keys = [keyFields]int{}
	sent := &request{group: g, attempt: a}
	sent.Write, sent.Strict = true, g.strict
	b, head := r.traffic.describe(sent, a.time)
	return sent, b, head
}

func (r *resharding) send(c *caller) {
	sent, b, head := r.attempt()
	r.traffic.submit(c, sent, b, head, func(*request) {})
	c.coordinator.Flush()
}

func (r *resharding) store() {
	r.t.Helper()
	sent, b, head := r.attempt()
	if r.traffic.call(r.caller(), sent, b, head); sent.Outcome != answer.Stored {
		r.t.Fatalf("an event was %s", sent.Outcome)
	}
}

// strand has an event reach only some nodes before its caller dies.
func (r *resharding) strand(on ...*machine) {
	c := r.caller()
	c.reachOnly(on...)
	r.send(c)
	c.host.Kill()
	r.Run(10 * time.Millisecond)
}

func (r *resharding) hinderOffers(to cluster.ShardID) (undo func()) {
	for _, m := range r.holders(to) {
		r.network.hinderKind(hindrance{to: m, kind: offerMessage})
	}
	return func() {
		r.network.hindered = slices.DeleteFunc(r.network.hindered, func(h hindrance) bool { return h.kind == offerMessage })
	}
}

func (r *resharding) readCard(c *caller) answer.Value {
	return r.traffic.call(c, &request{group: r.group}, new(event.Builder), event.Head{}).Values.At(attempts)
}

func TestCallersOfEveryStepGetRightAnswersInEveryLaterOne(t *testing.T) {
	t.Parallel()
	for name, counts := range map[string][2]int{"growing": {1, 2}, "shrinking": {2, 1}} {
		t.Run(name, func(t *testing.T) {
			r := beginResharding(t, counts[0], counts[1], false)
			var callers []*caller
			for _, step := range []routing.Step{routing.Copying, routing.Ready, routing.Switched, routing.Leaving, routing.Still} {
				callers = append(callers, r.caller())
				r.reach(step)
				r.store()
				for _, c := range callers {
					if got := r.readCard(c); got.Status != answer.OK || got.Value != int64(len(callers)+1) {
						t.Errorf("in the step %v, a caller from %v reads %+v", step, c.layout.Features.Routing.Step, got)
					}
				}
			}
		})
	}
}

func TestRuleAttemptsThatReadOnBothSidesSeeEachOther(t *testing.T) {
	r := beginResharding(t, 1, 2, false)
	r.group.strict = true
	r.reach(routing.Ready)
	early := r.caller()
	r.reach(routing.Switched)
	for _, slow := range []struct {
		*caller
		to cluster.ShardID
	}{{early, r.taker}, {r.caller(), r.giver}} {
		for _, m := range r.holders(slow.to) {
			slow.connections[m.id-1].sentAt = r.Now() + 50*time.Millisecond
		}
		r.send(slow.caller)
	}
	r.Run(time.Second)
}

func TestRuleAWriteThatReadsBothSidesKeepsTheGreaterCount(t *testing.T) {
	r := beginResharding(t, 1, 2, false)
	r.reach(routing.Ready)
	r.Run(3 * time.Second)
	write := func(c *caller) answer.Value {
		sent, b, head := r.attempt()
		return r.traffic.call(c, sent, b, head).Values.At(attempts)
	}
	for _, ahead := range []cluster.ShardID{r.giver, r.taker} {
		for _, slow := range []cluster.ShardID{r.giver, r.taker} {
			r.strand(r.holders(ahead)...)
			c := r.caller()
			for _, m := range r.holders(slow) {
				c.connections[m.id-1].sentAt = r.Now() + 20*time.Millisecond
			}
			if got := write(c); got.Status != answer.OK || got.Value != int64(len(r.group.attempts)) {
				t.Errorf("with shard %d ahead and %d slow, attempt %d saw %+v", ahead, slow, len(r.group.attempts), got)
			}
			r.Run(3 * time.Second) // the stranded event is delivered
		}
		c := r.caller()
		c.reachOnly(r.holders(ahead)...)
		if got := write(c); got.Status != answer.Stale {
			t.Errorf("an attempt that reached only shard %d saw %+v", ahead, got)
		}
		r.Run(3 * time.Second)
	}
}

// The accepted risk makes calls read from the giver again, which lacks the second attempt.
func TestAnAttemptThatOnlyItsTakerStoredPassesNoLimit(t *testing.T) {
	r := beginResharding(t, 1, 2, false)
	r.group.strict = true
	r.reach(routing.Switched)
	r.Run(3 * time.Second)
	undo, c := r.hinderOffers(r.giver), r.caller()
	c.reachOnly(r.holders(r.taker)...)
	second, b, head := r.attempt()
	if got := r.traffic.call(c, second, b, head).Values.At(attempts); got.Status != answer.Stale || got.Value != 2 || got.Reason == "" {
		t.Errorf("an attempt that reached only the taker saw %+v", got)
	}
	for _, m := range r.holders(r.giver)[1:] {
		m.kill()
		m.wipe()
		m.start()
	}
	defer r.operator.keepAccepting()()
	r.reach(routing.Copying)
	r.store()
	undo()
}

// It still takes itself for the leader when it gets the map, and its log is from before the keys moved.
func TestALeaderThatWasCutOffThroughAReshardingAsksForNoBackfill(t *testing.T) {
	r := beginResharding(t, 1, 2, false)
	deposed := r.machines[r.holders(r.taker)[0].node.Replica(r.taker).Leader()-1]
	reconnect := isolate(deposed)
	r.finish()
	undo := r.network.hinderKind(hindrance{to: deposed, kind: raftMessage})
	reconnect()
	r.Run(3 * time.Second)
	if deposed.node.Map().Features.Routing.Final == 0 || deposed.node.Replica(r.taker).Leader() != deposed.id {
		t.Fatal("no former leader has the new map")
	}
	undo()
	if version := r.newestMap().LatestFeatures().RenewedIn; version != 0 {
		t.Errorf("the features were started afresh in version %d", version)
	}
}

func TestRuleARowThatIsLoggedAfterItsKeyHasMovedFollowsIt(t *testing.T) {
	r := beginResharding(t, 1, 2, false)
	undo := r.network.keepUnlogged()
	follows := func(m *machine) bool { return m.node.Replica(r.giver).Leader() != m.id }
	follower := r.holders(r.giver)[slices.IndexFunc(r.holders(r.giver), follows)]
	r.strand(follower)
	follower.kill()
	r.finish()
	undo()
}

func TestRuleWhatWasOwedToAGiverIsOwedToItsTaker(t *testing.T) {
	r := beginResharding(t, 2, 3, true)
	r.Run(3 * time.Second)
	undo := r.hinderOffers(r.giver)
	r.strand(r.holders(r.device)...)
	r.Run(3 * time.Second)
	r.reach(routing.Copying)
	r.Run(3 * time.Second)
	undo()
}

func TestRuleAnImportThatWasDividedBeforeTheMoveIsDividedAgain(t *testing.T) {
	r := beginResharding(t, 1, 2, false)
	importer := r.machines[len(r.machines)-1]
	r.Run(3 * time.Second)
	undo := r.hinderOffers(r.giver)
	sent, b, head := r.attempt()
	r.traffic.setKeys(sent, b)
	head.Version = importer.node.Map().Features.Version
	sent.sent(head.Time)
	importer.node.StartImport([][]byte{b.Append(nil, r.hasher, head)}, func(err error) {
		must.Succeed(t, err)
		sent.acknowledged(r.Now())
	})
	r.Run(time.Second)
	undo()
	r.finish()
	r.mustAwait("the end of the import", func() bool { return sent.attempt.acknowledgedAt != never })
}

func TestRuleAShardRetiresOnlyOnceItOwesNothing(t *testing.T) {
	r := beginResharding(t, 3, 2, true)
	r.reach(routing.Switched)
	undo := r.hinderOffers(r.taker)
	r.strand(r.holders(r.giver)...)
	r.release()
	r.Run(15 * time.Second)
	undo()
}

// acceptLossOf has a shard go on from other disks, or with none from empty ones.
func (r *resharding) acceptLossOf(id cluster.ShardID, disks ...*simfs.FS) {
	for i, m := range r.holders(id) {
		m.cutPower()
		if m.wipe(); disks != nil {
			m.disk = disks[i]
		}
	}
	for _, m := range r.machines {
		m.start()
		m.debts = nil
	}
	defer r.operator.keepAccepting()()
	r.release()
	r.awaitHealth("after the risk was accepted")
	r.finish()
}

func (r *resharding) copyDisksOf(id cluster.ShardID) (disks []*simfs.FS) {
	for _, m := range r.holders(id) {
		disks = append(disks, m.disk.Clone())
	}
	return disks
}

func TestRuleATakerThatLosesItsDisksIsGivenTheRowsAgain(t *testing.T) {
	r := beginResharding(t, 1, 2, false)
	r.reach(routing.Switched)
	r.acceptLossOf(r.taker)
}

func TestRuleATakerThatGoesBackToBeforeTheMoveIsBackfilled(t *testing.T) {
	r := beginResharding(t, 1, 2, false)
	older := r.copyDisksOf(r.taker)
	r.finish()
	r.acceptLossOf(r.taker, older...)
}

// The control shard's nodes go back to before the growth while all others are down.
func TestAShardThatTheMapHasForgottenLeavesAGapAndHandsBackItsEvents(t *testing.T) {
	t.Parallel()
	r := &resharding{world: calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 9, Shards: 1, Reshards: true, Risks: true}), t: t, release: func() {}}
	r.gentle, r.group = false, r.ledger.addGroup()
	r.operator.moveControl(7, 8, 9)
	r.Run(time.Second)
	older, control := r.copyDisksOf(cluster.Control), r.holders(cluster.Control)
	r.operator.fixShards(2)
	r.Run(time.Second)
	r.finish()
	for r.newestMap().Ranges().ShardOf(r.route(0)) != 1 || r.newestMap().Ranges().ShardOf(r.route(1)) != 1 {
		r.group.closed, r.group = true, r.ledger.addGroup()
	}
	r.store()
	for _, m := range r.machines {
		m.cutPower()
	}
	for i, m := range control {
		m.disk = older[i]
		m.start()
	}
	control[2].kill()
	stop := r.operator.keepAccepting()
	r.mustAwait("the resume", func() bool { return r.newestMap().Resumed != 0 })
	stop()
	for _, m := range r.machines {
		m.debts = nil
	}
	r.awaitHealth("after the resume")
	r.Run(5 * time.Second)
	r.finish()
	if got := r.readCard(r.caller()); got.Reason != answer.Backfilling {
		t.Errorf("the card reads %+v", got)
	}
	r.awaitHandBacks()
	if card := r.hash(0, r.group.number, 0).Append(nil); !bytes.Contains(r.readLog(r.holders(0)[0].disk.Clone(), dataDir+"/shards/0/log"), card) {
		t.Error("the first shard lacks the forgotten one's event")
	}
	r.saboteur.leap(2 * time.Hour)
}

// They count on nothing now, but exports and later features need them.
func TestRuleEventsWithoutKeysOutlastTheRetirementOfAShard(t *testing.T) {
	r := beginResharding(t, 2, 1, false)
	missing := map[string]bool{}
	keyless := func(m *cluster.Map, how string, n int) []byte {
		head := event.Head{ID: fmt.Sprint(m.Features.Routing.Step, how, n), Time: r.Wall(), Version: m.Features.Version}
		missing[head.ID] = true
		return new(event.Builder).Append(nil, r.hasher, head)
	}
	for _, next := range []routing.Step{routing.Copying, routing.Ready, routing.Switched, routing.Leaving, routing.Still} {
		r.Run(3 * time.Second) // the giver has offered all that it will in this step
		c, importer := r.caller(), r.machines[0].node
		for n := range 8 {
			ended := 0
			call := &coordinator.Call{Map: c.layout, Event: keyless(c.layout, " call ", n), Write: true, Timeout: time.Second, Done: func() { ended++ }}
			c.submit(call)
			importer.StartImport([][]byte{keyless(importer.Map(), " import ", n)}, func(err error) { must.Succeed(t, err); ended++ })
			if !r.RunUntil(func() bool { return ended == 2 }, recoverWithin) || call.Outcome != answer.Stored {
				t.Fatalf("%d of two have ended, and the call was %s", ended, call.Outcome)
			}
		}
		r.reach(next)
	}
	r.finish()
	must.Succeed(t, withView(r.holders(r.taker)[0].node.Replica(r.taker), func(v inspect.View) error {
		return v.Rows(func(row *event.Row) error {
			if row.Flags&event.Home != 0 {
				delete(missing, string(row.Event.ID()))
			}
			return nil
		})
	}))
	if len(missing) > 0 {
		t.Errorf("the shard that is left lacks %q", slices.Sorted(maps.Keys(missing)))
	}
}

// Its offers are tiny, and each is taken only once it is saved. With 32 under way at a time, this took 37 s.
func TestAShardWithLittleMemoryRetiresSoon(t *testing.T) {
	t.Parallel()
	w := calmWorldOf(t, Options{Seed: 1, Seats: 3, Nodes: 3, Shards: 2, Memory: 1 << 20, Reshards: true})
	events, _ := w.plainEvents(12000)
	imported := false
	w.traffic.importThen(w.machines[0], events, func(err error) { imported = err == nil })
	w.mustAwait("the import", func() bool { return imported })
	w.operator.fixShards(1)
	w.mustAwait("the start", func() bool { return w.newestMap().Features.Resharding() })
	began := w.Now()
	w.mustAwait("the end", w.resharded)
	if took := w.Now() - began; took > 20*time.Second {
		t.Errorf("it took %v of simulated time", took)
	}
}

func TestWhatComesDuringTheCopyIsSentBeforeDoubleWritesBegin(t *testing.T) {
	r := beginResharding(t, 1, 2, false)
	r.Run(3 * time.Second) // the giver has drained
	r.store()
	r.Run(3 * time.Second)
	if rows := r.rowsOf(r.taker); rows != 2 {
		t.Errorf("the taker has %d rows", rows)
	}
	r.finish()
}

// The giver has replayed all that it ever will, and the home's sieve finds that it has the event.
func TestAnArrivalOnAShardThatIsAboutToRetireIsKept(t *testing.T) {
	r := beginResharding(t, 2, 1, false)
	r.reach(routing.Switched)
	r.Run(3 * time.Second)
	before := r.arrivalsOn(r.taker)
	r.strand(slices.Concat(r.holders(r.giver), r.holders(r.taker))...)
	r.Run(300 * time.Millisecond)
	want := r.arrivalsOn(r.giver)
	maps.Copy(want, before)
	r.finish()
	if after := r.arrivalsOn(r.taker); len(after) != len(before)+1 || !maps.Equal(after, want) {
		t.Errorf("the taker should gain one arrival, and have %v; it had %v, and has %v", want, before, after)
	}
}

// arrivalsOn returns the different ids and arrivals of the rows that explain reads. A delivery may be repeated, but only with the same stamp.
func (r *resharding) arrivalsOn(id cluster.ShardID) map[string]bool {
	arrivals := map[string]bool{}
	must.Succeed(r.t, withView(r.holders(id)[0].node.Replica(id), func(v inspect.View) error {
		return v.Rows(func(row *event.Row) error {
			if row.Flags&event.Home != 0 || row.MayLackHome(0) {
				stamp, _ := row.Event.Stamp()
				arrivals[fmt.Sprintf("%s at %d", row.Event.ID(), stamp.Arrived)] = true
			}
			return nil
		})
	}))
	return arrivals
}
