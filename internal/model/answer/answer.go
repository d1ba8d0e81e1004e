// Package answer names what a caller is told about a write and about each feature.
package answer

import "time"

// An Outcome says what became of a write.
type Outcome string

// The outcomes.
const (
	Stored  Outcome = "stored"  // on disk on a majority of the replicas of every key
	Unknown Outcome = "unknown" // not acknowledged; in the end it counts on all its keys or on none
	Refused Outcome = "refused" // this request stored nothing anywhere
)

// A Status says how far a value can be trusted.
type Status string

// The statuses.
const (
	OK          Status = "ok"          // counts every event acknowledged before the request began
	Stale       Status = "stale"       // counts every event acknowledged more than Age ago
	Unavailable Status = "unavailable" // there is no value
)

// A Reason says why a value isn't OK.
type Reason string

// The reasons.
const (
	Timeout      Reason = "timeout"       // too few replicas answered in time
	NoMajority   Reason = "no_majority"   // a majority of the shard's replicas can't be reached
	CatchingUp   Reason = "catching_up"   // replicas can't yet prove that they hold every acknowledged event
	Overloaded   Reason = "overloaded"    // a queue or memory bound was reached
	DiskFailure  Reason = "disk"          // disks are full or failing
	ClockSkew    Reason = "clock_skew"    // the caller's or the node's clock is outside the tolerance
	Backfilling  Reason = "backfilling"   // the feature's history isn't complete
	Erasing      Reason = "erasing"       // an erasure changes the value, which has yet to be recounted
	Correcting   Reason = "correcting"    // an extreme has lost its best events to other copies, and has yet to be recounted
	Overflow     Reason = "overflow"      // the sum doesn't fit in 64 bits
	Standby      Reason = "standby"       // the cluster takes no events, and follows another's backup
	InvalidField Reason = "invalid_field" // a field that the feature needs had a bad value

	Unauthenticated Reason = "unauthenticated" // the nodes refuse the token of a client or proxy
)

// A Value is one feature's figure.
type Value struct {
	Status   Status
	Value    int64 // zero when Unavailable or Empty
	Empty    bool  // a max, first_seen or last_seen feature has no event in its window
	Progress uint8 // percent, when Backfilling
	Age      time.Duration
	Reason   Reason
}
