package admission

// A Cause is why a gate has refused a call.
type Cause int

// The causes.
const (
	TooLate   Cause = iota // too little of its timeout was left
	ShardBusy              // its line had stood for long
	ShardFull              // its shard had declined calls
	TooMany                // the lines took too much memory
	causes
)

// Refusals counts calls by their Cause.
type Refusals [causes]uint64

// Refusals returns the totals so far. Any goroutine may call it.
func (g *Group) Refusals() (totals Refusals) {
	for cause := range totals {
		totals[cause] = g.refused[cause].Load()
	}
	return totals
}
