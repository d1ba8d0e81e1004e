package region

import (
	"slices"
	"time"
)

const (
	// LeaseFor is how long one renewal of a lease holds. It outlasts several failed ones, and a restart of the command that renews it.
	LeaseFor = int64(15 * time.Second / time.Millisecond)
	// LeaseLook stands for the latest renewal among an Uptime's Looks, so that nodes pass it on like any other.
	LeaseLook = "lease"
)

// A Lease is a file in a store that the regions share. A cluster that has one stores events and calls values ok only while it holds that.
//
// It gains a safe forced promotion: the replaced region has stopped by then, even if it is only cut off and keeps its callers.
// It is off by default, since an outage of that store or of "velocity backup --follow" for 15 s then refuses all events.
// Turn it on if callers may still reach a region that you have given up, and the store is in a third region. See journal/lease.md.
type Lease struct {
	URL   string `json:"url"`      // empty while it is off
	Since int64  `json:"since_ms"` // when it was turned on or off. Release 0.6 turns it off with zero
}

// Replaces reports that a lease was turned on after another, in a place of its own.
func (l Lease) Replaces(other Lease) bool {
	return l.URL != "" && l.URL != other.URL && l.Since > other.Since
}

// HasForgotten reports that the cluster lacks a lease which was turned on during one of its breaks, so its disks have gone back.
func (t *Table) HasForgotten(l Lease) bool {
	return l.Replaces(t.Lease) && slices.ContainsFunc(t.Breaks, func(b Break) bool {
		return b.From-ClocksAgree <= l.Since && l.Since-ClocksAgree <= b.Until
	})
}

// LeaseEnd returns a time until which no other cluster can be active, or Whole if the table needs no lease.
// A cluster that is being demoted still does, since callers may have yet to hear of that.
func (u *Uptime) LeaseEnd(t *Table) int64 {
	if t.Lease.URL == "" || t.Stopped() {
		return Whole
	}
	if renewed := u.Looks[LeaseLook]; renewed != 0 {
		return renewed + LeaseFor
	}
	return max(t.Lease.Since, t.PromotedAt) - ClocksAgree // which has passed by any clock
}
