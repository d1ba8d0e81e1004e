package sim

import (
	"slices"
	"time"
)

const faultsFor = 12 * time.Second

// runFaults sends traffic while faults come and go.
func (w *world) runFaults() {
	end := w.Now() + faultsFor
	if w.Leaps {
		end += faultsFor * 3 / 2 // logs are trimmed only every ten seconds
	}
	w.sendTraffic(end)
	if w.Features {
		w.changeFeatures(end)
	}
	if !w.gentle {
		w.network.loss, w.network.slowness = pick(w, 0, 0, 0.02, 0.1), pick(w, 0, 20*time.Millisecond, 400*time.Millisecond)
		w.network.skip = pick(w, 0, 0.05, 0.25)
	}
	var undos []func()
	for w.Now() < end && len(w.report.Broken) == 0 {
		if m := pick(w, w.machines...); w.chance(0.5) {
			m.backUp()
		}
		w.report.Faults++
		if w.gentle {
			w.strikeGently()
			continue
		}
		if w.Leaps && w.chance(0.2) {
			w.leap(pick(w, 12*time.Minute, 70*time.Minute, 26*time.Hour, 26*time.Hour))
		}
		undo := w.strike()
		undos = append(undos, undo)
		w.After(w.upTo(pick(w, 20*time.Millisecond, 3*time.Second)), undo)
		w.Run(w.upTo(2 * time.Second))
	}
	w.ambush, w.network.loss, w.network.slowness, w.network.skip = nil, 0, 0, 0
	for _, undo := range undos {
		undo()
	}
}

func (w *world) strikeGently() {
	// A flipped byte becomes a fault when it is first read, which may be after its node was found healthy.
	if !w.everyMachine(func(m *machine) bool { return !m.flipped || m.node.Ready() }) {
		w.awaitHealth("after a flipped byte was read")
	}
	if w.Moves && w.chance(0.6) {
		w.beginHandover()
	}
	undo := w.someFault()(pick(w, w.machines...))
	w.Run(w.upTo(4 * time.Second))
	undo()
	w.awaitHealth("after one fault")
	w.Run(time.Second)
}

// strike starts a fault, now or at the next acknowledgement, and returns an undo that may be called twice.
func (w *world) strike() (undo func()) {
	var undos []func()
	over := false
	begin := func() {
		switch victim, roll := pick(w, w.machines...), w.rng.Float64(); {
		case over:
		case roll < 0.08:
			all := pick(w, kill, cutPower)
			for _, m := range w.machines {
				undos = append(undos, all(m))
			}
		case roll < 0.15:
			w.killCaller()
		case roll < 0.45:
			undos = append(undos, pick(w, trapFaults...)(victim))
		default:
			undos = append(undos, w.someFault()(victim))
		}
	}
	if w.chance(0.5) {
		w.ambush = begin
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
func (w *world) killCaller() {
	i := w.rng.IntN(len(w.callers))
	victim := w.callers[i]
	for _, conn := range victim.connections {
		if conn != nil && w.chance(0.5) {
			conn.jammed = true
		}
	}
	w.write(victim)
	victim.coordinator.Flush()
	w.note("a caller is killed")
	victim.host.Kill()
	w.callers[i] = newCaller(w)
}
