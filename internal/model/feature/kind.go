package feature

// A Kind is what a feature computes over the events in its window. Definitions store its number.
type Kind uint8

// The kinds.
const (
	Count Kind = iota
	Sum
	Distinct
	Max
	FirstSeen
	LastSeen
	Min
	Avg
	Stddev
	Last
	Same

	// KindCount is how many there are.
	KindCount
)

// An Input is what a kind takes from each event.
type Input uint8

// The inputs.
const (
	OfEvents  Input = iota // one for each
	OfAmounts              // an integer field
	OfMembers              // a field of any type, whose values are only told apart
	OfTimes                // a reply gives such a figure as an age
)

type combining uint8

const (
	adding combining = iota
	keepingGreatest
	keepingLeast
	describing
	keepingRecent
)

// kinds says what each kind means. All that counts or serves asks here, but for the audit, which checks it.
var kinds = [KindCount]struct {
	key       string
	input     Input
	combining combining
}{
	Count:     {"", OfEvents, adding},
	Sum:       {"sum", OfAmounts, adding},
	Distinct:  {"distinct", OfMembers, adding},
	Max:       {"max", OfAmounts, keepingGreatest},
	FirstSeen: {"first_seen", OfTimes, keepingLeast},
	LastSeen:  {"last_seen", OfTimes, keepingGreatest},
	Min:       {"min", OfAmounts, keepingLeast},
	Avg:       {"avg", OfAmounts, describing},
	Stddev:    {"stddev", OfAmounts, describing},
	Last:      {"last", OfAmounts, keepingRecent},
	Same:      {"same", OfMembers, keepingRecent},
}

// MaxDepth bounds a feature's Depth.
const MaxDepth = 64

// Key returns what a feature file calls the kind. Count has none.
func (k Kind) Key() string { return kinds[k].key }

// Input returns what the kind takes from each event.
func (k Kind) Input() Input { return kinds[k].input }

// IsExtreme reports that the figure is one event's input, and not a total. So there is none without an event.
func (k Kind) IsExtreme() bool { return kinds[k].combining == keepingGreatest || k.KeepsLeast() }

// KeepsLeast reports that the kind is an extreme, and which.
func (k Kind) KeepsLeast() bool { return kinds[k].combining == keepingLeast }

// IsRecent reports that the figure rests on only the newest few events. Of those with one time, that with the least id hash is the newest.
func (k Kind) IsRecent() bool { return kinds[k].combining == keepingRecent }

// DepthKey returns what a feature file calls the Depth of a kind that IsRecent, and otherwise "".
func (k Kind) DepthKey() string {
	switch k {
	case Last:
		return "nth"
	case Same:
		return "of_last"
	}
	return ""
}

// IsStatistic reports that Statistic gives the figure. There is none without an event.
func (k Kind) IsStatistic() bool { return kinds[k].combining == describing }

// CanBeReset reports whether the kind may have a Reset.
func (k Kind) CanBeReset() bool { return k == Count || k == Sum }

// Served returns the value that a reply as of some time gives for a stored figure.
func (k Kind) Served(figure, asOf int64) int64 {
	if k.Input() == OfTimes {
		return max(asOf-figure, 0)
	}
	return figure
}
