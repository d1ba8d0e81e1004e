package account

import (
	"sync/atomic"

	"example.com/velocity/internal/platform/quota"
)

// FreeBytes of a request are covered by what its connection is allowed.
const FreeBytes = 64 << 10

// An OwnPlace is a connection's room for one request at a time. Taking it needs no quota, which all front threads would share.
// The zero value is free.
type OwnPlace struct{ taken atomic.Bool }

// A Hold is what a request has taken of a quota. The zero value holds nothing.
type Hold struct {
	share  quota.Share
	amount int64
	own    *OwnPlace
}

// Take reports whether grant, such as quota.Share.Take, has given an empty hold an amount. A nil share sets no limit.
func (h *Hold) Take(share *quota.Share, amount int64, grant func(quota.Share, int64) bool) bool {
	if share == nil {
		return true
	}
	granted := grant(*share, amount)
	if granted {
		*h = Hold{share: *share, amount: amount}
	}
	return granted
}

// TakeOwn reports whether an empty hold has got a connection's place.
func (h *Hold) TakeOwn(place *OwnPlace) bool {
	granted := !place.taken.Swap(true)
	if granted {
		h.own = place
	}
	return granted
}

// End gives back what is held.
func (h *Hold) End() {
	if h.own != nil {
		h.own.taken.Store(false)
		h.own = nil
	} else if h.amount > 0 {
		h.share.Return(h.amount)
		*h = Hold{}
	}
}
