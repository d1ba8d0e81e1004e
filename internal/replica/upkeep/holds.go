package upkeep

import (
	"time"

	"example.com/velocity/internal/replica/entry"
)

// A Holder is some work that may still read old entries, and so keeps them from expiring.
type Holder struct {
	Owner string
	// Needs returns the first such entry, or entry.NoIndex.
	Needs func() uint64
	// LastError returns why the work's latest attempt failed or must wait, or nil. It may be nil itself.
	LastError func() error
}

// Holders are those of one log.
type Holders []Holder

// Needs returns the first entry that any of them needs.
func (all Holders) Needs() uint64 {
	_, needs := all.first()
	return needs
}

func (all Holders) first() (holder Holder, needs uint64) {
	needs = entry.NoIndex
	for _, h := range all {
		if own := h.Needs(); own < needs {
			holder, needs = h, own
		}
	}
	return holder, needs
}

// A Hold tells operators what keeps a log from expiring. It is zero if nothing does.
type Hold struct {
	Owner string `json:"owner"`
	// Overdue is how long ago the first entry that it needs could have expired.
	Overdue   time.Duration `json:"overdue_ns"`
	LastError string        `json:"last_error,omitempty"`
}

// hold describes a holder whose first entry was logged at some time, or zero if none has been, given the time before which entries expire.
func (h Holder) hold(logged, expiresBefore int64) Hold {
	if logged == 0 || logged >= expiresBefore {
		return Hold{}
	}
	hold := Hold{Owner: h.Owner, Overdue: time.Duration(expiresBefore-logged) * time.Millisecond}
	if h.LastError != nil && h.LastError() != nil {
		hold.LastError = h.LastError().Error()
	}
	return hold
}
