package core

import (
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/invariant"
)

// A Stage is where a replica is in its life. It says which of a Core's parts exist.
type Stage uint8

// The stages.
const (
	// Closed is the first, and follows any fault. The replica keeps its unlogged writes.
	Closed Stage = iota
	// Listening says that the log is unreadable, and that the replica finds out whether the others can do without it.
	Listening
	// Opening says that a job repairs and opens the files.
	Opening
	// Replaying says that the saved log is applied again. From here on there are Files, and in a data shard Counters.
	Replaying
	// Running says that the replica takes part in its Raft group. Membership decides whether it also serves.
	Running
	// Stopped is the last.
	Stopped
)

var stages = [...]struct {
	name string
	next []Stage
}{
	Closed:    {"closed", []Stage{Listening, Opening, Stopped}},
	Listening: {"listening", []Stage{Closed}},
	Opening:   {"opening", []Stage{Replaying, Closed}},
	Replaying: {"replaying", []Stage{Running, Closed}},
	Running:   {"running", []Stage{Closed}},
	Stopped:   {"stopped", nil},
}

func (s Stage) String() string { return stages[s].name }

// Stage returns the replica's.
func (c *Core) Stage() Stage { return c.stage }

// Enter moves to a stage, once the parts that belong to it are in place.
func (c *Core) Enter(next Stage) {
	invariant.Check(slices.Contains(stages[c.stage].next, next), "shard %d goes from %v to %v", c.Shard, c.stage, next)
	c.stage = next
	c.CheckParts()
}

// CheckParts checks that the replica has the parts of its stage, and no others.
func (c *Core) CheckParts() {
	invariant.Check(c.IsOpen() == (c.Files != nil) && c.IsRunning() == (c.Raft != nil) &&
		c.HasCounters() == (c.IsOpen() && c.Shard != cluster.Control), "shard %d is %v, and has another stage's parts", c.Shard, c.stage)
}

// IsOpen reports that the replica has Files.
func (c *Core) IsOpen() bool { return c.stage == Replaying || c.stage == Running }

// IsRunning reports that it has a Raft group too.
func (c *Core) IsRunning() bool { return c.stage == Running }

// HasCounters reports that it is open, and of a data shard.
func (c *Core) HasCounters() bool { return c.Counters != nil }
