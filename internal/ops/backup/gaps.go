package backup

import (
	"context"
	"errors"
	"slices"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/missing"
)

// noteGaps tells the cluster what it still lacks once it has all of the backup.
func (l *loader) noteGaps(ctx context.Context) (err error) {
	if gaps := l.gaps(); !control.HasGaps(l.view.Map, gaps, l.view.Clock.Millis()) {
		var m *cluster.Map
		note := &control.NoteHistory{Note: control.Note{Gaps: gaps}, Settled: l.view.Map.Features.Settled}
		if m, err = l.Cluster.Change(ctx, l.view.Map, note); err == nil {
			l.view.Map = m
		}
	}
	return err
}

// gaps flow with the events: a cluster takes the backup's only for the times at which it relies on that backup.
func (l *loader) gaps() (gaps missing.Gaps) {
	m, whole := l.view.Map, l.backup.Whole
	follows, restored := m.Coverage.Follows(m.ID, l.source), max(l.from, l.rewound)
	gaps.Add(whole.Lasting)
	gaps.Add(l.backup.lacksAfter(restored, m.Features))
	if restored == 0 || !follows { // or else it is declaring those names too, and dates them itself
		gaps.Add(whole.Declaring)
	}
	if l.leftOut {
		gaps.Add(expiredThrough(m.Features, l.oldest-1))
	}
	gaps.OfLifetimes = l.lifetimeGaps(restored, follows)
	withUndeclared := l.withUndeclared(gaps)
	missesSome := restored < max(l.backup.Missed.Round, l.backup.LetGo.Round)
	switch hasNews := l.events > 0 || l.leftOut; {
	case restored < l.lost && l.backup.Definitions == nil && l.wanted.Retention() >= l.retention: // its lacks are only assumed
		if gaps = (missing.Gaps{}); l.leftOut || l.backup.Pruned {
			gaps = expiredThrough(m.Features, l.oldest-1)
		}
		gaps.Add(whole.Lasting)
		return gaps
	case restored < l.lost:
		if !l.backup.Lost.isClosedIn(m.Features, l.view.Clock.Millis()) {
			gaps.Add(l.backup.Lost.Gaps)
		}
		return gaps
	case l.backup.ClusterID == m.ID:
	case follows && l.events == 0 && !m.Coverage.IsBehind(l.source):
	case follows:
		return gaps
	case !m.Coverage.TakesTurnsWith(m.ID, l.source) && (hasNews || restored == 0 || missesSome):
		return withUndeclared
	case hasNews || missesSome && m.Coverage.GapEndOf(l.backup.ClusterID) != 0:
		return withUndeclared.CutAt(m.Coverage.ReliesUntil(m.ID, l.source))
	}
	return missing.Gaps{}
}

// withUndeclared adds the gaps of the cluster's names that the source lacks.
func (l *loader) withUndeclared(gaps missing.Gaps) missing.Gaps {
	note := l.backup.Whole.Note
	note.Gaps = l.wanted.GapsOfAll(0) // a note lists the complete types too
	note.Add(gaps)
	return note.For(l.view.Map.Features, func(string) bool { return false }).Gaps
}

// ceiling returns the most that a standby lacks once the pass has ended, or nil if the backup doesn't show that.
// A standby declares names later than its source, and its log expires by itself, but it then loads all that the backup has for them.
func (l *loader) ceiling(floor int64) *control.Ceiling {
	m, whole := l.view.Map, l.backup.Whole
	isComplete := whole.WholeFrom != nil && l.backup.LetGo.Latest < l.oldest
	if !isComplete || !m.Coverage.TakesFeaturesOf(m.ID, l.source) || !m.LatestFeatures().Matches(l.wanted) {
		return nil
	}
	c := &control.Ceiling{Version: m.LatestFeatures().Version, Source: l.wanted.Schema}
	c.WholeFrom, c.Lifetimes = missing.Times{}, map[string]feature.Holding{}
	floor = max(floor, whole.Coverage.GapEndOf(m.ID)) // the source can't vouch for this cluster's own last events
	for name, from := range whole.WholeFrom {
		if f := l.wanted.Feature(name); f == nil || !f.IsLifetime || from >= floor { // release 0.6 would take the floor for a lifetime's gap
			c.WholeFrom[name] = max(from, floor)
		}
	}
	for rule, held := range whole.Lifetimes {
		c.Lifetimes[rule] = feature.Holding{Since: max(held.Since, floor), GapEnd: held.GapEnd}
	}
	c.Add(missing.Gaps{Types: m.Features.GapsOfAll(floor).Types})
	c.Add(whole.Note.Gaps)
	c.Add(expiredThrough(m.Features, l.oldest-1))
	lacked := missing.Gaps{Types: m.Features.GapsOfAll(whole.Coverage.GapsEnd()).Types}
	lacked.Add(whole.Note.Gaps)
	c.Add(missing.Gaps{Waived: m.Features.Waived.Within(lacked)}) // the source's loss may have been accepted only here
	return c
}

// followGaps closes a standby's gaps as far as its source has none.
func (l *loader) followGaps(ctx context.Context) error {
	if l.ceiling(0) == nil {
		return nil
	}
	isFilled := func(m *cluster.Map) bool {
		return m.Upcoming == nil && !slices.ContainsFunc(m.Features.Features, (*feature.Feature).AwaitsBackfill)
	}
	if !l.follows && !isFilled(l.view.Map) { // the backfill may leave a gap, and no later pass may come
		if view, err := l.await(ctx, "a backfill to end", isFilled); err == nil { // a long one must not hold back the events
			l.view = view
		}
	}
	if err := l.lowerGaps(ctx, l.reloadedUntil()); err != nil {
		return err
	}
	return l.lowerGaps(ctx, 0)
}

// reloadedUntil returns a time before which the source may have restored events for a second time, or zero.
// Those keep their first origin, so a pass may have taken them for ones that this cluster has.
func (l *loader) reloadedUntil() int64 {
	if theirs := l.source.Table.Positions; theirs.From > l.loadsFrom {
		return theirs.From
	}
	return 0
}

var errLoadAgain = errors.New("release 0.4 may have left out events, so this standby loads the backup again before it closes a gap")

// lowerGaps goes no lower than a floor. It ends the pass instead if the standby may lack events of the rounds that it has passed.
func (l *loader) lowerGaps(ctx context.Context, floor int64) (err error) {
	if c, m := l.ceiling(floor), l.view.Map; c != nil && m.Upcoming != nil && c.Changes(m, m.Upcoming) {
		if l.view, err = l.await(ctx, "a change of features to end", func(m *cluster.Map) bool { return m.Upcoming == nil }); err != nil {
			return err
		}
	}
	c := l.ceiling(floor)
	switch {
	case c == nil || !c.Changes(l.view.Map, l.view.Map.Features):
		return nil
	case !l.had.Trusted:
		if _, err = l.change(ctx, new(control.RegainTrust)); err != nil {
			return err
		}
		return errLoadAgain
	case floor < l.reloadedUntil():
		if err := l.loadReloaded(ctx); err != nil {
			return err
		}
	}
	_, err = l.change(ctx, &control.LowerGaps{To: *c})
	return err
}

// loadReloaded loads all that the source may have restored for a second time. Only a closing calls it, so events can't go round for ever.
func (l *loader) loadReloaded(ctx context.Context) error {
	again := *l
	again.onlyRestored, again.from, again.rewound, again.had.From, again.events = true, 0, l.backup.Round, l.reloadedUntil(), 0
	err := again.loadEvents(ctx)
	l.report.Events += again.events
	return err
}
