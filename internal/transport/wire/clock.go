package wire

import (
	"time"

	"example.com/velocity/internal/model/limits"
)

// InTime reports whether a caller's time is near enough to a node's. Both are Unix milliseconds.
func InTime(callers, nodes int64) bool {
	return callers <= nodes+limits.MaxAhead.Milliseconds() && callers >= nodes-limits.MaxBehind.Milliseconds()
}

// StampInTime is the one rule for stamps, which are the times that senders give to events that have none.
//
// A sender can't tell whether its clock is right, since all its clocks may have stood still. So it gives a stamp's clock, which is the
// stamp plus the time since by its monotonic clock, and the receiver compares that with its own. The message has waited for some time
// on the receiver's machine. Any other delay looks like a slow clock: see [ProvesWrongStamp].
func StampInTime(stampClock, own int64, waited time.Duration) bool {
	return stampClock <= own+limits.MaxAhead.Milliseconds() && stampClock >= own-(limits.ClockTolerance+limits.StampTransit+waited).Milliseconds()
}

// ProvesWrongStamp reports that the refusal of a stamp came too soon for any delay to explain it.
func ProvesWrongStamp(roundTrip time.Duration) bool { return roundTrip <= limits.StampTransit }

// After returns what a refusal means if it came so long after its message left. A message that is long on its way looks like one from
// a slow clock, and sooner so if it has a stamp.
func (r Refusal) After(roundTrip time.Duration, stamped bool) Refusal {
	if r == ClockSkew && (roundTrip > limits.MaxBehind-limits.MaxAhead || stamped && !ProvesWrongStamp(roundTrip)) {
		return NotServing
	}
	return r
}

// HasWrongStamp reports a frame with a stamp that isn't in time by a node's clock.
func (f *Frame) HasWrongStamp(own int64) bool {
	return f.StampClock != 0 && !StampInTime(f.StampClock, own, 0)
}
