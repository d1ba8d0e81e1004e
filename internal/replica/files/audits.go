package files

import "slices"

// An Audit is a recount of a replica's log that is under way. The log keeps the events and the identifiers that it needs.
type Audit struct {
	asOf    int64
	amended int // the tombstones that it goes by
	// Spoilt says that a mend may have taken some of those identifiers all the same, so that a difference proves nothing.
	Spoilt bool
}

// Audits are a replica's.
type Audits []*Audit

// Begin adds an audit as of a moment, of runs that are counted with so many tombstones.
func (all *Audits) Begin(asOf int64, amended int) *Audit {
	a := &Audit{asOf: asOf, amended: amended}
	*all = append(*all, a)
	return a
}

// End removes one.
func (all *Audits) End(a *Audit) {
	*all = slices.DeleteFunc(*all, func(other *Audit) bool { return other == a })
}

// Earliest returns the earliest of their moments and now.
func (all *Audits) Earliest(now int64) int64 {
	for _, a := range *all {
		now = min(now, a.asOf)
	}
	return now
}

// Scrubbable returns of how many of the amended tombstones the log may lose the identifiers.
func (all *Audits) Scrubbable(amended int) int {
	for _, a := range *all {
		amended = min(amended, a.amended)
	}
	return amended
}

// NoteMend says that the log takes a peer's entries, which may have lost the identifiers of the amended tombstones.
func (all *Audits) NoteMend(amended int) {
	for _, a := range *all {
		a.Spoilt = a.Spoilt || a.amended < amended
	}
}
