package region

import "slices"

// mostPlaces bounds the map of a cluster that backs up to a new place every night.
const mostPlaces = 8

// Own is what a cluster knows of its own backups.
type Own struct {
	// Places has the latest ones, so that a store that is away isn't taken for a new one.
	Places []Place `json:"places,omitempty"`
	// Followed has the standbys that restore them, in this cluster's term.
	Followed []Follower `json:"followed,omitempty"`
	// ForgotAt is a time up to which a standby's word no longer counts.
	ForgotAt int64 `json:"forgot_at_ms,omitempty"`
}

// HasBackedUpTo reports whether a URL is among the Places.
func (o *Own) HasBackedUpTo(url string) bool {
	return slices.ContainsFunc(o.Places, func(p Place) bool { return p.URL == url })
}

// Add notes a backup, in place of any other at its URL.
func (o *Own) Add(place Place) {
	o.Places = append(slices.DeleteFunc(o.Places, func(p Place) bool { return p.URL == place.URL }), place)
	o.Places = o.Places[max(len(o.Places)-mostPlaces, 0):]
}
