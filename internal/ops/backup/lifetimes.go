package backup

import (
	"cmp"
	"math"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/missing"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/replica/entry"
)

// A lifetime feature rests on events of any age, and a backup reads only the rows that are their events' homes. So it states the
// source's Since for such a feature only with a proof that it holds those events. There are two:
//
//   - At some round, it had every event from the feature's Since on. It then needs all its rounds.
//   - Every shard had carried the rows of the feature's last filling, which were no homes. It then needs only the rounds from the
//     time that they had carried until, and each later round moves that on.
//
// A proof holds until the backup misses some of a log. Without one, it drops no part, and vouches only for the time from which it
// has every event. journal/proving-since.md has the reasons.

// firstRound stands for all rounds.
const firstRound = 1

// The evidence is what a manifest knows for lifetime features.
type evidence struct {
	// MissedUntil is a log time before which homes may have expired unread.
	MissedUntil int64 `json:"missed_until_ms"`
	// Proofs has the first round that each feature needs, by its RuleName.
	Proofs missing.Times `json:"proofs,omitempty"`
	// NeededFrom is the first round that any needs, with a proof or without. It is zero if there are no such features.
	NeededFrom int64 `json:"needed_from,omitempty"`
	// Former is the rounds that they needed when the cluster last went back. A restore may have yet to bring it their events.
	Former rounds `json:"former,omitzero"`
}

// rounds are consecutive ones, or none if From is zero.
type rounds struct {
	From    int64 `json:"from"`
	Through int64 `json:"through"`
}

// heldFrom returns the time from which the backup has every event that a lifetime feature reads, with its earliest copy.
func (m *manifest) heldFrom(defs *feature.Set, f *feature.Feature) int64 {
	from := defs.EndOfGaps(m.Missed.PrunedAfter(0), f)
	if lacked := max(m.Evidence.MissedUntil, m.LetGo.Latest); lacked != 0 {
		from = max(from, lacked+region.DatedAhead+f.IDMemory)
	}
	return from
}

// noteMissed follows the reading of the logs. hadUntil is a time by which the earlier rounds had all that was logged.
func (r *round) noteMissed(start *cluster.Map, end current.View, hadUntil int64) {
	logsFrom := end.Map.LatestFeatures().LogFrom
	if r.missed {
		for _, defs := range []*feature.Set{start.Features, end.Map.LatestFeatures()} {
			kept := defs.Retention()
			if slices.ContainsFunc(defs.Features, (*feature.Feature).AwaitsBackfill) { // the logs may have been kept for less until now
				kept = defs.IDMemory
			}
			logsFrom = max(logsFrom, end.Clock.Millis()-kept)
		}
	} else if logsFrom <= hadUntil || !end.Map.HasRetiredShards() { // or else the log that would show it may be gone
		return
	}
	if r.Evidence.MissedUntil = max(r.Evidence.MissedUntil, logsFrom); logsFrom > hadUntil {
		r.Evidence.Proofs = nil
	}
}

// prove renews the proofs, and returns what the backup holds of each lifetime feature once this round is whole.
// It takes the latest definitions from before and after the logs were read.
func (r *round) prove(before, after *feature.Set) map[string]feature.Holding {
	holdings, proofs := map[string]feature.Holding{}, missing.Times{}
	carriedFrom := r.carriedUntil - entry.ExpirySlack
	hasCarried := !r.more && carriedFrom > max(r.Evidence.MissedUntil, r.LetGo.Round+pruneEvery)
	for _, f := range before.LifetimeFeatures() {
		rule, held, later := f.RuleName(), f.Holding(), after.Feature(f.Name)
		if f.AwaitsBackfill() {
			continue
		}
		proofs.Raise(rule, r.Evidence.Proofs[rule])
		switch heldFrom := r.heldFrom(before, f); {
		case hasCarried && later != nil && r.carriedUntil > max(f.FilledAt, later.FilledAt):
			proofs.Raise(rule, carriedFrom-pruneEvery) // a round may read what is logged well after its start
		case !r.more && heldFrom <= held.Since:
			proofs.Raise(rule, firstRound)
		case proofs[rule] == 0:
			held.Since = max(held.Since, heldFrom)
		}
		holdings[rule] = held
	}
	r.Evidence.Proofs, r.Evidence.NeededFrom = proofs, 0
	for _, f := range slices.Concat(before.LifetimeFeatures(), after.LifetimeFeatures()) {
		from := max(proofs[f.RuleName()], firstRound)
		r.Evidence.NeededFrom = min(cmp.Or(r.Evidence.NeededFrom, from), from)
	}
	r.Tagged = r.Tagged || r.Evidence.NeededFrom != 0 && r.ended.Map.Active >= version.Fourth
	return holdings
}

