package shard

import (
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/codec"
)

// A change of definitions takes four maps. The control shard's leader makes each of the last three once every shard's leader
// has reported that it is ready for it:
//
//	Upcoming is version v, Backfilling   a majority of each shard applies v, so that no call has to wait for that
//	Features is v                        coordinators use v; shards fence off earlier versions and backfill (fence.go)
//	Upcoming is v+1, backfilled          shards log v+1, after every row of the backfill
//	Features is v+1                      only a replica that has applied those rows answers a call that shows the new features
//
// Reports state facts that stay true, so they may be late, lost or repeated.

const (
	reportEvery = 100 * time.Millisecond
	// progressEvery is the least time between maps that only tell of progress.
	progressEvery = 2 * time.Second
)

// A rolloutReport goes from a shard's leader to the control shard.
type rolloutReport struct {
	shard, version uint64
	percent        uint64 // of the backfill; 100 only once its end is logged
	wholeFrom      uint64 // the event time from which the replayed log lacked nothing
	relayed        bool
}

func (m rolloutReport) Append(dst []byte) []byte {
	return codec.AppendBool(appendMessage(dst, rolloutKind, m.shard, m.version, m.percent, m.wholeFrom), m.relayed)
}

func decodeRolloutReport(r *codec.Reader) rolloutReport {
	return rolloutReport{r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Bool()}
}

// rollout is a replica's part in the reports.
type rollout struct {
	version    uint32 // of the definitions that it reports
	appliedBy  uint64 // an entry at or after theirs
	reportedAt time.Duration
	proposedAt time.Duration
	reports    []rolloutReport // the furthest from each shard
}

// reportRollout tells any control seat, which passes it on.
func (r *Replica) reportRollout(m *cluster.Map, now time.Duration) {
	if !r.group.Leading() || r.defs == nil || now-r.rollout.reportedAt < reportEvery {
		return
	}
	if r.rollout.version != r.defs.Version {
		r.rollout.version, r.rollout.appliedBy = r.defs.Version, r.applied
	}
	if !r.savedByMajority(r.rollout.appliedBy) {
		return // some quorum would still answer for replaced features, which events under this version don't reach
	}
	r.rollout.reportedAt = now
	b := &r.state.Backfill
	report := rolloutReport{shard: uint64(r.Shard), version: uint64(r.defs.Version), percent: min(r.backfillPercent(), 99)}
	if b.done() {
		report.percent = 100
	}
	if b.Gap {
		report.wholeFrom = uint64(max(b.KeptFrom, 0))
	}
	to := m.Control.Seats[r.Host.Rand()%uint64(len(m.Control.Seats))]
	r.later(func() { r.Node.Send(to, cluster.Control, report) })
}

func (m rolloutReport) receive(r *Replica, _ cluster.NodeID) {
	if leader := r.group.Leader(); leader != 0 && leader != r.id && !m.relayed {
		m.relayed = true
		r.send(nodeOf(leader), m)
	}
	if r.rollout.reports == nil {
		r.rollout.reports = make([]rolloutReport, len(r.Node.Map().Shards))
	}
	if m.shard >= uint64(len(r.rollout.reports)) {
		return
	}
	if known := &r.rollout.reports[m.shard]; m.version > known.version || m.version == known.version && m.percent > known.percent {
		*known = m
	}
}

// advanceRollout makes the control shard's leader propose the next map, if it is due.
func (r *Replica) advanceRollout(m *cluster.Map) {
	now := r.Host.Now()
	if !r.group.Leading() || r.rollout.reports == nil || now-r.rollout.proposedAt < reportEvery {
		return
	}
	var total, wholeFrom uint64
	for _, report := range r.rollout.reports {
		if report.version != uint64(m.LatestFeatures().Version) {
			return
		}
		total, wholeFrom = total+report.percent, max(wholeFrom, report.wholeFrom)
	}
	next := m.Next()
	switch percent, agreed := uint8(total/uint64(len(m.Shards))), r.agreedTime(); {
	case m.Upcoming != nil:
		next.Features, next.Upcoming = m.Upcoming, nil
	case percent == 100 && agreed != 0:
		next.Upcoming = m.Features.Backfilled(int64(wholeFrom), agreed+clockTolerance.Milliseconds())
	case min(percent, 99) > m.Features.Progress && now-r.rollout.proposedAt >= progressEvery:
		next.Features = m.Features.WithProgress(min(percent, 99))
	default:
		return
	}
	r.rollout.proposedAt = now
	r.group.Propose(append(encodeEntry(documentEntry, next.Version), next.Encode()...))
}
