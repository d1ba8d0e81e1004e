package sim

import (
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/witness"
)

// A run of forks has every disk go back to a copy, so that nothing can tell, and the cluster goes on from there. Some nodes then
// return on their disks of the first history. From their meeting until the operator accepts the loss, no value may be ok.
// The operator keeps either side, and salvages every other disk. The cluster must then count all that either history acknowledged.

func (sab *saboteur) runForks() {
	sab.report.Faults++
	if sab.work(); !sab.settle() {
		return
	}
	shared, copies := len(sab.ledger.groups), sab.snapshots()
	sab.makeHistory()
	restoreFirst := sab.ledger.suspendFrom(shared)
	shared = len(sab.ledger.groups)
	spare := sab.swapDisks(sab.machines, copies)
	sab.replaceCallers()
	sab.makeHistory()
	restoreSecond := sab.ledger.suspendFrom(shared)

	shuffled := slices.Clone(sab.machines)
	sab.rng.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	returned := shuffled[:1+sab.rng.IntN(len(shuffled)-1)]
	spare = sab.swapDisks(returned, spare)
	if !sab.await(sab.ledger.hasMetFork) {
		sab.broke("the two histories never met")
		return
	}
	sab.Run(time.Second)
	shared = len(sab.ledger.groups)
	sab.work()
	sab.Run(longestRequest)
	if sab.chance(0.3) {
		cutPower(pick(sab, sab.machines...))()
	}
	sab.traffic.readAllSoon()
	sab.Run(longestRequest)

	restoreLast := sab.ledger.suspendFrom(shared)
	if sab.operator.endFork(pick(sab, returned, shuffled[len(returned):]), spare) {
		sab.operator.acceptLoss()
		restoreFirst()
		restoreSecond()
		restoreLast()
		sab.operator.awaitErasures()
	}
}

// makeHistory makes at least one map that no other history has: before cluster version 3, equal changes make equal maps.
// Its last events may be in no log yet.
func (sab *saboteur) makeHistory() {
	sab.awaitHealth("in a history")
	sab.work()
	if sab.chance(0.3) {
		for _, m := range sab.machines {
			m.cutPower()
		}
		sab.awaitHealth("after a power cut")
	}
	own := cluster.Topics{{Reader: 1, ID: uint32(sab.Now().Milliseconds())}}
	sab.await(func() bool {
		sab.operator.changeMap(func(m *cluster.Map) { m.Topics = own })
		return sab.everyMachine(func(m *machine) bool { return slices.Equal(m.node.Map().Topics, own) })
	})
	sab.Run(longestRequest)
	sab.traffic.write(pick(sab, sab.callers...))
	sab.Run(pick(sab, 20*time.Millisecond, time.Second))
}

// disks has one for each machine.
type disks map[*machine]*simfs.FS

func (w *world) snapshots() disks {
	copies := disks{}
	for _, m := range w.machines {
		copies[m] = m.disk.Clone()
	}
	return copies
}

// swapDisks reboots some machines on their spare disks, and returns the disks that are then spare.
func (w *world) swapDisks(machines []*machine, spare disks) disks {
	for _, m := range machines {
		m.cutPower()
		w.note("n%d has its other disk", m.id)
		m.disk, spare[m] = spare[m], m.disk
	}
	w.Run(time.Millisecond + w.network.slowness) // a frame that outlasted the reboot would tell of the other disk
	for _, m := range machines {
		m.debts = nil
		m.start()
	}
	return spare
}

// replaceCallers stands for clients that find that the cluster has gone back, and start afresh.
func (w *world) replaceCallers() {
	for i := range w.callers {
		w.callers[i] = newCaller(w)
	}
	w.reader = newCaller(w)
	w.reader.beside = 0
}

// endFork stops and salvages one side, and then the spare disks in turn. It accepts any risk that this takes.
func (op *operator) endFork(stopped []*machine, spare disks) (ended bool) {
	for _, m := range stopped {
		m.kill()
	}
	for _, m := range stopped {
		m.salvage()
	}
	for _, m := range op.machines {
		m.debts = nil
	}
	op.replaceCallers()
	defer op.keepAccepting()()
	recovered := func() bool {
		return op.awaitHealth("after a salvage") && op.awaitHandBacks() && op.awaitResharded() && op.awaitQuiet()
	}
	for _, m := range op.machines {
		if spare[m] == nil {
			continue
		} else if !recovered() {
			return false
		}
		m.kill()
		m.disk, m.witness = spare[m], witness.InMemory()
		m.salvage()
	}
	return recovered()
}

func (w *world) awaitResharded() bool {
	ended := w.await(w.resharded)
	if !ended {
		w.broke("a change of the definitions didn't end: %s", w.newestMap().Encode())
	}
	return ended
}