// noteLifetimes takes the holdings of a round with some definitions, unless those have changed during it.
func (w *whole) noteLifetimes(defs *feature.Set, holdings map[string]feature.Holding) {
	for _, f := range defs.LifetimeFeatures() {
		if _, known := w.WholeFrom[f.Name]; known {
			w.WholeFrom.Raise(f.Name, holdings[f.RuleName()].Since) // for a restore of release 0.6
			w.Lifetimes = holdings
		}
	}
}

// keepForLifetimes is for a round that starts over, since its cluster may have lost those features with their events.
func (e *evidence) keepForLifetimes(lastRound int64) {
	if e.NeededFrom != 0 {
		e.Former = rounds{min(cmp.Or(e.Former.From, e.NeededFrom), e.NeededFrom), lastRound}
	}
}

// releaseFormer lets the Former rounds go once the cluster has no gap, and its log would have let their last events go.
func (e *evidence) releaseFormer(view current.View) {
	if view.Map.Coverage.GapsEnd() == 0 && view.Clock.Millis() > e.Former.Through+retentionOf(view.Map) {
		e.Former = rounds{}
	}
}

// needs reports whether lifetime features keep some or all of a few rounds, even if their events are from before a horizon.
// With any such feature, rounds go in their order, as a log's entries do. So no copy outlasts a later one that displaced it.
func (e *evidence) needs(asked rounds, horizon int64) (some, all bool) {
	needed := []rounds{e.Former}
	if e.NeededFrom != 0 {
		needed = append(needed, rounds{min(e.NeededFrom, horizon), math.MaxInt64})
	}
	for _, r := range needed {
		some = some || r.From <= asked.Through && asked.From <= r.Through
		all = all || r.From <= asked.From && asked.Through <= r.Through
	}
	return some, all
}

// lifetimeGaps returns the gaps that a pass leaves in the cluster's lifetime features, which has had the rounds up to one.
func (l *loader) lifetimeGaps(restored int64, follows bool) (gaps missing.Times) {
	m, b := l.view.Map, &l.backup
	hasUntil := m.Coverage.HasUntil(0) // it relies on the backup only for what was stored later
	if follows {
		hasUntil = m.Coverage.ReliesFrom(l.source)
	}
	lackedUntil := max(b.Evidence.MissedUntil, b.LetGo.Round)
	missesRounds := restored < lackedUntil && hasUntil < lackedUntil+pruneEvery
	ofLogs := b.lacksAfter(restored, m.Features)
	ofLogs = ofLogs.PrunedAfter(0)
	if ofLogs.Add(b.Whole.Lasting); !follows {
		ofLogs = l.withUndeclared(ofLogs)
	}
	for _, f := range m.Features.LifetimeFeatures() {
		end := m.Features.EndOfGaps(ofLogs, f)
		if end <= hasUntil-f.Window { // the feature had outlasted it by then
			end = 0
		}
		if missesRounds {
			end = max(end, b.heldFrom(m.Features, f))
		}
		if held, shared := b.Whole.Lifetimes[f.RuleName()]; shared {
			end = max(min(end, held.Since), held.GapEnd)
		}
		gaps.Raise(f.RuleName(), end)
	}
	return gaps
}

// firstRepeated is for a cluster that goes on after so long that its shards may have let its last events go. The next rounds may have
// copies that lost to those, and a lifetime feature would count them for good. So it first loads an id memory of rounds again.
func (l *loader) firstRepeated() int64 {
	m, last := l.view.Map, max(l.from, l.rewound)
	isLate := last != 0 && last < min(l.backup.Round, l.view.Clock.Millis()-m.Features.Reach())
	if !isLate || !m.Features.HasLifetime() || m.Coverage.HasUntil(0) == region.Whole {
		return 0
	}
	var idMemory int64
	for _, f := range m.Features.LifetimeFeatures() {
		idMemory = max(idMemory, f.IDMemory)
	}
	return last - idMemory - pruneEvery
}

func (l *loader) repeats(round int64) bool { return l.repeatsFrom != 0 && round >= l.repeatsFrom }
