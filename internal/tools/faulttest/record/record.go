// Package record holds what clients sent and got back during a fault test, and stores it in a file.
//
// A time.Duration here is a moment: the monotonic time since the record began. An int64 time is in
// Unix milliseconds.
package record

import (
	"fmt"
	"math"
	"strings"
	"time"
)

// Never is later than any moment.
const Never = time.Duration(math.MaxInt64)

// A Record is all the evidence of one run.
type Record struct {
	Header  Header
	Ops     []*Op
	Faults  []*Fault
	Waits   []*Wait
	Probes  []*Probe
	Returns []*Return
	Final   *Final // nil if the run was cut short
}

// A Header describes the cluster and the run.
type Header struct {
	Version    int           `json:"version"`
	Began      time.Time     `json:"began"`
	Seed       uint64        `json:"seed"`
	Features   string        `json:"features"` // the feature file
	Seats      int           `json:"seats"`
	CloseAfter time.Duration `json:"close_after"`
	// FaultsKnown says that the record lists every fault, so that any other failure is the cluster's.
	FaultsKnown bool `json:"faults_known"`
}

// Unix returns a moment as the recorder's clock read it.
func (h *Header) Unix(moment time.Duration) int64 { return h.Began.Add(moment).UnixMilli() }

// An Event is one copy of an event. Integers are in decimal.
type Event struct {
	ID     string            `json:"id,omitempty"`
	Type   string            `json:"type,omitempty"`
	Time   int64             `json:"time,omitempty"` // zero leaves it to the cluster
	Fields map[string]string `json:"fields"`
}

// GoClient is the Caller of requests made through the Go client. Any other is a node's name.
const GoClient = "go"

// The ways in which a caller reaches the cluster. The first three are the Go client's.
const (
	Relayed = "relayed"
	Direct  = "direct" // as when it is busy
	Proxied = "proxy"  // it runs in `velocity proxy`, which is called over HTTP
	HTTP    = "http"
	GRPC    = "grpc"
	Import  = "import" // a row of `velocity import`, which gets no values
)

// The outcomes of a write. It has none when the reply was lost, which promises as little as Unknown.
const (
	Stored  = "stored"
	Unknown = "unknown"
	Refused = "refused"
	NotSent = "not_sent" // no connection could be made
)

// An Op is one request and its reply.
type Op struct {
	Event                 // a read has only Fields
	Caller  string        `json:"caller"`
	Way     string        `json:"way,omitempty"`
	Strict  bool          `json:"strict,omitempty"`
	Hurried bool          `json:"hurried,omitempty"` // its timeout was so short that it may fail at any time
	Burst   int           `json:"burst,omitempty"`   // numbers simultaneous attempts on fresh keys
	Start   time.Duration `json:"start"`
	End     time.Duration `json:"end"`
	Reply
}

// A Reply is what a request got back.
type Reply struct {
	Error     string           `json:"error,omitempty"` // there was no well-formed reply
	Outcome   string           `json:"outcome,omitempty"`
	Duplicate bool             `json:"duplicate,omitempty"`
	Stamp     int64            `json:"stamp,omitempty"` // the event's time according to the reply
	AsOf      int64            `json:"as_of,omitempty"`
	Features  map[string]Value `json:"features,omitempty"`
}

// The statuses of a value.
const (
	OK          = "ok"
	Stale       = "stale"
	Unavailable = "unavailable"
)

// MissingField is the reason of a value that compares a field which the request lacks. It is no sign of trouble.
const MissingField = "missing_field"

// A Value is one feature in a reply.
type Value struct {
	Status string `json:"status"`
	Value  *int64 `json:"value,omitempty"`
	AgeMS  *int64 `json:"age_ms,omitempty"`
	Reason string `json:"reason,omitempty"`
}

// IsWrite tells a write from a read.
func (o *Op) IsWrite() bool { return o.ID != "" }

// MayCount reports whether the op is a write that could have stored something.
func (o *Op) MayCount() bool { return o.IsWrite() && o.Outcome != Refused && o.Outcome != NotSent }

// Trouble says how the op fell short of being stored, if a write, and ok throughout. It is empty if it didn't.
func (o *Op) Trouble() string { return o.TroubleBeyond(func(string, Value) bool { return false }) }

// TroubleBeyond is Trouble without the flags that are expected.
func (o *Op) TroubleBeyond(expected func(feature string, v Value) bool) string {
	if o.Error != "" {
		return o.Error
	}
	flagged := ""
	for name, v := range o.Features {
		if v.Status != OK && v.Reason != MissingField && !expected(name, v) {
			flagged = max(flagged, fmt.Sprintf("%s %s (%s)", name, v.Status, v.Reason))
		}
	}
	if o.IsWrite() && o.Outcome != Stored {
		return fmt.Sprintf("%s; %s", o.Outcome, flagged)
	}
	return flagged
}

func (o *Op) String() string {
	what := "read"
	if o.IsWrite() {
		what = "write " + o.ID
	}
	return fmt.Sprintf("%s via %s at %.3f-%.3fs", what, strings.TrimSpace(o.Caller+" "+o.Way), o.Start.Seconds(), o.End.Seconds())
}

// A Fault is a period in which some nodes weren't healthy, or an operator changed the cluster.
type Fault struct {
	Kind  string        `json:"kind"`
	Nodes []string      `json:"nodes"`
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
	// Outage says that some shard may have been without a majority, so that any caller may have failed.
	Outage bool `json:"outage,omitempty"`
	// Stranded says that Nodes were running but, for the whole period, out of reach of any majority.
	Stranded bool `json:"stranded,omitempty"`
	// Behind says that Nodes had missed acknowledged events and, for the whole period, couldn't fetch them.
	Behind bool `json:"behind,omitempty"`
	// Dropped names features that an operator dropped. A period within this one adds them again.
	Dropped []string `json:"dropped,omitempty"`
	// Added names features that an operator added. They are whole by the period's end.
	Added []string `json:"added,omitempty"`
	// Erased has the identifiers, by field, that an operator erased. No other period erases them.
	Erased map[string]string `json:"erased,omitempty"`
	// Correcting says that counts may have been waiting for their correction after an erasure.
	Correcting bool `json:"correcting,omitempty"`
}

// A Wait is something that the cluster had to achieve by itself, such as getting ready after a restart.
type Wait struct {
	For   string        `json:"for"`
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
	Error string        `json:"error,omitempty"`
}

// A Probe is one answer from a node's /readyz.
type Probe struct {
	Node  string        `json:"node"`
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
	Ready bool          `json:"ready"`
}

// A Return compares positions in a shard's log around the restart of one of its nodes.
type Return struct {
	Node    string        `json:"node"`
	Shard   int           `json:"shard"`
	At      time.Duration `json:"at"`
	Needed  uint64        `json:"needed"`  // what another replica had applied before the node started
	Applied uint64        `json:"applied"` // what the node had applied just after it was ready
}

// Final is the state of the healed cluster after the last write.
type Final struct {
	Events      []Event       `json:"events"`     // from export events, identifiers hashed
	ReadsFrom   time.Duration `json:"reads_from"` // reads from here on saw exactly those events
	Buckets     []Bucket      `json:"buckets"`
	BucketsFrom time.Duration `json:"buckets_from"` // when export buckets ran
	BucketsTo   time.Duration `json:"buckets_to"`
	AuditError  string        `json:"audit_error,omitempty"`
}

// A Bucket is a row of export buckets.
type Bucket struct {
	Feature string `json:"feature"`
	Key     string `json:"key"`
	Start   int64  `json:"start"`
	Value   int64  `json:"value"`
}
