package client

import (
	"errors"
	"slices"
	"time"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/model/feature"
)

// An Event is something to count. It has these fields:
//
//	ID       string    // 1 to 128 bytes; an id counts at most once on any counter
//	Type     string    // one of the event types in the feature file
//	Time     time.Time // kept to the millisecond; the zero time means now
//	Fields   []Field
//	Features []string  // the only ones wanted in the reply; none means all that apply
//	Windows  []Window  // parts of features' windows that are wanted too
type Event = intake.Event

// A Query reads without recording. It has these fields:
//
//	Fields   []Field
//	Features []string // none means all whose key is among the fields
//	Windows  []Window
type Query = intake.Query

// A Window asks for a feature over part of its declared window, such as since a customer's own midnight. It has these fields:
//
//	Name     string // under which the reply has it
//	Feature  string
//	From, To Bound  // From is rounded down to one of the feature's buckets, and To up. Without To there is no upper end
type Window = intake.Window

// A Bound is one end of a [Window], made by [At] or [Ago].
type Bound = feature.Bound

// At returns the bound at a time.
func At(t time.Time) Bound { return intake.At(t) }

// Ago returns the bound at so long before the reply's AsOf.
func Ago(d time.Duration) Bound { return intake.Ago(d) }

// A Field is a named value, made by [Text], [Int] or [Bool].
type Field = intake.Field

// Text returns a field of any type. An empty value is absent.
func Text(name, value string) Field { return intake.Text(name, value) }

// Int returns an integer field, or a key or label that is the number's decimal digits.
func Int(name string, value int64) Field { return intake.Int(name, value) }

// Bool returns a label that is "true" or "false".
func Bool(name string, value bool) Field { return intake.Bool(name, value) }

// An Error is a mistake in a request, which stored nothing. It has a Code, the Field that is wrong, and a Message.
type Error = intake.Error

// A Warning has the Field whose value was bad and was left out, and a Message.
// An event that no feature counts gets one too, whose Uncounted is "missing_field", "filtered" or "type".
// So does a read that finds no feature while the cluster can't confirm that. That one is Unconfirmed, and its Field is "features".
// An event that some feature ignores in favour of another copy of its id gets one that is Outranked, and whose Field is "id".
type Warning = intake.Warning

// ErrReadOnly is returned for an event when the client's token may only read.
var ErrReadOnly = errors.New("velocity: the token's role doesn't allow recording events")

// ErrClosed is returned for a request that is started after [Client.Close] was called.
var ErrClosed = errors.New("velocity: the client is closed")

// The errors for an event that wasn't acknowledged. Its Reply still holds the features that could be read.
var (
	ErrUnknown = errors.New("velocity: the event was not acknowledged and may yet count; send it again with the same id")
	ErrRefused = errors.New("velocity: the event was refused and nothing was stored")
)

// An Outcome says what became of an event.
type Outcome = answer.Outcome

// The outcomes.
const (
	Stored  = answer.Stored  // on disk on a majority of the replicas of every key
	Unknown = answer.Unknown // not acknowledged; in the end it counts on all its keys or on none
	Refused = answer.Refused // this request stored nothing anywhere
)

// A Status says how far a feature's value can be trusted.
type Status = answer.Status

// The statuses.
const (
	OK          = answer.OK          // counts every event acknowledged before the request began
	Stale       = answer.Stale       // counts every event acknowledged more than Age ago
	Unavailable = answer.Unavailable // there is no value
)

// A Reason says why a feature isn't OK. Later versions may add more.
type Reason = answer.Reason

// The reasons.
const (
	Timeout      = answer.Timeout      // too few replicas answered in time
	NoMajority   = answer.NoMajority   // a majority of the key's replicas can't be reached
	CatchingUp   = answer.CatchingUp   // replicas can't yet prove that they hold every acknowledged event
	Overloaded   = answer.Overloaded   // a queue or memory bound was reached
	DiskFailure  = answer.DiskFailure  // disks are full or failing
	ClockSkew    = answer.ClockSkew    // this machine's clock or a node's is wrong
	Backfilling  = answer.Backfilling  // the feature is new or was restored, and its history isn't complete
	Erasing      = answer.Erasing      // an erasure changes the value, which has yet to be recounted
	Correcting   = answer.Correcting   // an extreme has lost its best events to other copies, and has yet to be recounted
	Overflow     = answer.Overflow     // the sum doesn't fit in 64 bits
	Standby      = answer.Standby      // the cluster takes no events, and follows another's backup
	InvalidField = answer.InvalidField // a field that the feature needs had a bad value
	MissingField = intake.MissingField // a query named the feature without giving its whole key, or a call lacks the field of a same

	InvalidWindow   = intake.OutsideWindow   // a chosen window's start left the declared one during the call, or its feature changed
	Unauthenticated = answer.Unauthenticated // the nodes no longer accept this client's token
)

// A Feature is one figure in a reply. Check Status before using Value.
type Feature struct {
	Name   string
	Status Status
	Value  int64         // meaningless when Unavailable or Empty
	Empty  bool          // a max, min, avg, stddev, first_seen, last_seen or last feature has no event to give
	Age    time.Duration // when Stale, how far behind Value may be; when Unavailable, for how long it has been so
	Reason Reason        // unless OK
	// Progress is for the reason Backfilling: the percentage of the backfill that is done,
	// and after that of the window that is covered.
	Progress uint8
	// Since is the time from which a feature with a lifetime window covers every event. It is zero for any other, and when Unavailable.
	Since time.Time
}

// A WindowValue answers a [Window], and has its Name. Its status is never better than that of the window's feature.
type WindowValue struct {
	Feature
	From, To time.Time // as they were rounded; To is zero without an upper end, and both may be if there is no value
}

// A Reply answers an event or a query. Outcome, Duplicate and Time are for events only.
type Reply struct {
	Outcome   Outcome
	Duplicate bool          // some key had the id already
	Time      time.Time     // the event's time, as it was sent or stamped; zero if it failed, and the stamp may be wrong
	AsOf      time.Time     // the moment from which windows were measured
	Features  []Feature     // in the order of the feature file
	Windows   []WindowValue // in the order of the request
	Warnings  []Warning
	// Mistake is an [*Error] that was found after the start. The reply then has nothing else.
	Mistake error
}

// Feature returns a feature by name, and whether the reply has it.
func (r Reply) Feature(name string) (Feature, bool) {
	for i := range r.Features {
		if r.Features[i].Name == name {
			return r.Features[i], true
		}
	}
	return Feature{}, false
}

// Window returns a chosen window by name, and whether the reply has it.
func (r Reply) Window(name string) (WindowValue, bool) {
	if i := slices.IndexFunc(r.Windows, func(w WindowValue) bool { return w.Name == name }); i >= 0 {
		return r.Windows[i], true
	}
	return WindowValue{}, false
}

// Err returns [ErrUnknown] or [ErrRefused] for an event that wasn't acknowledged, and otherwise the Mistake or nil.
func (r Reply) Err() error {
	switch r.Outcome {
	case Unknown:
		return ErrUnknown
	case Refused:
		return ErrRefused
	default:
		return r.Mistake
	}
}
