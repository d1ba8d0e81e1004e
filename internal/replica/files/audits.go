package files

import "slices"

// Audits are the moments as of which a replica's log is being recounted. The log keeps what they need.
type Audits []int64

// Begin adds an audit, and returns what ends it.
func (a *Audits) Begin(asOf int64) (end func()) {
	*a = append(*a, asOf)
	return func() {
		i := slices.Index(*a, asOf)
		*a = slices.Delete(*a, i, i+1)
	}
}

// Earliest returns the earliest of the moments and now.
func (a *Audits) Earliest(now int64) int64 {
	for _, asOf := range *a {
		now = min(now, asOf)
	}
	return now
}
