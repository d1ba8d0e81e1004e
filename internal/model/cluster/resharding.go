package cluster

import (
	"slices"

	"example.com/velocity/internal/model/routing"
)

// Seats returns how many each data shard has.
func (m *Map) Seats() int { return len(m.Shards[0].Seats) }

// IsFounding reports that a shard has been added, and has never been given a key.
func (m *Map) IsFounding(id ShardID) bool { return findShard(m.Founding, id) != nil }

// HasRetiredShards reports whether any shard has ever been retired.
func (m *Map) HasRetiredShards() bool { return int(m.LastShard) >= len(m.Shards)+len(m.Founding) }

// Slot numbers the control shard 0, and the others from 1 up to MaxShards. No two shards of a map share a number.
func Slot(id ShardID) uint16 {
	if id == Control {
		return 0
	}
	return uint16(id)%(MaxShards-1) + 1
}

// Found adds an empty shard to a map that isn't shared yet, unless the cluster has used up its ids.
func (m *Map) Found(seats []NodeID) {
	taken := map[uint16]bool{}
	for id := range m.AllShards() {
		taken[Slot(id)] = true
	}
	for id := m.LastShard + 1; id < Control; id++ {
		if !taken[Slot(id)] {
			m.LastShard, m.Founding = id, append(m.Founding, Shard{ID: id, Seats: seats})
			return
		}
	}
}

// Ranges returns the table by which keys are read.
func (m *Map) Ranges() routing.Table {
	if ranges := m.Features.Routing.Reads(); ranges != nil {
		return ranges
	}
	return routing.Even(m.FirstShards)
}

// BeginResharding has a map that isn't shared yet announce that the keys are spread over its shards, the founded ones included,
// but for some that retire.
func (m *Map) BeginResharding(retiring []ShardID) {
	m.admitFounded()
	var staying []ShardID
	for _, s := range m.Shards {
		if !slices.Contains(retiring, s.ID) {
			staying = append(staying, s.ID)
		}
	}
	m.Upcoming = m.Features.Resharded(m.Ranges(), m.Ranges().SpreadFrom(m.Features.Routing.Origins, staying))
	if m.Features.HasLifetime() { // an origin has let go of old rows that may hide the later ones
		m.Upcoming.Routing.ForgetOrigins()
	} else {
		m.Upcoming.Routing.NoteOrigins()
	}
}

func (m *Map) admitFounded() { m.Shards, m.Founding = append(m.Shards, m.Founding...), nil }

// EndBackfill has a map that isn't shared yet announce what follows once every shard has replayed its log, which was whole from
// logFrom on.
func (m *Map) EndBackfill(logFrom, now int64) {
	defs := m.Features
	retires := func(s Shard) bool { return defs.Routing.Retires(s.ID) }
	if logFrom != 0 && slices.ContainsFunc(m.Shards, retires) { // the log that shows what has expired is about to go
		defs = defs.WithLogFrom(logFrom, now)
	}
	if !defs.Completed {
		logFrom = max(logFrom, defs.LogFrom) // which may be that of a retired shard
	}
	m.Upcoming, m.Losses = defs.Backfilled(logFrom, now), m.Losses.regained()
	if p := &m.Coverage.Positions; p.WholeFrom != nil && p.Trusted && p.Incarnation == m.Incarnation() {
		for i, unexpired := range m.Features.Backfilled(0, now).Features {
			if from, restored := p.WholeFrom[unexpired.Name]; restored {
				m.Upcoming.Features[i].LowerGap(max(from, unexpired.WholeFrom))
			}
		}
	}
	m.Coverage.Positions.WholeFrom = nil
	if defs.Routing.Step == routing.Leaving {
		m.Shards = slices.DeleteFunc(m.Shards, retires)
	}
}
