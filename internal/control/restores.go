package control

import (
	"cmp"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/region"
)

// BeginRestore has the cluster flag what a backup shows it to lack.
type BeginRestore struct {
	GoBack
	Source     region.Source `json:"begin"`
	LostRounds []region.Gap  `json:"lost_rounds,omitempty"`
}

// Apply implements Change.
func (c *BeginRestore) Apply(m *cluster.Map, now int64) (*cluster.Map, error) {
	return c.editTable(m, func(t *region.Table) {
		t.BeginRestore(m.ID, &c.Source, now)
		c.goBack(t, m.ID)
		t.NoteLostRounds(c.LostRounds...)
	})
}

// AdvanceRestore records how far the cluster has loaded some backups.
type AdvanceRestore struct {
	Basis
	Positions []region.Position `json:"positions,omitempty"`
	From      int64             `json:"from_ms,omitempty"`      // the time of the earliest events that the restore loads
	Retention int64             `json:"retention_ms,omitempty"` // the cluster's, while it loaded them
	Trusted   bool              `json:"trusted,omitempty"`      // the Positions were reached from trusted ones
	Loaded    bool              `json:"loaded,omitempty"`       // events were loaded on the way to them
}

// Apply implements Change.
func (c *AdvanceRestore) Apply(m *cluster.Map, now int64) (*cluster.Map, error) {
	return c.advance(m, now, func(*region.Table) {})
}

// advance is editTable that first moves the positions on, unless the cluster has come to need events that the restore passed over.
func (c *AdvanceRestore) advance(m *cluster.Map, now int64, then func(*region.Table)) (*cluster.Map, error) {
	switch err := c.checkLoaded(m); {
	case err != nil:
		return nil, err
	case c.Retention != 0 && c.Retention < m.LatestFeatures().Retention():
		return nil, refuse("a window was lengthened while events were loaded")
	case c.Retention != 0 && c.From < m.Coverage.InIncarnation(m.ID, c.Incarnation).Positions.From:
		return nil, refuse("the cluster came to need earlier events while these were loaded")
	}
	return c.editTable(m, func(t *region.Table) {
		if c.Positions != nil {
			t.BeforeAdvance(c.Loaded, now)
		}
		for _, p := range c.Positions {
			t.Positions.Advance(c.Incarnation, p)
			t.Positions.From = max(t.Positions.From, c.From)
			t.Positions.Trusted = t.Positions.Trusted && c.Trusted
		}
		then(t)
	})
}

// EndRestore says that the cluster has all of a backup.
type EndRestore struct {
	AdvanceRestore
	Source    region.Source  `json:"end"`
	HasErased *int           `json:"has_erased,omitempty"` // how many of the cluster's tombstones the source has restored
	Topics    cluster.Topics `json:"topics,omitempty"`     // the source's
}

// Apply implements Change.
func (c *EndRestore) Apply(m *cluster.Map, now int64) (*cluster.Map, error) {
	next, err := c.advance(m, now, func(t *region.Table) {
		t.EndRestore(m.ID, &c.Source, now)
		t.CloseOwnLosses(m.ID, &c.Source)
		if c.HasErased != nil && t.Standby != nil && t.Standby.Active == c.Source.Cluster {
			t.Standby.ActiveHasErased = c.HasErased
		}
	})
	if topics := c.topicsAfter(m); err == nil && !slices.Equal(topics, m.Topics) {
		next = cmp.Or(next, m.Next())
		next.Topics = topics
	}
	return next, err
}

// topicsAfter prefers the ids of the cluster that took events last.
func (c *EndRestore) topicsAfter(m *cluster.Map) cluster.Topics {
	switch {
	case slices.Equal(c.Topics, m.Topics):
		return m.Topics
	case m.Coverage.TakesFeaturesOf(m.ID, &c.Source):
		return m.Topics.With(c.Topics)
	}
	return m.Topics.With(c.Topics.Beyond(m.Topics))
}

// TakeFeatures has a standby take its source's definitions, as FollowFeatures says.
type TakeFeatures struct {
	Basis
	Definitions *feature.Set `json:"definitions"`
	// Replaces is the version of the standby's definitions that the sender went by. Once that has moved, nothing changes.
	Replaces uint32 `json:"replaces"`
}

// Apply implements Change.
func (c *TakeFeatures) Apply(m *cluster.Map, now int64) (*cluster.Map, error) {
	if c.Definitions == nil || c.Replaces != m.LatestFeatures().Version {
		return nil, nil
	}
	return FollowFeatures(m, c.Definitions, now)
}

// LowerGaps closes those of a standby's gaps that its source doesn't have.
type LowerGaps struct {
	Basis
	To Ceiling `json:"ceiling"`
}

// Apply implements Change.
func (c *LowerGaps) Apply(m *cluster.Map, _ int64) (*cluster.Map, error) {
	if err := c.checkLoaded(m); err != nil {
		return nil, err
	}
	return c.To.lower(m)
}

// RegainTrust has restores load their backups again, so that the positions which they then reach can be trusted.
type RegainTrust struct{ Basis }

// Apply implements Change.
func (c *RegainTrust) Apply(m *cluster.Map, now int64) (*cluster.Map, error) {
	return c.editTable(m, func(t *region.Table) { t.Positions.RegainTrust(now) })
}

// GoBack says that the cluster may have lost any event before a time.
type GoBack struct {
	Basis
	Before int64 `json:"rewind_ms,omitempty"`
}

// Apply implements Change.
func (c *GoBack) Apply(m *cluster.Map, _ int64) (*cluster.Map, error) {
	return c.editTable(m, func(t *region.Table) { c.goBack(t, m.ID) })
}

func (c *GoBack) goBack(t *region.Table, self string) {
	if c.Before > t.Positions.From {
		t.GoBack(self, c.Before)
	}
}

// NoteLostRounds records the gaps that lost rounds of the cluster's own backup leave.
type NoteLostRounds struct {
	Basis
	Gaps []region.Gap `json:"lost_rounds"`
}

// Apply implements Change.
func (c *NoteLostRounds) Apply(m *cluster.Map, _ int64) (*cluster.Map, error) {
	return c.editTable(m, func(t *region.Table) { t.NoteLostRounds(c.Gaps...) })
}
