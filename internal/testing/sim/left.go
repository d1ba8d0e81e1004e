package sim

import (
	"slices"
	"time"

	"example.com/velocity/internal/replica/membership"
)

// runMovedFolders has nodes go on from copies of their folders on other machines, among reboots and cut links. With Ruin they
// then return to the folders that they left, or lose their disks, but for enough nodes to have one in every majority.
func (sab *saboteur) runMovedFolders() {
	end := sab.Now() + faultsFor
	sab.traffic.sendTraffic(end)
	for sab.Now() < end && len(sab.report.Broken) == 0 {
		sab.report.Faults++
		sab.moveAndReturn()
		sab.traffic.readAllSoon()
		sab.Run(sab.upTo(2 * time.Second))
	}
}

func (sab *saboteur) moveAndReturn() {
	spared := sab.machines[:sab.Seats/2]
	undo := []func(){pick[fault](sab, kill, kill, isolate, cutPower)(pick(sab, spared...))}
	sab.Run(sab.upTo(time.Second))
	sab.rebootSome()
	sab.Run(sab.upTo(300 * time.Millisecond))
	moveBack := make([]func(), len(sab.machines))
	for i, m := range sab.machines {
		if sab.chance(0.7) {
			moveBack[i] = m.moveElsewhere()
		}
	}
	undo[0]()
	exposed := sab.machines[len(spared):]
	undo = nil
	for _, m := range spared {
		undo = append(undo, cutLinks(m, "one link cut", true, true, []*machine{pick(sab, sab.machines...)}))
		if sab.chance(0.5) {
			undo = append(undo, sab.network.hinderKind(hindrance{to: m, kind: raftMessage}))
		}
	}
	sab.startAll()
	sab.RunUntil(func() bool {
		return !slices.ContainsFunc(exposed, func(m *machine) bool {
			r := m.node.Replica(0)
			return r != nil && r.Status().Phase != membership.Serving
		})
	}, sab.upTo(3*time.Second))
	for _, m := range spared {
		undo = append(undo, pick[fault](sab, kill, cutPower, isolate)(m))
	}
	sab.Run(sab.upTo(time.Second))
	for i, m := range exposed {
		switch back := moveBack[len(spared)+i]; {
		case !sab.Ruin || sab.chance(0.2):
		case back != nil:
			back()
		case sab.chance(0.5):
			m.kill()
			m.wipe()
		}
	}
	sab.rebootSome()
	for _, each := range slices.Backward(undo) {
		each()
	}
	sab.startAll()
}

func (sab *saboteur) rebootSome() {
	for _, m := range sab.machines {
		if m.up() && sab.chance(0.3) {
			cutPower(m)()
		} else if sab.chance(0.3) {
			m.cutPower()
		}
	}
}

func (sab *saboteur) startAll() {
	for _, m := range sab.machines {
		m.start()
	}
}
