package control

import (
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/region"
)

// changeRole is editTable for an edit that holds only in the sender's term.
func (b *Basis) changeRole(m *cluster.Map, edit func(*region.Table)) (*cluster.Map, error) {
	if b.Incarnation == m.Incarnation() && b.Term != m.Coverage.Term {
		return nil, refuse("some cluster was promoted meanwhile; run the command again if you still mean it")
	}
	return b.editTable(m, edit)
}

// Demote makes the cluster a standby.
type Demote struct{ Basis }

// Apply implements Change.
func (c *Demote) Apply(m *cluster.Map, now int64) (*cluster.Map, error) {
	return c.changeRole(m, func(t *region.Table) { t.Demote(m.ID, now) })
}

// NameFinalBackup says which backup will have all the events of a demoted cluster.
type NameFinalBackup struct {
	Basis
	Place region.Place `json:"final_backup"`
}

// Apply implements Change.
func (c *NameFinalBackup) Apply(m *cluster.Map, _ int64) (*cluster.Map, error) {
	return c.changeRole(m, func(t *region.Table) { t.NameFinalBackup(m.ID, c.Place) })
}

// Yield makes the cluster a standby of another that has been promoted past it.
type Yield struct {
	Basis
	To region.Mark `json:"yield"`
}

// Apply implements Change.
func (c *Yield) Apply(m *cluster.Map, now int64) (*cluster.Map, error) {
	return c.editTable(m, func(t *region.Table) { t.Yield(m.ID, c.To, now) })
}

// Promote makes a standby active.
type Promote struct {
	Basis
	Past    *region.Mark `json:"yield,omitempty"`   // another cluster's promotion, if this one is forced past it
	Claimed bool         `json:"claimed,omitempty"` // the standby has claimed its source's final backup
}

// Apply implements Change.
func (c *Promote) Apply(m *cluster.Map, now int64) (*cluster.Map, error) {
	if c.Incarnation == m.Incarnation() && m.Coverage.Standby == nil && m.Coverage.Term > c.Term {
		return nil, nil
	}
	return c.changeRole(m, func(t *region.Table) {
		if c.Past != nil {
			t.Yield(m.ID, *c.Past, now)
		}
		t.Promote(m.ID, c.Claimed, now)
	})
}

// SetLease says where the cluster's lease is, or with an empty URL that it has none.
type SetLease struct {
	Basis
	URL string `json:"url"`
}

// Apply implements Change.
func (c *SetLease) Apply(m *cluster.Map, now int64) (*cluster.Map, error) {
	return c.changeRole(m, func(t *region.Table) {
		if c.URL != t.Lease.URL {
			t.Lease = region.Lease{URL: c.URL, Since: max(now, t.Lease.Since+1)}
		} else if resumed := t.Breaks.LastEnd(); c.URL == "" && t.Lease.Since <= resumed { // it may have forgotten one, which is off too
			t.Lease.Since = max(now, resumed+1)
		}
	})
}

// NoteBackup records a place that the cluster is backed up to.
type NoteBackup struct {
	Basis
	Place region.Place `json:"wrote"`
}

// Apply implements Change.
func (c *NoteBackup) Apply(m *cluster.Map, _ int64) (*cluster.Map, error) {
	if err := c.check(m); err != nil || slices.Contains(m.Coverage.Own.Places, c.Place) {
		return nil, err
	}
	return changeOwn(m, func(o *region.Own) { o.Add(c.Place) }), nil
}

// NoteStandby records that the source of a backup follows the cluster.
type NoteStandby struct {
	Basis
	Source    region.Source `json:"followed_by"`
	HasErased *int          `json:"has_erased,omitempty"` // how many of the cluster's tombstones the source has restored
}

// Apply implements Change.
func (c *NoteStandby) Apply(m *cluster.Map, now int64) (*cluster.Map, error) {
	f := m.Coverage.AsFollower(m.ID, &c.Source, now)
	if err := c.check(m); err != nil || f == nil {
		return nil, err
	}
	if c.HasErased != nil {
		f.Erased = *c.HasErased
	}
	return changeOwn(m, func(o *region.Own) { o.NoteFollower(*f) }), nil
}

// DropStandbys says that no standby follows the cluster any more.
type DropStandbys struct{ Basis }

// Apply implements Change.
func (c *DropStandbys) Apply(m *cluster.Map, now int64) (*cluster.Map, error) {
	if err := c.check(m); err != nil {
		return nil, err
	}
	return ForgetStandbys(m, now+region.ClocksAgree), nil
}
