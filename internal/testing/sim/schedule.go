package sim

import (
	"slices"
	"time"
)

const faultsFor = 12 * time.Second

// A saboteur decides which faults strike, and when.
type saboteur struct{ *world }

// runFaults sends traffic while faults come and go.
func (sab *saboteur) runFaults() {
	end := sab.Now() + faultsFor
	if sab.Leaps || sab.Reshards || sab.Regroups {
		end += faultsFor * 3 / 2 // logs are trimmed only every ten seconds, and keys take as long to move
	}
	sab.traffic.sendTraffic(end)
	sab.traffic.sendKeyless(end)
	if sab.Features {
		sab.operator.changeFeatures(end)
	}
	if sab.Regroups {
		sab.operator.changePlacements(end)
		sab.After(sab.upTo(faultsFor), sab.operator.eraseLater)
	}
	if sab.Demotions {
		sab.operator.takeTurns(end)
	}
	if sab.Reshards {
		sab.operator.reshard(end)
	}
	if !sab.gentle {
		sab.network.loss, sab.network.slowness = pick(sab, 0, 0, 0.02, 0.1), pick(sab, 0, 20*time.Millisecond, 400*time.Millisecond)
		sab.network.skip = pick(sab, 0, 0.05, 0.25)
	}
	var undos []func()
	for sab.Now() < end && len(sab.report.Broken) == 0 {
		if m := pick(sab, sab.machines...); sab.chance(0.5) {
			m.backUp()
		}
		sab.report.Faults++
		if sab.gentle {
			sab.strikeGently()
			continue
		}
		if sab.Leaps && sab.chance(0.2) {
			sab.leap(pick(sab, 12*time.Minute, 70*time.Minute, 26*time.Hour, 26*time.Hour))
		}
		undo := sab.strike()
		undos = append(undos, undo)
		sab.After(sab.upTo(pick(sab, 20*time.Millisecond, 3*time.Second)), undo)
		sab.Run(sab.upTo(2 * time.Second))
	}
	sab.traffic.ambush, sab.network.loss, sab.network.slowness, sab.network.skip = nil, 0, 0, 0
	for _, undo := range undos {
		undo()
	}
}

func (sab *saboteur) strikeGently() {
	// A flipped byte becomes a fault when it is first read, which may be after its node was found healthy.
	if !sab.everyMachine(func(m *machine) bool { return !m.flipped || !m.foundDamage || m.node.Ready() }) {
		sab.awaitHealth("after a flipped byte was read")
	}
	if sab.Moves && sab.chance(0.6) {
		sab.operator.beginHandover()
	}
	undo := sab.someFault()(pick(sab, sab.machines...))
	sab.Run(sab.upTo(4 * time.Second))
	undo()
	sab.awaitHealth("after one fault")
	for _, m := range sab.machines {
		m.foundDamage = false
	}
	sab.Run(time.Second)
}

// strike starts a fault, now or at the next acknowledgement, and returns an undo that may be called twice.
func (sab *saboteur) strike() (undo func()) {
	var undos []func()
	over := false
	begin := func() {
		switch victim, roll := pick(sab, sab.machines...), sab.rng.Float64(); {
		case over:
		case roll < 0.08:
			all := pick(sab, kill, cutPower)
			for _, m := range sab.machines {
				undos = append(undos, all(m))
			}
		case roll < 0.15:
			sab.killCaller()
		case roll < 0.45:
			undos = append(undos, pick(sab, trapFaults...)(victim))
		default:
			undos = append(undos, sab.someFault()(victim))
		}
	}
	if sab.chance(0.5) {
		sab.traffic.ambush = begin
	} else {
		begin()
	}
	return func() {
		for _, each := range slices.Backward(undos) {
			each()
		}
		undos, over = nil, true
	}
}

// killCaller ends a coordinator whose last event has reached only some nodes.
func (sab *saboteur) killCaller() {
	i := sab.rng.IntN(len(sab.callers))
	victim := sab.callers[i]
	for _, conn := range victim.connections {
		if conn != nil && sab.chance(0.5) {
			conn.jammed = true
		}
	}
	sab.traffic.write(victim)
	victim.coordinator.Flush()
	sab.note("a caller is killed")
	victim.host.Kill()
	sab.callers[i] = newCaller(sab.world)
}
