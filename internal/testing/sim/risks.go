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
)

// A round of risk leaves one node behind, and then loses or hides the disks that are ahead of it. An operator accepts that,
// the cluster goes on, and the hidden disks return. Callers run throughout. Only what happened while the node was behind may be lost.

const (
	roundsOfRisk   = 3
	longestRequest = 7 * time.Second
)

func (w *world) runRisks() {
	w.watchNumbers(map[string][]byte{})
	for round := 0; round < roundsOfRisk && len(w.report.Broken) == 0; round++ {
		w.report.Faults++
		w.work()
		if !w.settle() {
			return
		}
		behind, firstDoomed := pick(w, w.machines...), len(w.ledger.groups)
		behind.kill()
		w.work()
		away := w.strand(behind)
		w.Run(longestRequest)
		w.forfeitFrom(firstDoomed)
		for _, g := range w.ledger.groups {
			g.keepsErasure = g.erased
		}
		stop := w.keepAccepting()
		w.work()
		for _, m := range away {
			w.After(w.upTo(2*time.Second), m.start)
		}
		w.work()
		w.settle()
		stop()
	}
}

// forfeitFrom accepts the loss of any event from one group on.
func (w *world) forfeitFrom(first int) {
	for _, g := range w.ledger.groups[first:] {
		g.forfeit()
		g.uneven = true
	}
}

// work mixes traffic with changes of features and erasures, and may stop in the middle of either.
func (w *world) work() {
	span := time.Second + w.upTo(6*time.Second)
	w.sendTraffic(w.Now() + span)
	for range w.rng.IntN(3) {
		w.After(w.upTo(span), func() { w.applyFeatures(w.rebuilt()) })
	}
	for range w.rng.IntN(3) {
		w.After(w.upTo(span), func() { w.eraseCards(pick(w, w.ledger.groups...)) })
	}
	w.Run(span)
}

// strand ends the other processes, and starts some of them again, with or without their disks. It returns the rest.
// No shard is left with a majority of empty disks and nothing else, which would lose all of its history.
func (w *world) strand(behind *machine) (away []*machine) {
	var emptied []*machine
	for sound := false; !sound; {
		away, emptied, sound = nil, nil, true
		for _, m := range w.machines {
			if roll := w.rng.Float64(); m != behind && roll < 0.45 {
				away = append(away, m)
			} else if m != behind && roll < 0.85 {
				emptied = append(emptied, m)
			}
		}
		for _, s := range w.newestMap().AllShards() {
			lost := countSeated(s, emptied)
			sound = sound && (lost < cluster.Majority(len(s.Seats)) || lost+countSeated(s, away) < len(s.Seats))
		}
	}
	for _, m := range w.machines {
		m.kill()
	}
	for _, m := range emptied {
		m.wipe()
	}
	for _, m := range w.machines {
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
func (w *world) keepAccepting() (stop func()) {
	stopped := false
	var accept func()
	accept = func() {
		for _, m := range w.machines {
			for id := range w.layout.AllShards() {
				if m.up() && !stopped && !m.node.Map().Provisional() {
					_ = m.node.AcceptRisk(id) // most shards have no need of it
				}
			}
		}
		if !stopped {
			w.After(3*time.Second, accept)
		}
	}
	accept()
	return func() { stopped = true }
}

// settle waits until every disk has all that has happened, and closes the groups.
func (w *world) settle() bool {
	w.Run(longestRequest)
	if !w.awaitHealth("after a risk") || !w.awaitErasures() || !w.awaitQuiet() {
		return false
	}
	w.Run(time.Second)
	for _, g := range w.ledger.groups {
		g.closed = true
	}
	return true
}

// eraseCards has each control seat try once to erase the cards of a group that takes no more events.
func (w *world) eraseCards(g *group) {
	if !g.closed || g.tombstones != nil {
		return
	}
	w.note("the cards of group %d are erased", g.number)
	for key := range keysPerField {
		g.tombstones = g.tombstones.With(event.Tombstone{Mark: event.Marker{}.Mark(w.hash(0, g.number, key)), At: w.Wall()})
	}
	added := g.tombstones
	w.changeMap(func(next *cluster.Map) {
		if erased, _ := control.Erase(next, added); erased != nil { // they are far below the limit
			next.Tombstones = erased.Tombstones
		}
	})
	w.After(time.Second, func() { // as the command would, it takes the word of a map that the control shard has just made
		g.keepsErasure = w.everyMachine(func(m *machine) bool { return !m.up() || bytes.Contains(m.node.Map().Tombstones, added) }) &&
			slices.ContainsFunc(w.machines, (*machine).up)
	})
}

// awaitErasures waits until every node says that the map's erasures have ended, and holds the groups to that.
func (w *world) awaitErasures() bool {
	if !w.await(func() bool {
		return w.everyMachine(func(m *machine) bool {
			status := m.node.Status()
			return m.inPlace() && status.ErasuresOffDisk() >= w.newestMap().Tombstones.Len()
		})
	}) {
		w.broke("the erasures never ended")
		w.noteStatus()
		return false
	}
	for _, g := range w.ledger.groups {
		g.erased = g.tombstones != nil && bytes.Contains(w.newestMap().Tombstones, g.tombstones)
		if g.keepsErasure && !g.erased {
			w.broke("the erasure of group %d has vanished", g.number)
		}
		if !g.erased {
			g.tombstones = nil
		}
	}
	return true
}

// watchNumbers keeps checking that no version of the map or the definitions names two things.
func (w *world) watchNumbers(named map[string][]byte) {
	check := func(kind string, number uint64, meaning ...any) {
		name := fmt.Sprint(kind, " version ", number)
		encoded, _ := json.Marshal(meaning) // they are parts of a map
		if known, found := named[name]; found && !bytes.Equal(known, encoded) {
			w.broke("%s names two things", name)
		}
		named[name] = encoded
	}
	for _, m := range w.machines {
		if m.up() && m.node.Map() != m.checkedMap {
			m.checkedMap = m.node.Map()
			defs := m.checkedMap.LatestFeatures()
			check("map", m.checkedMap.Version, m.checkedMap)
			check("definitions", uint64(defs.Version), defs.Fields, defs.Features, defs.Families)
		}
	}
	w.After(20*time.Millisecond, func() { w.watchNumbers(named) })
}
