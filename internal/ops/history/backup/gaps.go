package backup

import (
	"context"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/feature"
)

// noteGaps tells the cluster what it still lacks once it has all of the backup.
func (l *loader) noteGaps(ctx context.Context) (err error) {
	if gaps := l.gaps(); !control.HasGaps(l.view.Map, gaps, l.view.Clock.Millis()) {
		_, err = l.Cluster.TakeNote(ctx, control.Note{Gaps: gaps}, 0)
	}
	return err
}

// gaps flow with the events: a cluster takes the backup's only for the times at which it relies on that backup.
func (l *loader) gaps() (gaps feature.Gaps) {
	m, whole := l.view.Map, l.backup.Whole
	follows := m.Coverage.Follows(m.ID, l.source)
	gaps.Add(whole.Lasting)
	gaps.Add(l.backup.lacksAfter(l.from, m.Features))
	if l.from == 0 || !follows { // or else it is declaring those names too, and dates them itself
		gaps.Add(whole.Declaring)
	}
	if l.leftOut {
		gaps.Add(expiredThrough(m.Features, l.oldest-1))
	}
	note := whole.Note
	note.Gaps = l.wanted.GapsOfAll(0) // a note lists the complete types too
	note.Add(gaps)
	withUndeclared := note.For(m.Features, func(string) bool { return false }).Gaps
	switch hasNews := l.events > 0 || l.leftOut; {
	case l.backup.ClusterID == m.ID:
	case follows:
		return gaps
	case !m.Coverage.TakesTurnsWith(m.ID, l.source) && (hasNews || l.from == 0 || l.from < max(l.backup.Missed.Round, l.backup.LetGo.Round)):
		return withUndeclared
	case hasNews:
		return cutAt(withUndeclared, m.Coverage.ReliesUntil(m.ID, l.source))
	}
	return feature.Gaps{}
}

// cutAt returns gaps that end by some time.
func cutAt(gaps feature.Gaps, end int64) feature.Gaps {
	cut := func(times feature.Times) (earlier feature.Times) {
		for name, at := range times {
			earlier.Raise(name, min(at, end))
		}
		return earlier
	}
	earlier := feature.Gaps{Fields: cut(gaps.Fields), Types: cut(gaps.Types), Expired: cut(gaps.Expired), Respelled: min(gaps.Respelled, end)}
	for name, fields := range gaps.FieldsByType {
		earlier.Add(feature.Gaps{FieldsByType: feature.TimesByType{name: cut(fields)}})
	}
	return earlier
}

// restoredFrom returns a time before which the pass may have left out events that the source has had, or zero.
func (l *loader) restoredFrom() (from int64) {
	if l.from < l.backup.LetGo.Round {
		from = l.backup.LetGo.Latest + 1
	}
	for name, end := range l.backup.Missed.Types {
		if l.from < l.backup.Missed.Round && end > l.backup.Whole.Lasting.Types[name] {
			from = max(from, l.oldest, l.backup.Missed.Expired[name])
		}
	}
	if l.leftOut {
		from = max(from, l.oldest)
	}
	return from
}

// followClosing closes a standby's gaps as far as an operator has closed its source's.
func (p *pass) followClosing(ctx context.Context) error {
	m := p.view.Map
	names := m.Features.History().MayClose(p.backup.Whole.Closed, m.Coverage.Positions.From, p.view.Clock.Millis())
	if len(names) == 0 || m.Upcoming != nil || m.Features.Backfilling || !m.Coverage.TakesFeaturesOf(m.ID, p.source) || !m.Features.Matches(p.wanted) {
		return nil
	}
	m, err := p.Cluster.TakeNote(ctx, control.Note{Only: names}, m.Features.Version)
	if err == nil {
		p.view.Map = m
	}
	return err
}
