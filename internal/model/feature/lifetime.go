package feature

import (
	"cmp"
	"math"
	"slices"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/missing"
)

// A lifetime feature is an extreme with one bucket, which never expires. The log keeps no more for it than for a window as long as
// a live event may be old: each shard carries the few events that the values rest on past the log's expiry (package counters/carry).
//
// It answers once it is backfilled, and says since when it has every event. That time is CoversFrom. A gap that ends later is in
// WholeFrom, and flags the feature until someone closes it, since no window passes it.

// LifetimeWindow is how a feature file spells such a window.
const LifetimeWindow = "lifetime"

const (
	// Forever is how long after its time an event matters to a lifetime feature.
	Forever = 200 * 365 * Day
	// lifetimeStep is the one bucket. It is the most seconds that a record can count.
	lifetimeStep = math.MaxUint32 * Second
)

// A Lifetime is the part of a feature that only such a window needs.
type Lifetime struct {
	IsLifetime bool `json:"lifetime,omitempty"`
	// CoversFrom is where the log began when the feature was filled, or a time that an import or a backup has vouched for.
	CoversFrom int64 `json:"covers_from_ms,omitempty"`
	// FilledAt is when its shards last got rows that were long in the log: by its backfill, as keys moved, or after an accepted risk.
	// Those rows aren't their events' homes, so backups and exports have them only once they have been carried.
	FilledAt int64 `json:"filled_at_ms,omitempty"`

	// Carried is a hidden twin of a max or a min that counts only copies of which event.Bounds is true, and has the next Bit.
	// Its value bounds the events that the key has forgotten. CarriedOf leads back from it.
	Carried, CarriedOf *Feature `json:"-"`

	gapIsSince bool   // unless its definitions have GapsFlagLifetimes
	tag        []byte // as in event.Tags
	loserTag   []byte // of a last_seen, as in HasReliedOn
}

// UseLifetime gives a feature that window. Its Window is then only how long the log must keep every event for it.
func (f *Feature) UseLifetime() { f.IsLifetime, f.Window, f.Bucket = true, Second, Second }

// needsCarried reports that a later event doesn't simply beat an earlier one, or lose to it.
func (f *Feature) needsCarried() bool {
	return f.IsLifetime && f.Kind.Input() == OfAmounts && f.CarriedOf == nil
}

// newCarried returns the feature's Carried, yet to be linked.
func (f *Feature) newCarried() *Feature {
	twin := &Feature{Name: f.Name + " (carried)", Kind: f.Kind, Of: f.Of, Events: f.Events, Where: slices.Clone(f.Where), By: f.By, Hidden: true, Slot: f.Slot}
	twin.UseLifetime()
	twin.CarriedOf = f
	return twin
}

// Since returns the time from which a lifetime feature has every event. It may have earlier ones too.
func (f *Feature) Since() int64 {
	if f.gapIsSince && !f.AwaitsBackfill() {
		return max(f.CoversFrom, f.WholeFrom)
	}
	return f.CoversFrom
}

// WithSince returns a feature from a shard's definitions with the Since that it has in these, which are the map's.
// An import or a restore moves that within a version, so no shard logs it.
func (r *Rules) WithSince(logged *Feature) *Feature {
	f := r.Feature(logged.Name)
	if !logged.IsLifetime || f == nil || f.AwaitsBackfill() || !f.same(logged) {
		return logged
	}
	dated := *logged
	dated.CoversFrom, dated.WholeFrom = f.Since(), 0
	return &dated
}

// A Holding is how much of a lifetime feature's history some copy of it has.
type Holding struct {
	Since int64 `json:"since_ms"`
	// GapEnd is that of a gap which the feature's own cluster has yet to close, or zero.
	GapEnd int64 `json:"gap_end_ms,omitempty"`
}

// Holding returns that of a lifetime feature which has been backfilled.
func (f *Feature) Holding() Holding {
	if f.WholeFrom <= f.Since() {
		return Holding{Since: f.Since()}
	}
	return Holding{f.CoversFrom, f.WholeFrom}
}

// takeHolding is for a standby that has loaded all of a backup. It has its source's gap then, and whatever else it lacks can't be had.
func (f *Feature) takeHolding(backup Holding) {
	since, gapEnd := min(max(f.CoversFrom, f.WholeFrom), backup.Since), int64(0)
	if backup.GapEnd > min(f.CoversFrom, backup.Since) {
		since, gapEnd = min(f.CoversFrom, backup.Since), max(backup.GapEnd, since)
	}
	if (Holding{since, gapEnd}) == f.Holding() {
		return
	} else if gapEnd < f.WholeFrom {
		f.ClosedTo = max(f.ClosedTo, f.WholeFrom)
	}
	f.CoversFrom, f.WholeFrom = since, gapEnd
}

// VouchedFrom returns the time from which a value as of some time claims to have every event.
func (f *Feature) VouchedFrom(asOf int64) int64 {
	if f.IsLifetime {
		return f.Since()
	}
	return f.WindowStart(asOf)
}

