package control

import (
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/model/version"
)

// AddNode makes a node a member.
type AddNode struct {
	Name string `json:"name"`
	Addr string `json:"addr"`
	Zone string `json:"zone,omitempty"`
}

// Apply implements Change.
func (c *AddNode) Apply(m *cluster.Map, _ int64) (*cluster.Map, error) {
	return Join(m, c.Name, c.Addr, c.Zone)
}

// SetDeparture drains, undrains, removes or replaces a node.
type SetDeparture struct {
	Name   string            `json:"name"`
	How    cluster.Departure `json:"how,omitempty"`
	Heir   string            `json:"heir,omitempty"`   // is offered the node's seats first
	Onward bool              `json:"onward,omitempty"` // also removes the nodes whose names end in higher numbers

	nodes     Survey
	wasMember bool
}

// See implements Surveyor.
func (c *SetDeparture) See(m *cluster.Map, nodes Survey) {
	c.nodes = nodes
	c.wasMember = m.NodeNamed(c.Name) != nil
}

// Apply implements Change.
func (c *SetDeparture) Apply(m *cluster.Map, _ int64) (*cluster.Map, error) {
	next, err := c.depart(m)
	if next == nil || c.How == cluster.Staying {
		return next, err
	}
	for _, n := range next.Nodes {
		if n == *m.Node(n.ID) {
			continue
		}
		if err := checkSeatsWithout(&n, m, next, c.nodes); err != nil {
			return nil, err
		}
	}
	if err := checkRoom(m, next, c.nodes); err != nil {
		return nil, err
	}
	return next, nil
}

func (c *SetDeparture) depart(m *cluster.Map) (*cluster.Map, error) {
	switch {
	case c.Onward:
		return RemoveOnward(m, c.nodes, c.Name)
	case c.wasMember && m.NodeNamed(c.Name) == nil && c.How == cluster.Removing:
		return nil, nil // it held nothing, and is gone already
	}
	return Depart(m, c.nodes, c.Name, c.How, c.Heir)
}

// SetShards fixes the number of shards. With zero, their number follows the nodes.
type SetShards struct {
	Count int `json:"count"`

	nodes Survey
}

// See implements Surveyor.
func (c *SetShards) See(_ *cluster.Map, nodes Survey) { c.nodes = nodes }

// Apply implements Change.
func (c *SetShards) Apply(m *cluster.Map, _ int64) (*cluster.Map, error) {
	next := FixShards(m, c.Count)
	if next == nil {
		return nil, nil
	}
	if err := CheckShards(m, c.Count, memorySeatsIn(m, c.nodes)); err != nil {
		return nil, err
	}
	if err := checkRoom(m, next, c.nodes); err != nil {
		return nil, err
	}
	return next, nil
}

const howToConsent = "add --yes, or ?yes=true in the admin API"

// ApplyFeatures announces a feature file's definitions. Without consent, it refuses a file that would lose history or fill a disk.
type ApplyFeatures struct {
	File    []byte `json:"file"`
	Consent bool   `json:"consent,omitempty"`
	// IfVersion, unless it is nil, is the FileVersion that the cluster's features must have.
	IfVersion *uint32 `json:"if_version,omitempty"`

	nodes Survey
}

// See implements Surveyor.
func (c *ApplyFeatures) See(_ *cluster.Map, nodes Survey) { c.nodes = nodes }

// Apply implements Change.
func (c *ApplyFeatures) Apply(m *cluster.Map, now int64) (*cluster.Map, error) {
	wanted, err := featurefile.Parse("the feature file", c.File)
	if err != nil {
		return nil, refuse("%v", err)
	}
	if c.IfVersion != nil && !m.LatestFeatures().Matches(wanted) { // if they match, this change may be what altered the version
		if err := CheckFileVersion(m, *c.IfVersion); err != nil {
			return nil, err
		}
	}
	next, err := ChangeFeatures(m, wanted)
	if losses := feature.Compare(m.LatestFeatures(), wanted).Losses(); err == nil && losses != "" && !c.Consent {
		return nil, refuse("the file %s; if you mean that, %s", losses, howToConsent)
	}
	if next != nil && !c.Consent {
		if err := checkRoomToBackfill(next, c.nodes); err != nil {
			return nil, err
		}
	}
	Rewind(next, now)
	return next, err
}

// CheckFileVersion refuses unless the features that were applied last have some FileVersion.
func CheckFileVersion(m *cluster.Map, expected uint32) error {
	if present := m.LatestFeatures().FileVersion(); present != expected {
		return refuse(`the cluster's features are at version %d, not %d; redo your edit on what "velocity features show" prints now`, present, expected)
	}
	return nil
}

// Upgrade makes the nodes' newest cluster version the active one.
type Upgrade struct {
	speaks map[cluster.NodeID]version.Cluster
}

// See implements Surveyor.
func (c *Upgrade) See(_ *cluster.Map, nodes Survey) { c.speaks = nodes.Speaks() }

// Apply implements Change.
func (c *Upgrade) Apply(m *cluster.Map, now int64) (*cluster.Map, error) {
	next, err := FinishUpgrade(m, c.speaks)
	if next != nil && m.Active < version.Fourth && next.Active >= version.Fourth {
		dateDoubtfulLifetimes(m, next, now)
		flagHole(m, next, now)
	}
	return next, err
}

// AddTombstones stores one batch of an erasure.
type AddTombstones struct {
	Tombstones event.TombstoneList `json:"tombstones"`
}

// Apply implements Change.
func (c *AddTombstones) Apply(m *cluster.Map, _ int64) (*cluster.Map, error) {
	return Erase(m, c.Tombstones)
}

// noteSlack allows for a gap that ends in the future, as that of a new network does, and for clocks that differ.
const noteSlack = 5 * time.Minute

// ErrOvertaken refuses a NoteHistory that would reopen a gap, or end a later restore.
var ErrOvertaken = refuse("a restore has ended or a gap was closed since the note was made")

// NoteHistory has the arguments of TakeNote.
type NoteHistory struct {
	Note
	Completes uint32 `json:"completes,omitempty"`
	// Settled is that of the definitions that the sender went by.
	Settled uint64 `json:"settled,omitempty"`
}

// Apply implements Change.
func (c *NoteHistory) Apply(m *cluster.Map, now int64) (*cluster.Map, error) {
	if max(c.End(), c.Tombstones.Newest()) > now+noteSlack.Milliseconds() { // a feature would be unavailable, or an identifier uncounted, until then
		return nil, refuse("the note has a time in the future")
	}
	next, err := TakeNote(m, c.Note, c.Completes, now)
	if next != nil && c.Settled != m.Features.Settled {
		return nil, ErrOvertaken
	}
	return next, err
}

// NoteTopics records the ids of the Kafka topics that consumers read.
type NoteTopics cluster.Topics

// Apply implements Change.
func (c *NoteTopics) Apply(m *cluster.Map, _ int64) (*cluster.Map, error) {
	next := m.Next()
	if next.Topics = m.Topics.With(cluster.Topics(*c)); slices.Equal(next.Topics, m.Topics) {
		return nil, nil
	}
	return next, nil
}
