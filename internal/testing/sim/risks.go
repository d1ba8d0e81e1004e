package sim

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/files"
)

// A round of risk leaves one node behind, and then loses or hides the disks that are ahead of it. An operator accepts that,
// the cluster goes on, and the hidden disks return. Callers run throughout. Only what happened while the node was behind may be lost,
// and no value may lack it unflagged until the operator has accepted the loss too.

const (
	roundsOfRisk   = 3
	longestRequest = 7 * time.Second
)

func (sab *saboteur) runRisks() {
	sab.examiner.watchNumbers(map[string][]byte{})
	for round := 0; round < roundsOfRisk && len(sab.report.Broken) == 0; round++ {
		sab.report.Faults++
		sab.work()
		sab.letLogsExpire()
		if !sab.settle() {
			return
		}
		behind, firstDoomed := pick(sab, sab.machines...), len(sab.ledger.groups)
		known := behind.node.Map().Shards
		behind.kill()
		sab.work()
		sab.letLogsExpire()
		if slices.ContainsFunc(known, func(s cluster.Shard) bool {
			return sab.newestMap().Shard(s.ID) == nil && !slices.Contains(s.Seats, behind.id)
		}) {
			firstDoomed = 0 // a retired shard's history is now only on the disks that are ahead
		}
		away := sab.strand(behind)
		sab.Run(longestRequest)
		doomed := slices.Clone(sab.ledger.groups[firstDoomed:])
		for _, g := range sab.ledger.groups {
			g.keepsErasure, g.closed = g.erased, true
		}
		stop := sab.operator.keepAccepting()
		sab.work()
		for _, m := range away {
			sab.After(sab.upTo(2*time.Second), m.start)
		}
		sab.work()
		sab.settle()
		stop()
		for _, g := range doomed {
			g.forfeit()
			g.uneven = true
		}
		sab.operator.acceptLoss()
	}
}

// letLogsExpire does so now and then, in a run with Leaps.
func (sab *saboteur) letLogsExpire() {
	if sab.Leaps && sab.chance(0.6) {
		sab.Run(longestRequest)
		sab.leap(3 * 26 * time.Hour)
		sab.Run(3 * time.Second)
		sab.work()
		sab.Run(25 * time.Second) // logs are trimmed only every ten seconds
	}
}

// forfeitFrom accepts the loss of any event from one group on.
func (l *ledger) forfeitFrom(first int) {
	for _, g := range l.groups[first:] {
		g.forfeit()
		g.uneven = true
	}
}

// work mixes traffic with changes of features and erasures, and may stop in the middle of either.
func (sab *saboteur) work() {
	span := time.Second + sab.upTo(6*time.Second)
	sab.traffic.sendTraffic(sab.Now() + span)
	sab.traffic.sendKeyless(sab.Now() + span)
	for range sab.rng.IntN(3) {
		sab.After(sab.upTo(span), func() { sab.operator.applyFeatures(sab.operator.rebuilt()) })
	}
	for range sab.rng.IntN(3) {
		sab.After(sab.upTo(span), func() { sab.operator.eraseCards(pick(sab, sab.ledger.groups...)) })
	}
	if sab.Regroups {
		sab.operator.changePlacements(sab.Now() + span)
	}
	if sab.Reshards {
		sab.After(sab.upTo(span), func() { sab.operator.fixShards(1 + sab.rng.IntN(mostShards)) })
	}
	sab.Run(span)
}

// strand ends the other processes, and starts some of them again, with or without their disks. It returns the rest.
// No shard is left with a majority of empty disks and nothing else, which would lose all of its history.
func (sab *saboteur) strand(behind *machine) (away []*machine) {
	var emptied []*machine
	for sound := false; !sound; {
		away, emptied, sound = nil, nil, true
		for _, m := range sab.machines {
			if roll := sab.rng.Float64(); m != behind && roll < 0.45 {
				away = append(away, m)
			} else if m != behind && roll < 0.85 {
				emptied = append(emptied, m)
			}
		}
		for _, s := range sab.newestMap().AllShards() {
			lost := countSeated(s, emptied)
			sound = sound && (lost < cluster.Majority(len(s.Seats)) || lost+countSeated(s, away) < len(s.Seats))
		}
	}
	for _, m := range sab.machines {
		m.kill()
	}
	for _, m := range emptied {
		m.wipe()
	}
	for _, m := range sab.machines {
		if !slices.Contains(away, m) {
			m.start()
		}
		m.debts = nil
	}
	return away
}

func countSeated(s *cluster.Shard, among []*machine) (seated int) {
	for _, m := range among {
		if slices.Contains(s.Seats, m.id) {
			seated++
		}
	}
	return seated
}

// keepAccepting accepts the risk wherever a shard is stuck, until it is stopped.
func (op *operator) keepAccepting() (stop func()) {
	stopped := false
	var accept func()
	accept = func() {
		for _, m := range op.machines {
			for id := range op.newestMap().AllShards() {
				if m.up() && !stopped && !m.node.Map().Provisional() {
					_ = m.node.AcceptRisk(id) // most shards have no need of it
				}
			}
		}
		if !stopped {
			op.After(3*time.Second, accept)
		}
	}
	accept()
	return func() { stopped = true }
}

