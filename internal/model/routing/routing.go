package routing

import (
	"math/big"
	"slices"
)

// A Step is how far a change of the ranges has come. Each is a version of the definitions, and ends once every shard has fenced off
// the one before, drained, and delivered what it owed. So the calls that overlap are of two neighbouring steps at most.
type Step uint8

// The steps, in order. A range goes from its giver to its taker.
const (
	// Still says that no key is moving.
	Still Step = iota
	// Sending has givers offer the rows in their logs, if any taker is new. Calls know nothing of the takers.
	Sending
	// Copying has calls write to both. Givers offer the rows that Sending has left.
	Copying
	// Ready has writes read from both. So any two attempts that overlap read on one side at least, and one sees the other.
	Ready
	// Switched reads from the taker.
	Switched
	// Leaving writes only to the taker. A shard that has no range left is retired at its end.
	Leaving
)

func (s Step) String() string {
	return [...]string{"still", "sending", "copying", "ready", "switched", "leaving"}[s]
}

// Routing is the part of the definitions that says where keys live. So frames, fences and offers name it by their version.
type Routing struct {
	// Ranges is nil while the cluster has only the shards that it was made with, which are Even.
	Ranges Table `json:"ranges,omitempty"`
	// Target replaces Ranges after the last step.
	Target Table `json:"target,omitempty"`
	Step   Step  `json:"step,omitempty"`

	// Origins, unless it is nil, has for each key another shard that had it last and still has its rows, or else its own.
	Origins Table `json:"origins,omitempty"`
	// Returning are the moving keys whose taker was their origin.
	Returning Spans `json:"returning,omitempty"`
	// The rest are versions of the definitions.
	Began      uint32 `json:"began,omitempty"`       // with which givers last began to read their logs
	Since      uint32 `json:"since,omitempty"`       // the first under which events reach every taker so far
	SwitchedIn uint32 `json:"switched_in,omitempty"` // the first under which keys are read from them
	// Final is the SwitchedIn of the last change whose givers have stopped taking events, so that it can't start again.
	Final uint32 `json:"final,omitempty"`
}

// Valid reports that the routing has the tables that its step needs.
func (r *Routing) Valid() bool {
	if r.Origins != nil && !r.Origins.Valid() {
		return false
	}
	if r.Step == Still {
		return r.Ranges == nil || r.Ranges.Valid()
	}
	return r.Step <= Leaving && r.Ranges.Valid() && r.Target.Valid()
}

// Reads returns the table by which keys are read.
func (r *Routing) Reads() Table {
	if r.ReadsTakers() {
		return r.Target
	}
	return r.Ranges
}

// ReadsTakers reports that a moving key is read from its taker.
func (r *Routing) ReadsTakers() bool { return r.Step >= Switched }

// WritesTwice reports that a moving key's events go to its giver and to its taker.
func (r *Routing) WritesTwice() bool { return r.Step >= Copying && r.Step <= Switched }

// ReadsBoth reports that a write reads a moving key from its giver and from its taker.
func (r *Routing) ReadsBoth() bool { return r.Step == Ready }

// HistoryStep returns the step in which givers begin to offer their rows. That is Sending only for a new shard's sake, which calls
// shouldn't wait for while it is filled. They wait for the others anyway, and with double writes there is a fixed amount to copy.
func (r *Routing) HistoryStep() Step {
	var hasKeys big.Int
	for _, cut := range r.Ranges {
		hasKeys.SetBit(&hasKeys, int(cut.Shard), 1)
	}
	if slices.ContainsFunc(r.Target, func(cut Range) bool { return hasKeys.Bit(int(cut.Shard)) == 0 }) {
		return Sending
	}
	return Copying
}

// OffersRows reports that givers replay their logs.
func (r *Routing) OffersRows() bool {
	return r.Step == Copying || r.Step == Sending && r.HistoryStep() == Sending
}

// Retires reports that a shard is giving up its last range.
func (r *Routing) Retires(shard ShardID) bool { return r.Step != Still && !r.Target.Has(shard) }