// needsFrom returns the time after which a gap in the log concerns the feature. A lifetime has outlasted the older ones, but see lacksIn.
func (f *Feature) needsFrom(now int64) int64 {
	if f.IsLifetime {
		return max(f.CoversFrom, now-f.Window)
	}
	return f.WindowStart(now)
}

// lacksIn returns the end of a gap that names a lifetime feature and concerns it, or zero.
func (f *Feature) lacksIn(gaps missing.Gaps) int64 {
	if len(gaps.OfLifetimes) == 0 || gaps.OfLifetimes[f.RuleName()] <= f.CoversFrom {
		return 0
	}
	return gaps.OfLifetimes[f.RuleName()]
}

// LifetimeFeatures returns those that are shown.
func (r *Rules) LifetimeFeatures() []*Feature {
	return slices.DeleteFunc(slices.Clone(r.Features), func(f *Feature) bool { return !f.IsLifetime })
}

// HasLifetimesOf reports whether these definitions have each of the lifetime features of some others.
func (r *Rules) HasLifetimesOf(other *Set) bool {
	return !slices.ContainsFunc(other.LifetimeFeatures(), func(f *Feature) bool { return !slices.ContainsFunc(r.Features, f.same) })
}

// AddsLifetime reports that some lifetime feature is yet to be counted, though an earlier one may have had its rule.
func (r *Rules) AddsLifetime() bool {
	return slices.ContainsFunc(r.Features, func(f *Feature) bool { return f.IsLifetime && f.AwaitsBackfill() })
}

// HasLifetime reports whether some group is of lifetime features.
func (r *Rules) HasLifetime() bool {
	return slices.ContainsFunc(r.Groups, func(f *Group) bool { return f.IsLifetime })
}

// LifetimeAppliesTo reports whether an event's rows name some group of lifetime features.
func (r *Rules) LifetimeAppliesTo(e *event.Event) bool {
	return slices.ContainsFunc(r.Groups, func(f *Group) bool { return f.IsLifetime && f.Applies(e) })
}

// KeepsAnyAge reports whether some lifetime feature takes a type of event, so that none of those is too old to be loaded.
func (r *Rules) KeepsAnyAge(eventType string) bool {
	return slices.ContainsFunc(r.Features, func(f *Feature) bool { return f.IsLifetime && slices.Contains(f.Events, eventType) })
}

// dateLifetimes follows a backfill, once the features that awaited it have their WholeFrom.
func (d draft) dateLifetimes(backfilled *Set, now int64) {
	regained := backfilled.RenewedIn == cmp.Or(backfilled.Resumes, backfilled.Version)
	for i, f := range d.Features {
		awaited := backfilled.Features[i].AwaitsBackfill()
		if f.IsLifetime && awaited {
			f.CoversFrom, f.WholeFrom = max(f.WholeFrom, d.BeganAt, min(d.Respelled, now)), 0
		}
		if f.IsLifetime && (awaited || backfilled.Resharding() || regained) {
			f.FilledAt = now
		}
	}
}

// WithLifetimesFrom returns the same version of the definitions, in which the named lifetime features cover no less than from their times on.
func (s *Set) WithLifetimesFrom(starts missing.Times) *Set {
	next := s.clone()
	for _, f := range next.Features {
		if start, named := starts[f.Name]; named && f.IsLifetime {
			f.CoversFrom = min(f.CoversFrom, start)
		}
	}
	return next
}

// Lifetimes returns a time for each lifetime feature, by its name.
func (r *Rules) Lifetimes(timeOf func(*Feature) int64) missing.Times {
	times := missing.Times{}
	for _, f := range r.LifetimeFeatures() {
		times[f.Name] = timeOf(f)
	}
	return times
}

// EndOfGaps returns the time from which a history with some gaps has all that a feature reads.
func (r *Rules) EndOfGaps(gaps missing.Gaps, f *Feature) int64 {
	return max(missing.Table{}.Widened(r.names(), gaps).Ends(r.names())(f.reader()), gaps.Respelled)
}

// AwaitingHistory returns the same version of a new cluster's definitions, in which every feature waits for the events up to now.
func (s *Set) AwaitingHistory(now int64) *Set {
	gaps := missing.Gaps{Types: s.GapsOfAll(now).Types}
	for _, f := range s.LifetimeFeatures() {
		gaps.OfLifetimes.Raise(f.RuleName(), now+1) // it covers from now, and only a later gap concerns it
	}
	return s.WithGaps(gaps, now)
}

// WithNewLifetimes returns the same version of the definitions of a cluster that has no event yet.
func (s *Set) WithNewLifetimes(now int64) *Set {
	next := s.clone()
	next.BeganAt = now
	for _, f := range next.Features {
		if f.IsLifetime {
			f.CoversFrom = now
		}
	}
	return next
}