// acceptLoss ends the flags that accepted risks have left.
func (op *operator) acceptLoss() {
	op.ledger.forkMetAt = 0
	flags := func(m *machine) bool {
		return m.up() && len(m.node.Map().Losses) > 0 && m.node.Map().Coverage.GapsEnd() != 0
	}
	if !op.await(func() bool {
		if !slices.ContainsFunc(op.machines, flags) {
			return true
		}
		op.changeMap(func(next *cluster.Map) {
			if next.Upcoming == nil && !next.Features.Backfilling { // as the command insists
				next.Coverage = next.Coverage.Clone()
				next.Coverage.CloseGaps(op.Wall())
			}
		})
		op.Run(500 * time.Millisecond)
		return false
	}) {
		op.broke("the loss couldn't be accepted: %s", op.newestMap().Encode())
	}
}

func (m *machine) keepsEvents() bool {
	return m.up() && len(slices.DeleteFunc(m.node.Status().KeptLogs, files.OfControlShard)) > 0
}

func (w *world) awaitHandBacks() bool {
	ended := w.await(func() bool { return !slices.ContainsFunc(w.machines, (*machine).keepsEvents) })
	if !ended {
		w.broke("a kept log was never handed back")
	}
	return ended
}

// settle waits until every disk has all that has happened, and closes the groups.
func (sab *saboteur) settle() bool {
	sab.Run(longestRequest)
	if !sab.awaitHealth("after a risk") || !sab.awaitHandBacks() || !sab.operator.awaitErasures() || !sab.awaitQuiet() {
		return false
	}
	sab.Run(time.Second)
	for _, g := range sab.ledger.groups {
		g.closed = true
	}
	return true
}

// eraseCards has each control seat try once to erase the cards of a group that takes no more events.
func (op *operator) eraseCards(g *group) {
	if !g.closed || g.tombstones != nil {
		return
	}
	op.note("the cards of group %d are erased", g.number)
	for key := range keysPerField {
		g.tombstones = g.tombstones.With(event.Tombstone{Mark: op.hasher.Marker().Mark(op.hash(0, g.number, key)), At: op.Wall()})
	}
	strangers := pick(op, 0, 0, 700) // so that sequences part ways on full pages too
	added := slices.Concat(g.tombstones, op.strangers(strangers))
	op.changeMap(func(next *cluster.Map) {
		if erased, _ := control.Erase(next, added); erased != nil { // they are far below the limit
			next.SetTombstones(erased.Tombstones)
		}
	})
	op.After(time.Second, func() { // as the command would, it takes the word of a map that the control shard has just made
		g.keepsErasure = op.everyMachine(func(m *machine) bool { return !m.up() || event.Sequence{}.With(added).Within(m.node.Map().Tombstones) }) &&
			slices.ContainsFunc(op.machines, (*machine).up)
	})
}

// strangers returns tombstones that match no event.
func (w *world) strangers(count int) (list event.TombstoneList) {
	for first := w.rng.Uint64(); list.Len() < count; {
		list = event.Tombstone{Mark: w.hasher.Marker().Mark(event.Hash{Hi: first, Lo: uint32(list.Len())}), At: 1}.Append(list)
	}
	return list
}

// awaitErasures waits until every node says that the map's erasures have ended, and holds the groups to that.
func (op *operator) awaitErasures() bool {
	if !op.await(func() bool {
		return op.everyMachine(func(m *machine) bool {
			status := m.node.Status()
			return m.inPlace() && status.ErasuresOffDisk() >= op.newestMap().Erased.Count
		})
	}) {
		op.broke("the erasures never ended")
		op.noteStatus()
		return false
	}
	for _, g := range op.ledger.groups {
		g.erased = g.tombstones != nil && event.Sequence{}.With(g.tombstones).Within(op.newestMap().Tombstones)
		if g.keepsErasure && !g.erased {
			op.broke("the erasure of group %d has vanished", g.number)
		}
		if !g.erased {
			g.tombstones = nil
		}
	}
	return true
}

// watchNumbers keeps checking that no version of the map or the definitions names two things.
func (ex *examiner) watchNumbers(named map[string][]byte) {
	check := func(kind string, number uint64, meaning ...any) {
		name := fmt.Sprint(kind, " version ", number)
		encoded, _ := json.Marshal(meaning) // they are parts of a map
		if known, found := named[name]; found && !bytes.Equal(known, encoded) {
			ex.broke("%s names two things", name)
		}
		named[name] = encoded
	}
	for _, m := range ex.machines {
		if m.up() && m.node.Map() != m.checkedMap {
			m.checkedMap = m.node.Map()
			defs := m.checkedMap.LatestFeatures()
			check("map", m.checkedMap.Version, m.checkedMap)
			check("definitions", uint64(defs.Version), defs.Fields, undated(defs), defs.Groups, defs.Routing)
		}
	}
	ex.After(20*time.Millisecond, func() { ex.watchNumbers(named) })
}
