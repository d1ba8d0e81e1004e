package rollout

import (
	"encoding/json"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/routing"
	"example.com/velocity/internal/model/version"
)

// An accepted risk can undo the declaration of fields that stored events have. Before a leader logs the definitions that lack them,
// it logs their names. The events then have those fields again once they are declared again (feature.Heritage).

// logUndone reports whether the log has yet to get some such names.
func (r *Rollout) logUndone(m *cluster.Map) (lacking bool) {
	if r.Defs == nil || m.Active < version.Fourth {
		return false
	}
	for _, undone := range abandonedNames(m.LatestFeatures(), r.Defs, r.Node.UndoneDefinitions()) {
		if !undone.IsIn(r.backfill.Undone) {
			text, _ := json.Marshal(undone) // strings and numbers always encode
			r.leader.ProposeInTurn(append(r.stepEntry(undoneStep), text...))
			return true
		}
	}
	return false
}

// abandonedNames takes the definitions of the map, of the log, and those that the node's map has lost.
// A log that has lost its end lacks the last of them, though the node's unlogged writes may have their fields.
func abandonedNames(defs, logged, lost *feature.Set) (names []feature.Undone) {
	if defs.Skipped(logged.Version) != nil {
		names = append(names, logged.UndoneAfter(0))
	}
	if lost != nil && lost.Version > logged.Version && lost.DescendsFrom(logged.Version) && defs.Skipped(lost.Version) != nil {
		names = append(names, lost.UndoneAfter(logged.Version))
	}
	return names
}

// namesToPassOn returns undone names that must be declared before this shard retires, or nil. Its rows would go to their takers
// without them, and its log is then deleted. A standby has its source's names.
func (r *Rollout) namesToPassOn(m *cluster.Map) *feature.Schema {
	if routes := &r.Defs.Routing; routes.Step != routing.Sending || !routes.Retires(r.Shard) || m.Coverage.Standby != nil {
		return nil
	}
	for i := range r.backfill.Undone {
		if names := &r.backfill.Undone[i].Schema; r.Defs.Lacking(names) != nil {
			return names
		}
	}
	return nil
}

func (r *Rollout) requestNames(names *feature.Schema) {
	if now := r.Host.Now(); r.Raft.Leading() && now-r.requestedAt >= reportEvery {
		r.requestedAt = now
		r.Node.RequestChange(cluster.ChangeRequest{Names: names})
	}
}

func (b *Backfill) keepUndone(text []byte) {
	var undone feature.Undone
	if json.Unmarshal(text, &undone) == nil && !undone.IsIn(b.Undone) {
		b.Undone = append(slices.Clip(b.Undone), undone) // readers have the list
	}
}
