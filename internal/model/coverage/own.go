package coverage

import "slices"

// mostPlaces bounds the map of a cluster that backs up to a new place every night.
const mostPlaces = 8

// Own is what a cluster knows of its own backups.
type Own struct {
	// Places has the latest ones, so that a store that is away isn't taken for a new one.
	Places []Place `json:"places,omitempty"`
	// Followed is the id of the one in which a standby would leave its Mark, or empty if it knows of no standby.
	Followed string `json:"followed,omitempty"`
	// LookedAt is a time by which there was no such Mark. It is renewed only when a node awaits that.
	LookedAt int64 `json:"looked_at_ms,omitempty"`
}

// OwnNews is one thing that a command found after some time.
type OwnNews struct {
	At int64 `json:"at_ms"`

	Wrote    *Place `json:"wrote,omitempty"`
	Followed string `json:"followed,omitempty"` // a backup's id
	Unmarked string `json:"unmarked,omitempty"` // likewise
	// NonePromoted is an operator's word. The standby may be gone, so it is forgotten until it backs up again.
	NonePromoted bool `json:"none_promoted,omitempty"`
}

// HasBackedUpTo reports whether a URL is among the Places.
func (o *Own) HasBackedUpTo(url string) bool {
	return slices.ContainsFunc(o.Places, func(p Place) bool { return p.URL == url })
}

// Take notes news, which may be late.
func (o *Own) Take(news OwnNews) {
	switch {
	case news.Wrote != nil:
		o.add(*news.Wrote)
	case news.At < o.LookedAt:
	case news.NonePromoted:
		o.Followed, o.LookedAt = "", news.At
	case news.Followed != "" && news.Followed != o.Followed:
		o.Followed, o.LookedAt = news.Followed, news.At
	case news.Unmarked != "" && news.Unmarked == o.Followed:
		o.LookedAt = news.At
	}
}

func (o *Own) add(place Place) {
	if slices.Contains(o.Places, place) {
		return
	}
	o.Places = append(slices.DeleteFunc(o.Places, func(p Place) bool { return p.URL == place.URL }), place)
	if len(o.Places) > mostPlaces {
		oldest := max(slices.IndexFunc(o.Places, func(p Place) bool { return p.ID != o.Followed }), 0)
		o.Places = slices.Delete(o.Places, oldest, oldest+1)
	}
}

// MayBeReplaced reports that a standby could be promoted while this cluster's callers still get answers.
func (t *Table) MayBeReplaced() bool { return t.Own.Followed != "" && !t.Stopped() }

// WasActiveAt returns a time by which no other cluster had replaced this one.
func (t *Table) WasActiveAt() int64 { return max(t.Own.LookedAt, t.PromotedAt) }

// BackupFollowedBy returns the id of this cluster's backup that a source follows, if that is later word than the table has.
func (t *Table) BackupFollowedBy(self string, s *Source) string {
	if theirs := s.Table.Standby; theirs != nil && theirs.Active == self && t.Standby == nil && s.AsOf > t.Own.LookedAt {
		return theirs.Backup.ID
	}
	return ""
}
