package sim

import (
	"time"

	"example.com/velocity/internal/storage/witness"
)

// runOlderDisks puts older folders on any nodes but the first, without a reboot, and stops nodes while they start.
// The shard may have to wait for an operator, but some present node can always tell.
func (sab *saboteur) runOlderDisks() {
	end := sab.Now() + faultsFor
	sab.traffic.sendTraffic(end)
	moveBack := map[*machine]func(){}
	for sab.Now() < end && len(sab.report.Broken) == 0 {
		sab.report.Faults++
		undo := pick[fault](sab, kill, pause, isolate, keepUnlogged)(pick(sab, sab.machines...))
		sab.Run(sab.upTo(2 * time.Second))
		for _, m := range sab.machines[1:] {
			switch roll := sab.rng.Float64(); {
			case roll < 0.1 && moveBack[m] != nil:
				moveBack[m]()
				moveBack[m], m.backups = nil, nil
			case roll < 0.2 && len(m.backups) > 0:
				m.rollBack()
			case roll < 0.35:
				moveBack[m], m.backups = m.moveElsewhere(), nil
			case roll < 0.6:
				m.backUp()
			}
		}
		for _, m := range sab.machines {
			for !m.up() && sab.chance(0.5) {
				m.startAndStopAt(sab.rng.IntN(stepsOfAStart))
			}
			m.start()
		}
		undo()
		sab.traffic.readAllSoon()
		sab.Run(sab.upTo(2 * time.Second))
	}
}

func keepUnlogged(m *machine) func() { return m.w.network.keepUnlogged() }

func (m *machine) rollBack() {
	m.kill()
	m.w.note("n%d is rolled back", m.id)
	m.disk = pick(m.w, m.backups...).Clone()
}

// moveElsewhere has a node go on from a copy of its folder on another machine, which looks just the same. The first keeps its folder and its witness.
func (m *machine) moveElsewhere() (moveBack func()) {
	m.kill()
	m.w.note("n%d moves to another machine", m.id)
	disk, left, owed := m.disk, m.witness, m.debts
	m.incurDebts()
	m.disk, m.witness = disk.Clone(), witness.InMemory()
	return func() {
		m.kill()
		m.w.note("n%d returns to the folder that it left behind", m.id)
		m.disk, m.witness, m.debts = disk, left, owed
	}
}

// stepsOfAStart is more file operations than a node with one shard takes to join.
const stepsOfAStart = 64

// startAndStopAt kills a starting node at a file operation. It reports false if the node never got to open its replicas.
func (m *machine) startAndStopAt(step int) (opened bool) {
	m.disk.CrashAfter(step)
	m.start()
	opened = m.up()
	m.w.RunUntil(m.disk.Crashed, 200*time.Millisecond)
	m.kill()
	m.disk.Restart()
	return opened
}
