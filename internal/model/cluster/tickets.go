package cluster

import "slices"

const mostTickets = 32

// A UsedTicket names the command that made one map.
type UsedTicket struct {
	ID      string `json:"id"`
	Version uint64 `json:"version"`
}

// UsedTickets are the latest, the oldest first.
type UsedTickets []UsedTicket

// With returns a copy that ends in one more.
func (u UsedTickets) With(t UsedTicket) UsedTickets {
	return append(slices.Clip(u[max(len(u)+1-mostTickets, 0):]), t)
}

// Has reports whether a ticket is known to be used.
func (u UsedTickets) Has(id string) bool {
	return slices.ContainsFunc(u, func(t UsedTicket) bool { return t.ID == id })
}

// ReachBackTo reports that none which was used after a version is forgotten.
func (u UsedTickets) ReachBackTo(version uint64) bool {
	return len(u) < mostTickets || u[0].Version <= version
}
