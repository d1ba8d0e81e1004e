// Package region is what a cluster knows that it lacks of other clusters' events, and whether it takes any of its own.
//
// Clusters that stand in for each other take turns. Each promotion begins a term, in which one of them is active. They never talk:
// all that one knows of another it has read in a backup. Times are Unix milliseconds. docs/formats/backup.md has the stored form.
package region

import (
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"example.com/velocity/internal/model/limits"
)

const (
	// ClocksAgree is how far apart any two clocks may be, in milliseconds like all times of a Table.
	ClocksAgree = int64(limits.ClocksAgree / time.Millisecond)
	// DatedAhead is how many milliseconds after a moment an event that was acknowledged by then may be dated.
	DatedAhead = int64(limits.DatedAhead / time.Millisecond)
	// Whole stands for a time where nothing is lacking.
	Whole = math.MaxInt64
)

// A Table is part of the cluster map. Its zero value is that of an active cluster that lacks nothing.
// It is read-only once shared, so changes are made to a Clone.
type Table struct {
	// Line is the first of the clusters that take turns with this one, or empty if that is this one.
	Line       string `json:"line,omitempty"`
	Term       uint64 `json:"term,omitempty"`           // the latest that it knows of
	PromotedAt int64  `json:"promoted_at_ms,omitempty"` // when this cluster last was
	// HandedOnAt is when this standby last restored an active cluster that lacked nothing of its last term.
	HandedOnAt int64 `json:"handed_on_at_ms,omitempty"`
	// PromotedPast is the id of the backup that had to be marked then.
	PromotedPast string `json:"promoted_past,omitempty"`

	Standby *Standby `json:"standby,omitempty"` // nil while it is active
	Gaps    []Gap    `json:"gaps,omitempty"`    // one for each other cluster, closed ones too
	Fence   Fence    `json:"fence,omitzero"`

	Own   Own   `json:"own,omitzero"`
	Lease Lease `json:"lease,omitzero"` // from cluster version 3 on; a standby has its source's
	// ListsBreaks is true from cluster version 3 on. Breaks then has those of all the cluster's shards.
	ListsBreaks bool   `json:"lists_breaks,omitempty"`
	Breaks      Breaks `json:"breaks,omitempty"`
	// UpgradedAt is when it began to list them, or zero if it has since it was founded. Any earlier time may lie in a break.
	UpgradedAt int64 `json:"upgraded_at_ms,omitempty"`

	Positions Positions `json:"positions,omitzero"`
	LoadedAt  int64     `json:"loaded_at_ms,omitempty"` // when a restore last added to what it has
}

// A Standby refuses events, and lacks those that the active cluster has taken lately.
type Standby struct {
	// Active is the cluster whose term it is. A demoted one names itself, and one that has yet to restore anything none.
	Active string `json:"active,omitempty"`
	// AsOf is a time by which it has every event that was acknowledged anywhere, but for the Gaps. It is zero until it has loaded a backup.
	AsOf int64 `json:"as_of_ms,omitempty"`
	// Backup is the active cluster's, in which a promotion leaves its Mark.
	Backup Place `json:"backup,omitzero"`
	// Final says that the active cluster has been demoted, and that this one has all its events.
	Final bool `json:"final,omitempty"`
	// ActiveHasErased counts this cluster's tombstones that the active one has restored. It is nil unless that restores them.
	ActiveHasErased *int `json:"active_has_erased,omitempty"`
}

// A Place says where a backup is.
type Place struct {
	URL string `json:"url"`
	ID  string `json:"id"`
}

// A Gap says that the cluster has the events that another acknowledged by AsOf, and may lack those from then until Until.
type Gap struct {
	Cluster string `json:"cluster"` // empty if nobody knows which
	Term    uint64 `json:"term,omitempty"`
	AsOf    int64  `json:"as_of_ms"` // zero if it may lack any
	Until   int64  `json:"until_ms"`
	// Replaced says that a promotion left it, so that AsOf stays until it closes. Broken says that the replaced cluster has had
	// a break since then, so that its final backup can't close it. Only a table that lists breaks has these two.
	Replaced bool `json:"replaced,omitempty"`
	Broken   bool `json:"broken,omitempty"`
	// Restoring says that Until will be the end of a restore which is under way, or was killed.
	Restoring bool `json:"restoring,omitempty"`
	// Regained is the Until that it had when that cluster's final backup closed it, here or elsewhere.
	Regained int64 `json:"regained_ms,omitempty"`
	// Waived says that an operator's word closed it, so its events may still arrive.
	Waived bool `json:"waived,omitempty"`
	// Late says that this is a loss which was found some time after it happened, so a final backup since then may lack its events.
	Late bool `json:"late,omitempty"`
}

// Open reports whether any events may be lacking.
func (g Gap) Open() bool { return g.AsOf < g.Until }

