package cluster

import (
	"cmp"
	"encoding/json"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/version"
)

// adoptEarlierRelease completes a map from before release 0.4. An upgrade by itself moves no key.
func (m *Map) adoptEarlierRelease() {
	m.NumberShards()
	if len(m.Shards) > 0 && len(m.Shards) != ShardsFor(len(m.Nodes), m.Seats()) {
		m.FixedShards = len(m.Shards)
	}
}

// adoptListedTombstones takes the member in which maps up to 0.3 had the tombstones themselves.
func (m *Map) adoptListedTombstones(members map[string]json.RawMessage) error {
	const name = "tombstones"
	if members[name] == nil {
		return nil
	}
	var list event.TombstoneList
	if err := json.Unmarshal(members[name], &list); err != nil {
		return err
	}
	m.SetTombstones(event.Sequence{}.With(list))
	delete(members, name)
	return nil
}

// SoundDefinitions returns some of the map's definitions, without any Since that release 0.6 may have overstated.
// From version.Fourth on, the map has them so.
func (m *Map) SoundDefinitions(defs *feature.Set, now int64) *feature.Set {
	if defs == nil || m.Active >= version.Fourth {
		return defs
	}
	return defs.WithDoubtfulLifetimesDated(cmp.Or(m.Coverage.UpgradedAt, now), m.Coverage.FollowedUntil(now), now)
}
