//go:build !timeline || !linux

package timeline

// Enabled says that this build keeps a timeline.
const Enabled = false

func add(Mark) {}

// A Turn notes a thread's long stretches of work.
type Turn struct{}

// Begin starts a stretch.
func (*Turn) Begin() {}

// End ends it.
func (*Turn) End(Kind) {}
