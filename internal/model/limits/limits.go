// Package limits holds the limits that depend on each other, and asserts how they relate. A change that breaks a relation doesn't compile.
//
// A limit that no other depends on stays beside the code that uses it.
package limits

import "time"

// How far clocks may be apart.
const (
	// ClockTolerance is how far apart two nodes' clocks may be and still confirm each other.
	ClockTolerance = time.Second
	// ClocksAgree is how far apart any two nodes' clocks are assumed to be at most, also between regions, where nothing checks it.
	ClocksAgree = time.Second

	// MaxAhead is how far a frame's time may be ahead of the clock of a node that accepts it.
	MaxAhead = time.Second
	// MaxBehind is how far it may be behind. That is further, since a frame may have waited.
	MaxBehind = 5 * time.Second
	// StampTransit is how long a stamp may be on its way, beyond ClockTolerance. A refusal that comes back sooner proves a wrong clock.
	StampTransit = 250 * time.Millisecond

	// RememberWrites is how long a replica remembers a write after logging it, so that it doesn't log a late copy too.
	RememberWrites = 6 * time.Second
)

// How far ahead events may be dated.
const (
	// MaxFuture is how far an event's time may be ahead of the clock that takes it in.
	MaxFuture = time.Minute
	// DatedAhead is how long after a moment an event that was acknowledged by then may be dated. A gap ends that much later.
	DatedAhead = MaxFuture + ClocksAgree
	// MaxImportedFuture is MaxFuture for imported and restored events, which another clock has checked before.
	MaxImportedFuture = 2 * time.Minute
)

// Each line asserts that a difference isn't negative, since a negative constant doesn't convert to uint64.
const (
	// What is assumed of all clocks must hold for those that confirm each other.
	_ = uint64(ClocksAgree - ClockTolerance)
	// A node accepts frames from any node whose clock it confirms.
	_ = uint64(MaxAhead - ClockTolerance)
	// A coordinator dates its own calls only while every such node would accept them.
	_ = uint64(MaxBehind - (2*ClockTolerance + StampTransit))
	// A refusal for a wrong clock can be told from one for a long wait only if the past has more room than the future.
	_ = uint64(MaxBehind - MaxAhead - 1)
	// A write is remembered for as long as a node accepts frames of its time.
	_ = uint64(RememberWrites - (MaxAhead + MaxBehind))
	// A gap covers an event that is dated as far ahead as a coordinator allows, whose own clock is as far ahead as a node allows.
	_ = uint64(DatedAhead - (MaxFuture + MaxAhead))
	// Whatever one region has acknowledged, another can restore at once.
	_ = uint64(MaxImportedFuture - (DatedAhead + ClocksAgree))
)