// Gives reports that some of a shard's keys go to another.
func (r *Routing) Gives(shard ShardID) bool {
	goes := func(cut Range) bool {
		return r.Ranges.ShardOf(cut.From) == shard && r.Target.ShardOf(cut.From) != shard
	}
	return slices.ContainsFunc(r.Ranges, goes) || slices.ContainsFunc(r.Target, goes)
}

// GiversPerTaker returns how many shards give keys for each that takes some, and at least 1.
func (r *Routing) GiversPerTaker() int {
	if r.Step == Still {
		return 1
	}
	givers, takers := map[ShardID]bool{}, map[ShardID]bool{}
	for _, cut := range r.cuts() {
		if giver, taker := r.Ranges.ShardOf(cut.From), r.Target.ShardOf(cut.From); giver != taker {
			givers[giver], takers[taker] = true, true
		}
	}
	return max(len(givers)/max(len(takers), 1), 1)
}

// cuts returns the ranges within which neither table changes its shard.
func (r *Routing) cuts() Table { return cutsOf(r.Ranges, r.Target) }

func cutsOf(tables ...Table) Table {
	cuts := slices.Concat(tables...)
	slices.SortFunc(cuts, byStart)
	return slices.CompactFunc(cuts, func(a, b Range) bool { return a.From == b.From })
}

// Advance takes the next step, which has the given version.
func (r *Routing) Advance(version uint32) {
	r.Step++
	switch r.Step {
	case Copying:
		r.Since = version
	case Switched:
		r.SwitchedIn = version
	case Leaving:
		r.Final = r.SwitchedIn
	case Leaving + 1:
		r.Ranges, r.Target, r.Returning, r.Step = r.Target, nil, nil, Still
	default:
	}
}

// Restart has the givers offer all their rows again, if they still have them all. It reports whether they do.
func (r *Routing) Restart(version uint32) bool {
	if r.Step == Still || r.Step == Leaving {
		return false
	}
	r.Step, r.Began = min(r.Step, Copying), version
	return true
}

// An Arrival says that a shard began to take some keys at an entry of its log. Its giver then offered all their rows, so any that
// the shard has from an earlier time with those keys needn't be passed on, if it logged them again.
// Keys that are Returning have no Arrival, since their giver leaves out the earlier rows.
type Arrival struct {
	From  uint64 `json:"from"`
	Last  uint64 `json:"last"`
	Index uint64 `json:"index"`
	// FilledAt is the entry at which double writes began, so the keys' rows before it are copies of the giver's.
	// Until then, Move is the Began of that move. Both are zero if the definitions kept no Origins.
	Move     uint32 `json:"move,omitempty"`
	FilledAt uint64 `json:"filled_at,omitempty"`
}

func (a *Arrival) has(hash uint64) bool { return a.From <= hash && hash <= a.Last }

// Arrivals are a shard's.
type Arrivals []Arrival

// With adds what a shard takes in a change that it logged at an entry, and forgets the keys that it no longer has.
func (as Arrivals) With(r *Routing, shard ShardID, index uint64) (next Arrivals) {
	cuts := cutsOf(r.Ranges, r.Target, r.Returning.edges())
	var had Arrivals
	for i, cut := range cuts {
		piece := Arrival{From: cut.From, Last: cuts.last(i), Index: index}
		if r.Origins != nil {
			piece.Move = r.Began
		}
		if takes := r.Target.ShardOf(cut.From) == shard; r.Ranges.ShardOf(cut.From) == shard || takes && r.Returning.Has(cut.From) {
			had = append(had, piece)
		} else if takes {
			next = append(next, piece)
		}
	}
	for _, a := range as {
		if slices.ContainsFunc(had, func(own Arrival) bool { return own.From <= a.Last && a.From <= own.Last }) {
			next = append(next, a)
		}
	}
	return next
}

// Outdate reports that a key has arrived since an entry.
func (as Arrivals) Outdate(hash, index uint64) bool {
	return slices.ContainsFunc(as, func(a Arrival) bool { return index < a.Index && a.has(hash) })
}

// Last returns the entry of the latest, or zero.
func (as Arrivals) Last() (index uint64) {
	for _, a := range as {
		index = max(index, a.Index)
	}
	return index
}
