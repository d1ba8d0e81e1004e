package feature

import (
	"example.com/velocity/internal/model/missing"
	"example.com/velocity/internal/model/routing"
)

// A Rollout says how far the shards are in taking a version of the definitions, and which shard has which keys meanwhile.
// It knows nothing of features.
type Rollout struct {
	// Backfilling says that shards have yet to stop taking events under earlier versions,
	// and to replay their logs for new groups.
	Backfilling bool  `json:"backfilling,omitempty"`
	Progress    uint8 `json:"progress,omitempty"` // percent of that; it changes within a version
	// Resumes is the version before, if this one goes on with its backfill, and only adds a fence.
	Resumes uint32 `json:"resumes,omitempty"`

	// Respelled is the time before which events may have the first release's spellings of emails and networks, or zero.
	Respelled int64 `json:"respelled_ms"`
	// Refilling says that shards have yet to make up for the copies that releases before 0.3 left out.
	Refilling bool `json:"refilling"`

	// Routing says which shard has which keys, and where they are moving.
	Routing routing.Routing `json:"routing,omitzero"`

	Lineage
	// Fenced is a version before which calls are refused, although the groups that needed that have been renewed.
	Fenced uint32 `json:"fenced,omitempty"`
	// RenewedFor names the shards' requests that this version grants.
	RenewedFor []uint64 `json:"renewed_for,omitempty"`
	// RenewedIn is the latest version that granted any. Every accepted risk leads to one.
	RenewedIn uint32 `json:"renewed_in,omitempty"`
	// RenewedBy is a time by which that version's backfill had ended. It is zero until then, and before cluster version 4.
	RenewedBy int64 `json:"renewed_by_ms,omitempty"`
}

// Resharding reports that keys are moving between shards. The definitions are Backfilling until that has ended.
func (r *Rollout) Resharding() bool { return r.Routing.Step != routing.Still }

// Respelling reports that the upgrade has yet to be dated.
func (r *Rollout) Respelling() bool { return r.Respelled == notYet }

// respelledBy returns Respelled, with an upgrade that is over by now.
func (r *Rollout) respelledBy(now int64) int64 { return min(r.Respelled, now+missing.DerivedSlack) }

// These methods change the Rollout of a version that nobody else has yet.

// beginMovingKeys has the keys go from one table to another, from a version on.
func (r *Rollout) beginMovingKeys(from, to routing.Table, version uint32) {
	r.Routing.Ranges, r.Routing.Target = from, to
	r.Routing.Step, r.Routing.Began = routing.Sending, version
}

// advanceKeys takes any move of keys one step further in a version, once the shards have ended their work for the former.
func (r *Rollout) advanceKeys(former, version uint32) {
	if r.Resharding() {
		r.Routing.Advance(version)
		r.Fenced = former
	}
}

// renew makes a version the one that grants some shards' requests. Calls before fence are refused.
func (r *Rollout) renew(version, fence uint32, requests []uint64) {
	r.Progress, r.Fenced = 0, fence
	r.RenewedIn, r.RenewedFor, r.RenewedBy = version, requests, 0
	r.Routing.ForgetOrigins()
	if r.Routing.Restart(version) { // a taker may have lost rows
		r.Fenced = version
	}
}
