package sim

import (
	"time"

	"example.com/velocity/internal/node/door"
)

// someDoors returns a process's mode and gap. Calls are few here, so they meet only if some doors are shut and the rest wait long.
func (w *world) someDoors() (door.Mode, time.Duration) {
	switch {
	case w.DoorGap != 0:
		return door.Always, w.DoorGap
	case !w.Doors:
		return door.Auto, 0
	}
	return pick(w, door.Always, door.Always, door.Never), pick(w, 0, 3*time.Millisecond)
}

// countDoors is for a process that is ending.
func (m *machine) countDoors() {
	if m.node != nil {
		totals := m.node.Traffic().Door
		m.w.report.Passed += int(totals.Parts)
		m.w.report.Joined += int(totals.Parts - totals.Frames)
	}
}
