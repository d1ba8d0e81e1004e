package sim

import (
	"errors"
	"slices"
	"time"

	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica"
	"example.com/velocity/internal/replica/membership"
)

const recoverWithin = 45 * time.Second

// await lets time pass until a condition holds, which it checks now and then.
func (w *world) await(condition func() bool) bool {
	for limit := w.Now() + recoverWithin; !condition(); w.Run(50 * time.Millisecond) {
		if w.Now() > limit {
			return false
		}
	}
	return true
}

func (w *world) everyMachine(holds func(*machine) bool) bool {
	return !slices.ContainsFunc(w.machines, func(m *machine) bool { return !holds(m) })
}

func (w *world) awaitHealth(when string) bool {
	started := func(m *machine) bool { m.start(); return true }
	if w.await(func() bool { return w.everyMachine(started) && w.everyMachine((*machine).whole) && w.atRest() }) {
		return true
	}
	w.broke("the cluster didn't recover %s", when)
	w.noteStatus()
	return false
}

func (w *world) noteStatus() {
	for _, m := range w.machines {
		if !m.up() {
			continue
		}
		layout := *m.node.Map()
		layout.Features = nil
		w.note("n%d: %s", m.id, layout.Encode())
		for _, s := range m.node.Status().Shards {
			s.Counts = counters.Stats{}
			w.note("n%d: %+v", m.id, s)
		}
	}
}

// An examiner checks what the cluster holds, as the ledger checks what it answers.
type examiner struct{ *world }

// heal requires progress, equal replicas, buckets equal to a recount, and every event on all its keys or on none.
func (ex *examiner) heal() {
	if len(ex.report.Broken) > 0 {
		return
	}
	ex.Run(longestRequest)
	if ex.Ruin {
		ex.traffic.readAllSoon()
		ex.Run(7 * time.Second)
		ex.checkAllAnswered()
		return
	}
	ex.gentle = false
	if ex.Regroups && (!ex.awaitHealth("before the erasures") || !ex.operator.awaitErasures()) {
		return
	}
	if ex.Lasting && ex.awaitHealth("before the logs expire") && ex.awaitHandBacks() && ex.operator.awaitRollout() {
		ex.outliveLogs()
	}
	for attempt := 0; ex.awaitHealth("after the faults") && ex.awaitHandBacks() && ex.operator.awaitRollout() && ex.awaitQuiet(); attempt++ {
		// Reading a whole log can turn up a flipped byte, from which the replica then has to recover.
		if attempt > 0 { // a replica that was rebuilt for one refuses audits until it has swept
			ex.await(ex.swept)
		}
		problem := ex.audit()
		if problem == nil && !ex.everyMachine(func(m *machine) bool { return !m.flipped || m.node.Ready() }) {
			problem = errors.New("a node with a flipped byte is no longer ready")
		}
		if problem == nil {
			ex.gentle = true
			ex.reader = newCaller(ex.world) // the first was kept from hearing of maps
			ex.checkKeyless()
			ex.checkFinalCounts()
			ex.checkAllAnswered()
			return
		} else if attempt > 2*len(ex.newestMap().Shards) || !slices.ContainsFunc(ex.machines, func(m *machine) bool { return m.flipped }) {
			ex.broke("audit: %v", problem)
			return
		}
	}
}

// swept reports that no replica has a tombstone to sweep for.
func (w *world) swept() bool {
	return w.everyMachine(func(m *machine) bool {
		return !slices.ContainsFunc(m.node.Status().Shards, func(s replica.Status) bool { return s.Erasures.Swept < s.Erasures.Logged })
	})
}

// awaitQuiet waits until nothing is pending or owed to another shard, and each shard's replicas have applied the same.
func (w *world) awaitQuiet() bool {
	quiet := w.await(func() bool {
		applied := map[cluster.ShardID]uint64{}
		return w.everyMachine(func(m *machine) bool {
			return m.imports == 0 && !slices.ContainsFunc(m.node.Status().Shards, func(s replica.Status) bool {
				if _, seen := applied[s.Shard]; !seen {
					applied[s.Shard] = s.Applied
				}
				return s.PendingRows > 0 || s.Forwarding || s.Applied != applied[s.Shard] || s.Phase != membership.Serving
			})
		})
	})
	if !quiet {
		w.broke("the shard logs didn't take in all that was pending")
		w.noteStatus()
	}
	return quiet
}

// checkAllAnswered finds the requests that never ended, which no check of an answer can.
func (ex *examiner) checkAllAnswered() {
	overdue := 0
	for r, c := range ex.traffic.open {
		if r.overdue(ex.Now()) && !c.host.Killed() {
			overdue++
		}
	}
	if overdue > 0 {
		ex.broke("%d requests were never answered", overdue)
	}
}

func (ex *examiner) checkFinalCounts() {
	waiting := 0
	counted := make([][keyFields][2]int64, len(ex.ledger.groups)) // the events, and those that stand
	for _, g := range ex.ledger.groups {
		for key := range keysPerField {
			waiting++
			ex.traffic.read(pick(ex, ex.callers...), g, [keyFields]int{key, key}, func(r *request) {
				waiting--
				for field := range keyFields {
					counted[g.number][field][0] |= r.Values.At(field*featuresPerKey + spend).Value
					if ex.Revisions {
						counted[g.number][field][1] |= r.Values.At(firstStanding + field).Value
					}
				}
			})
		}
	}
	ex.await(func() bool { return waiting == 0 })
	for number, sets := range counted {
		if g := ex.ledger.groups[number]; sets[0] != sets[1] && !g.uneven && g.tombstones == nil {
			ex.broke("events of group %d count on only some of their keys: %#x and %#x", number, sets[0], sets[1])
		}
	}
	stored := ex.report.Stored
	ex.traffic.write(pick(ex, ex.callers...))
	if !ex.await(func() bool { return ex.report.Stored > stored }) {
		ex.broke("a write to the healed cluster wasn't %s", answer.Stored)
	}
}
