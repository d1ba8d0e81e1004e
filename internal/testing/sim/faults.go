package sim

import (
	"slices"
	"strings"
	"syscall"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/simfs"
)

const year = 365 * 24 * time.Hour

// A fault strikes one machine, and returns what undoes it.
type fault func(m *machine) (undo func())

var machineFaults = []fault{
	kill, kill, cutPower, crashMidWrite, pause, isolate, isolateOneWay,
	spoilDisk, spoilDisk, hangDisk, fillDisk, failSyncs, skewClock, holdStream, lagWorkers, slowDisk,
}

func kill(m *machine) func()     { m.kill(); return m.start }
func cutPower(m *machine) func() { m.cutPower(); return m.start }

func crashMidWrite(m *machine) func() {
	disk, process := m.disk, m.host
	disk.CrashAfter(m.w.rng.IntN(30))
	var watch func()
	watch = func() {
		if m.host == process && disk.Crashed() {
			pick(m.w, m.kill, m.cutPower)()
		} else if m.host == process && process != nil {
			process.After(100*time.Microsecond+m.w.upTo(5*time.Millisecond), watch)
		}
	}
	watch()
	return func() {
		m.kill()
		m.disk.Restart()
		m.start()
	}
}

// onProcess makes a fault of something done to a running process.
func onProcess(m *machine, what string, do, undo func()) func() {
	process := m.host
	if process == nil {
		return func() {}
	}
	m.w.note("n%d: %s", m.id, what)
	do()
	return func() {
		if m.host == process {
			m.w.note("n%d: no longer %s", m.id, what)
			undo()
		}
	}
}

func pause(m *machine) func() {
	return onProcess(m, "paused", func() { m.host.Pause() }, func() { m.host.Resume() })
}

func hangDisk(m *machine) func() {
	return onProcess(m, "disk hung", func() { m.host.Hold(host.Urgent) }, func() { m.host.Release(host.Urgent) })
}

func holdStream(m *machine) func() {
	priority := pick(m.w, host.Stream, host.Batch)
	return onProcess(m, "background jobs held", func() { m.host.Hold(priority) }, func() { m.host.Release(priority) })
}

func lagWorkers(m *machine) func() {
	lag := m.w.upTo(pick(m.w, 10*time.Millisecond, time.Second))
	return onProcess(m, "workers lag by "+lag.String(), func() { m.host.SetWorkerLag(lag) }, func() { m.host.SetWorkerLag(0) })
}

// slowDisk holds up syncs, and the loading of cold keys and old ids.
func slowDisk(m *machine) func() {
	delay := m.w.upTo(200 * time.Millisecond)
	return onProcess(m, "disk slow by "+delay.String(), func() { m.host.Delay(host.Urgent, delay) }, func() { m.host.Delay(host.Urgent, 0) })
}

func toggle(m *machine, what string, set func(bool)) func() {
	m.w.note("n%d: %s", m.id, what)
	set(true)
	return func() {
		m.w.note("n%d: no longer %s", m.id, what)
		set(false)
		m.start()
	}
}

func fillDisk(m *machine) func() { return toggle(m, "disk full", m.disk.SetFull) }

func failSyncs(m *machine) func() { return toggle(m, "syncs fail", m.disk.FailSyncs) }

func skewClock(m *machine) func() {
	for _, other := range m.w.machines {
		if other.clockOffset != 0 {
			return func() {}
		}
	}
	offset := pick(m.w, year, -year, 3*time.Hour, -3*time.Hour, 8*time.Second, -8*time.Second)
	return toggle(m, "clock off by "+offset.String(), func(on bool) {
		m.clockOffset = 0
		if on {
			m.clockOffset = offset
		}
		if m.up() {
			m.host.SetClockOffset(m.w.leapt + m.clockOffset)
		}
	})
}

func cutLinks(m *machine, what string, outward, inward bool, others []*machine) func() {
	return toggle(m, what, func(on bool) {
		for _, other := range others {
			if other != m {
				m.w.network.cut[[2]cluster.NodeID{m.id, other.id}] = on && outward
				m.w.network.cut[[2]cluster.NodeID{other.id, m.id}] = on && inward
			}
		}
	})
}

func isolate(m *machine) func() { return cutLinks(m, "cut off", true, true, m.w.machines) }

func isolateOneWay(m *machine) func() {
	outward := m.w.chance(0.5)
	return cutLinks(m, "cut off one way", outward, !outward, m.w.machines)
}

func cutOneLink(m *machine) func() {
	return cutLinks(m, "one link cut", true, true, []*machine{pick(m.w, m.w.machines...)})
}

// spoilDisk empties a disk, puts an older copy in its place or flips a byte, if a majority of the disks stay good.
func spoilDisk(m *machine) func() {
	w, spoiled := m.w, 0
	if w.Ruin {
		return ruinDisk(m)
	} else if w.Unreadable {
		return failLogReads(m)
	}
	for _, other := range w.machines {
		other.spoiled = other.spoiled && (other.flipped || !other.up() || !other.node.Ready() || !other.inPlace())
		if other.spoiled && other != m {
			spoiled++
		}
	}
	if spoiled >= w.Seats-cluster.Majority(w.Seats) {
		return kill(m)
	}
	pick(w, m.kill, m.cutPower)()
	m.spoiled = true
	switch {
	case len(m.backups) > 0 && w.chance(0.5):
		w.note("n%d is rolled back", m.id)
		m.disk = pick(w, m.backups...).Clone()
	case w.chance(0.4):
		w.note("n%d has a byte flipped in %s", m.id, m.disk.FlipRandomByte(dataDir))
		m.flipped = true
	default:
		m.wipe()
	}
	return m.start
}

// failLogReads restarts a node whose disk can't read some files of its logs for a while.
func failLogReads(m *machine) func() {
	w, disk := m.w, m.disk
	pick(w, m.kill, m.cutPower)()
	suffix := pick(w, ".wal", ".wal", ".log")
	paths := slices.DeleteFunc(disk.Files(dataDir), func(path string) bool { return !strings.HasSuffix(path, suffix) || w.chance(0.3) })
	w.note("n%d can't read %v", m.id, paths)
	fail := func(with error) {
		for _, path := range paths {
			_ = disk.FailReads(path, with) // it may have gone since
		}
	}
	fail(syscall.EIO)
	m.start()
	w.After(w.upTo(4*time.Second), func() { fail(nil) })
	return m.start
}

// ruinDisk only empties disks, since nothing can detect that a majority of them went back to older copies.
func ruinDisk(m *machine) func() {
	pick(m.w, m.kill, m.cutPower)()
	if m != m.w.machines[0] {
		m.wipe()
	}
	return m.start
}

func (m *machine) wipe() {
	m.w.note("n%d is wiped", m.id)
	m.disk = simfs.New(m.w.rng.Uint64())
}

// backUp keeps a snapshot of the disk, or a copy made file by file while the node writes.
func (m *machine) backUp() {
	if m.w.chance(0.7) {
		m.backups = append(m.backups, m.disk.Clone())
	} else {
		m.backups = append(m.backups, m.disk.SlowCopy(dataDir, func() { m.w.Run(m.w.upTo(20 * time.Millisecond)) }))
	}
}
