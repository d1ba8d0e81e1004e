package serve

import (
	"bytes"

	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/transport/wire"
)

// A replica that is behind can get no cover, so its values would be of no use. But a write needs only its SYNCED, and a peer's values
// need only its notices. So while it is needed for a majority, it stores and lists frames without counting them, and goes on catching up.
// The log brings those writes to its counters in turn. See journal/keeping-a-spare.md.
//
// Values must count every write that is held. So once it is level, it counts new writes as they come, and the earlier ones a few at a time.
// Until none is left, it gives no values and follows no peer's notices.

// mostCountedInATick bounds the bytes of earlier rows that one tick counts. Where the loop does the counting itself, that many
// hold up the replica's syncs for a few milliseconds.
const mostCountedInATick = 64 << 10

// storesOnly reports that the replica leaves the values to its peers.
func (p *Path) storesOnly() bool { return p.uncounted || p.member.Lagging() }

// storesAhead reports that a replica which is behind takes frames under definitions that it has yet to apply. Storing needs none.
// Coordinators use only those that the shard has logged, so this replica will come to them. Until then it neither counts nor pushes such writes.
// The node's map must have them, since only that can name the writes' fields if an accepted risk undoes them.
func (p *Path) storesAhead(definitions uint32) bool {
	m := p.Node.Map()
	if !p.member.Lagging() || m.Active < version.Fourth || p.Defs == nil || definitions <= p.Defs.Version {
		return false
	}
	latest := m.LatestFeatures()
	return !m.Outdates(definitions) && latest.DescendsFrom(definitions) && latest.DescendsFrom(p.Defs.Version) &&
		p.member.LossesRecorded() && !p.member.AwaitsOtherShards()
}

// storeUntilLevel has a replica that must answer in mid-skim only store, until its counters have the memory to end the skim.
func (p *Path) storeUntilLevel() {
	if !p.storesOnly() && !p.Counters.CanLevel() {
		p.uncounted = true
	}
}

// reviewStoring counts some of the writes that are left, once the replica has caught up.
func (p *Path) reviewStoring() {
	if p.uncounted && !p.member.Lagging() && p.Counters.CanLevel() {
		room := mostCountedInATick
		if !p.Counters.TakesBulk() {
			room = 0
		}
		p.uncounted = !p.countUnlogged(room)
	}
}

// storeOnly takes a frame that Accept has admitted, and that the tracker has as f or not at all. Its answer ends with the sync.
func (p *Path) storeOnly(q *Request, a *answer, f *frame) {
	a.mute, a.batch = true, new(counters.Batch)
	switch {
	case q.Kind != wire.Write:
		p.tracker.Hold(q.ID, false, q.Now)
	case f != nil:
	case p.member.Lagging() || p.Counters.Busy() || !p.Counters.CanLevel():
		p.uncounted = true
		f = p.hold(q.stored(bytes.Clone(q.Rows)), q.Count, nil, q.Now)
	default:
		f = p.holdUnread(q.stored(q.Rows), q.Count, q.Now)
	}
	if a.owesSynced = q.Kind == wire.Write; a.owesSynced && f.Data != nil {
		a.walEnd = f.Data.walEnd
	}
}

// stored returns the write as the logs have it, with a copy of its rows.
func (q *Request) stored(rows []byte) entry.Frame {
	return entry.Frame{ID: q.ID, Delivered: q.Flags&wire.Alone != 0, Definitions: q.Definitions, Rows: rows}
}
