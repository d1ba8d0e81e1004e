package cluster

import (
	"fmt"
	"maps"
	"slices"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/model/routing"
)

// A shard that goes on after an accepted risk leaves a region.Gap, as if another cluster had taken the events that it may lack.
// So values, exports and backups show the loss as they do a forced promotion's. A Loss says more of that gap.

const (
	// Unproven is the AsOf of a loss that may have taken events of any age.
	Unproven = region.Unproven
	// AnyShard is the Shard of a loss that was reported without one.
	AnyShard = Control
)

// A Loss is what an accepted risk may have taken from one shard.
type Loss struct {
	Shard ShardID `json:"shard"`
	// AsOf is a time by which the shard still has all that it had acknowledged.
	AsOf int64 `json:"as_of_ms"`
	// Map and Definitions are the first versions that follow it.
	Map         uint64 `json:"map"`
	Definitions uint32 `json:"definitions"`
	// Granted names the requests that were granted with it.
	Granted []uint64 `json:"granted,omitempty"`
	// Follows is the RenewedIn of the definitions before it.
	Follows uint32 `json:"follows,omitempty"`
	// Keys are the shard's. Others lack nothing, but in groups that were Unfilled or came later: those are filled from all shards' logs.
	Keys     routing.Spans   `json:"keys,omitempty"`
	Unfilled event.GroupMask `json:"unfilled,omitempty"`
	// Regaining says that the other shards have yet to offer what their logs have of its keys.
	Regaining bool `json:"regaining,omitempty"`
}

// Losses has each under the name of its gap.
type Losses map[string]Loss

// IsOf reports whether the loss may be a shard's.
func (l *Loss) IsOf(id ShardID) bool { return l.Shard == id || l.Shard == AnyShard }

// Keepers returns the table by which shards have all the rows of their keys. A taker does so only once its giver has stopped.
func (m *Map) Keepers(defs *feature.Set) routing.Table {
	switch r := &defs.Routing; {
	case r.Step == routing.Leaving:
		return r.Target
	case r.Ranges != nil:
		return r.Ranges
	}
	return routing.Even(m.FirstShards)
}

// AddLoss has a map that isn't shared yet say that a shard may lack what it acknowledged between two times.
// Its Upcoming definitions must be those that grant the shard's request.
func (m *Map) AddLoss(id ShardID, asOf, until int64, granted ...uint64) {
	defs := m.Upcoming
	l := Loss{Shard: id, AsOf: asOf, Map: m.Version, Definitions: defs.Version, Keys: routing.AllKeys, Regaining: len(m.Shards) > 1}
	if id != AnyShard {
		l.Keys = m.Keepers(defs).SpansOf(id)
	}
	l.Granted, l.Follows = granted, m.Features.RenewedIn
	l.Unfilled, _ = defs.Unfilled()
	defs.Backfilling = defs.Backfilling || l.Regaining
	m.record(l, until)
}

// NoteFoundLate follows AddLoss, and says that the loss may be from a time when the cluster was active.
func (m *Map) NoteFoundLate() {
	t := &m.Coverage
	t.Gaps[len(t.Gaps)-1].Late = t.Standby != nil && t.HasBeenActive()
}

// HasOpenLoss reports whether any has a gap that no operator has closed.
func (m *Map) HasOpenLoss() bool {
	return slices.ContainsFunc(m.Coverage.Gaps, func(g region.Gap) bool { return g.Open() && m.Losses[g.Cluster].AsOf != 0 })
}

// Answer reports whether a loss was recorded for a request that followed some definitions. One that release 0.5 recorded
// on behalf of a leader of 0.4 names no request.
func (ls Losses) Answer(request uint64, after uint32) bool {
	for _, l := range ls {
		if slices.Contains(l.Granted, request) || l.Granted == nil && l.Definitions > after {
			return true
		}
	}
	return false
}

func (m *Map) record(l Loss, until int64) {
	name := fmt.Sprintf("%s/%d/%d", m.ID, l.Definitions, l.Shard)
	losses := Losses{}
	maps.Copy(losses, m.Losses)
	losses[name] = l
	m.Losses, m.Coverage = losses, m.Coverage.Clone()
	m.Coverage.Gaps = append(m.Coverage.Gaps, region.Gap{Cluster: name, AsOf: l.AsOf, Until: max(until, l.AsOf) + region.ClocksAgree})
}

func (ls Losses) regained() Losses {
	next := maps.Clone(ls)
	for name, l := range next {
		l.Regaining = false
		next[name] = l
	}
	return next
}

// After reports whether a shard has had a loss that an earlier version of the map lacks.
func (ls Losses) After(mapVersion uint64, id ShardID) bool {
	for _, l := range ls {
		if l.Map > mapVersion && l.IsOf(id) {
			return true
		}
	}
	return false
}

// HasUntil returns the time up to which one value is known to have all its events, or region.Whole if it lacks none. route
// returns the hash of the value's key.
func (m *Map) HasUntil(f *feature.Feature, asOf int64, route func() uint64) int64 {
	start := f.VouchedFrom(asOf)
	until := m.Coverage.HasUntil(start)
	if until == region.Whole {
		return until
	}
	if len(m.Losses) > 0 {
		var room [8]region.Gap
		rest, hash := m.Coverage, route()
		rest.Gaps = slices.DeleteFunc(append(room[:0], rest.Gaps...), func(g region.Gap) bool {
			l, found := m.Losses[g.Cluster]
			return found && f.Group.Since < l.Definitions && l.Unfilled>>f.Slot&1 == 0 && !l.Keys.Has(hash)
		})
		until = rest.HasUntil(start)
	}
	if until == Unproven { // no event of the window was acknowledged before this
		return max(start-region.DatedAhead, Unproven)
	}
	return until
}

// LatestLacking is that of the map's coverage. It counts a loss whose gap has been closed too, since a kept log may yet bring its events.
func (m *Map) LatestLacking(by int64) int64 {
	reopened := m.Coverage.Clone()
	for i, g := range reopened.Gaps {
		if l, found := m.Losses[g.Cluster]; found {
			reopened.Gaps[i].AsOf = l.AsOf
		}
	}
	return reopened.LatestLacking(by)
}

// LacksSince returns the time from which the cluster may lack events of a log that a replica has given up, or region.Whole.
// logged are that log's last definitions, or nil if they aren't known.
func (m *Map) LacksSince(id ShardID, logged *feature.Set) int64 {
	defs, retired := m.LatestFeatures(), m.Shard(id) == nil
	var seen uint32 // the last version whose losses the log can't make up for
	switch {
	case logged == nil && m.Resumed != 0, logged != nil && !defs.DescendsFrom(logged.Version): // the map may have forgotten all of it
		return Unproven
	case logged == nil:
	case retired && logged.Routing.Step == routing.Leaving:
		seen = logged.Routing.Final
	default:
		seen = logged.Version
	}
	since, unrecorded := int64(region.Whole), defs.RenewedIn
	for _, l := range m.Losses {
		unrecorded = min(unrecorded, l.Follows)
		if l.Definitions > seen && (retired || l.IsOf(id)) {
			since = min(since, l.AsOf)
		}
	}
	if unrecorded > seen { // earlier releases recorded no losses
		return Unproven
	}
	return since
}
