package rollout

import (
	"encoding/json"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/delivery"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/membership"
)

// A Document is the feature definitions, or on the control shard the cluster map, as the log has them.
type Document struct {
	JSON    json.RawMessage `json:"document,omitempty"`
	Version uint64          `json:"document_version"`
}

// A Rollout is one replica's part in changes of the definitions.
type Rollout struct {
	*core.Core
	// PassRows is how many rows one pass of a backfill offers. Zero is the default.
	PassRows int
	// MarkedFor is how long the log keeps a call's marks.
	MarkedFor time.Duration
	// Tombstones are the state's, which on the control shard come with the maps.
	Tombstones Tombstones

	member   membership.View
	leader   Leader
	node     delivery.Node
	replica  Replica
	document *Document
	backfill *Backfill

	// Its attempts at the fence and at its marker:
	inUse   uint32 // the newest definitions that the map has given to coordinators
	since   time.Duration
	triedAt time.Duration

	replayer         *replayer
	carrier          *carrier
	markedAt         time.Duration
	breaksReportedAt time.Duration

	checkedFor uint64 // see hasLedSince

	// Its reports:
	version     uint32 // of the definitions that it reports
	appliedBy   uint64 // an entry at or after theirs
	reported    Report
	newsAt      time.Duration // when that changed
	reportedAt  time.Duration
	requestedAt time.Duration

	// On the control shard:
	reports    map[cluster.ShardID]Report // the furthest from each shard
	refilled   map[cluster.ShardID]bool
	proposedAt time.Duration
	forkMet    bool // see RecordFork
}

// A Leader proposes changes of the logged state one at a time, as a membership.Member does.
type Leader interface {
	Changing() bool
	ProposeInTurn(data []byte) (proposed bool)
}

// A Replica says how far its other parts have come.
type Replica interface {
	// DeliveredThrough reports to a leader that every other shard has its share of the rows up to an entry.
	DeliveredThrough(index uint64) bool
	ErasuresCaughtUp() bool
}

// New returns a Rollout. Its owner loads and saves the document and the backfill, and only the Rollout changes them.
func New(c *core.Core, document *Document, backfill *Backfill, member *membership.Member, node delivery.Node, replica Replica) *Rollout {
	return &Rollout{
		Core: c, member: member.View(), leader: member, node: node, replica: replica, document: document, backfill: backfill,
		reports: map[cluster.ShardID]Report{}, refilled: map[cluster.ShardID]bool{},
	}
}

// ApplyDocument takes only a later version, so of two proposals made from one version the first wins.
// After an accepted risk it takes only an entry.Renewal.
// If it reports true, the owner must put the document into effect.
func (r *Rollout) ApplyDocument(kind byte, body *codec.Reader) (replaced bool) {
	version := body.Uvarint()
	document, tombstones := splitDocument(r.document.whole(body.Rest()), r.Tombstones.Sequence())
	if version <= r.document.Version || !json.Valid(document) || kind != entry.Renewal && r.member.State().Risk != 0 {
		return false
	}
	*r.document = Document{document, version}
	r.Tombstones.Set(tombstones)
	if r.member.State().Risk != 0 && r.Shard != cluster.Control {
		r.backfill.Complete.LossIn = uint32(version)
	}
	return true
}

// Adopted follows the owner's putting an entry's document into effect, in the place of the former definitions.
func (r *Rollout) Adopted(former *feature.Set, index uint64) {
	if r.Defs == nil {
		return
	}
	b, before := r.backfill, *r.backfill
	// An accepted risk may have lost the entry that logged the document's fence.
	*b = Backfill{Fence: max(b.Fence, r.Defs.Fence()), KeptFrom: b.KeptFrom, Refill: b.Refill, Arrivals: b.Arrivals, Complete: b.Complete, Breaks: b.Breaks, Carrying: b.Carrying, Undone: b.Undone}
	if !r.Defs.DescendsFrom(b.Complete.LossIn) { // these have recorded it again
		b.Complete.LossIn = r.Defs.Version
	}
	if former != nil { // not by its Retention, which a log from an earlier release may fall short of
		b.KeptFrom = max(b.KeptFrom, r.Time-former.Reach()-entry.ExpirySlack+keptSlack)
	}
	b.AlikeFrom, b.Fillings = before.alikeFromAfter(former, r.Defs, r.Time), before.fillingsAfter(r.Defs, index, r.Time)
	if b.ShorterBefore = before.ShorterBefore; former != nil && r.Defs.Retention() > former.Retention() {
		b.ShorterBefore = max(b.ShorterBefore, entry.Horizon(r.Time)-former.Retention())
	}
	if former != nil && r.Defs.Resumes == former.Version {
		b.Through, b.Gap = before.Through, before.Gap
	}
	r.followRouting(former, &before, index)
}