// Source returns the cluster that took the events. The name of a loss or a lost round only starts with that.
func (g Gap) Source() string {
	if i := strings.IndexAny(g.Cluster, "/@"); i >= 0 {
		return g.Cluster[:i]
	}
	return g.Cluster
}

// End returns the time from which no event that is lacking can be dated.
func (g Gap) End() int64 { return g.Until + DatedAhead }

// A Fence follows a change that makes callers' earlier maps wrong. It is a change of the definitions that changes nothing,
// by the end of which replicas refuse those callers, and have logged all that they took from them.
type Fence struct {
	Wanted  bool   `json:"wanted,omitempty"`  // until it has ended
	Version uint32 `json:"version,omitempty"` // of the definitions that began it, or zero until some have
}

// NewActive returns the table of a cluster that is founded to take events.
func NewActive() Table { return Table{ListsBreaks: true, Positions: Positions{Trusted: true}} }

// NewStandby returns the table of a cluster that is founded as a standby.
func NewStandby() Table {
	return Table{Standby: new(Standby), ListsBreaks: true, Positions: Positions{Trusted: true}}
}

// Clone returns a copy that shares nothing.
func (t *Table) Clone() Table {
	c := *t
	c.Own.Places, c.Own.Followed = slices.Clone(t.Own.Places), slices.Clone(t.Own.Followed)
	c.Gaps, c.Positions.Backups = slices.Clone(t.Gaps), slices.Clone(t.Positions.Backups)
	c.Positions.WholeFrom = maps.Clone(t.Positions.WholeFrom)
	if t.Standby != nil {
		c.Standby = new(*t.Standby)
	}
	return c
}

// Stopped reports that no event can be stored any more, and that the logs have all that were.
func (t *Table) Stopped() bool { return t.Standby != nil && !t.Fence.Wanted }

// HasRestored reports whether the log may have events that arrived long before they were logged.
func (t *Table) HasRestored() bool {
	return len(t.Gaps)+len(t.Positions.Backups) > 0 || t.LoadedAt != 0
}

// FollowedUntil returns the time before which events may have reached the cluster as a standby, or zero if it never was one.
func (t *Table) FollowedUntil(now int64) int64 {
	switch {
	case t.Standby != nil:
		return now + DatedAhead
	case t.PromotedAt != 0:
		return t.PromotedAt + DatedAhead
	}
	return 0
}

// HasUntil returns a time by which the cluster has every acknowledged event that a window with this start can hold.
// It returns Whole if it has them all, and zero if it can't vouch for any.
func (t *Table) HasUntil(windowStart int64) int64 {
	until := int64(Whole)
	if t.Standby != nil {
		until = t.Standby.AsOf
	}
	for _, g := range t.Gaps {
		if g.Restoring || g.Open() && windowStart < g.End() {
			until = min(until, g.AsOf)
		}
	}
	return until
}

// Age returns that of a value which has every event until some time, by another cluster's clock.
func Age(until, now int64) time.Duration {
	return time.Duration(max(now-until, 0)+ClocksAgree) * time.Millisecond
}

// GapsEnd returns the latest End of an open gap, or zero.
func (t *Table) GapsEnd() (end int64) {
	for _, g := range t.Gaps {
		if g.Open() {
			end = max(end, g.End())
		}
	}
	return end
}

// IsRestoring reports that some gap has no end yet.
func (t *Table) IsRestoring() bool {
	return slices.ContainsFunc(t.Gaps, func(g Gap) bool { return g.Restoring })
}

// CloseGaps takes an operator's word that the lacking events have been imported, or are gone for good.
func (t *Table) CloseGaps(now int64) {
	for i := range t.Gaps {
		g := &t.Gaps[i]
		if g.Restoring {
			g.Until = max(g.Until, now) // as far as a standby has taken it to reach
		}
		waived := g.Waived || g.Open()
		g.close()
		g.Waived = waived
	}
}

func (g *Gap) close() {
	g.AsOf, g.Restoring, g.Broken, g.Waived = max(g.AsOf, g.Until), false, false, false
}

// IsOfPromotion reports whether a promotion left one of the table's gaps. One that lists no breaks can't tell those from a restore's.
func (t *Table) IsOfPromotion(g Gap) bool {
	return g.Replaced || !t.ListsBreaks && t.Term > 0 && g.Cluster == g.Source()
}

// GapOf returns another cluster's gap, or an empty one.
func (t *Table) GapOf(cluster string) Gap {
	if g := t.findGap(cluster); g != nil {
		return *g
	}
	return Gap{}
}

func (t *Table) findGap(cluster string) *Gap {
	if i := slices.IndexFunc(t.Gaps, func(g Gap) bool { return g.Cluster == cluster }); i >= 0 {
		return &t.Gaps[i]
	}
	return nil
}

// gap returns a cluster's gap, which is empty if it is new.
func (t *Table) gap(cluster string) *Gap {
	if t.findGap(cluster) == nil {
		t.Gaps = append(t.Gaps, Gap{Cluster: cluster})
	}
	return t.findGap(cluster)
}
