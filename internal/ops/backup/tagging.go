package backup

import (
	"slices"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/ops/transfer"
)

// Some rows may have lost to a copy that the backup lacks: orphans, and copies that were carried before their cluster's upgrade was finished.
// A restore gives them tags, which say where they count. A cluster whose own upgrade is unfinished can't store those.

// taggedID returns the id under which an event of some round is loaded, or none if it is left out.
func (l *loader) taggedID(e *event.Event, head *partHead, round int64) (string, error) {
	tagged := e
	if round > l.backup.WentBack { // or else its version is of another history
		tagged = l.orphans.Tagged(e, &head.Schema)
	}
	switch inDoubt := l.tagsInDoubt(e, head); {
	case tagged == e && inDoubt == "":
	case l.view.Map.Active >= version.Fourth:
		return string(tagged.ID()) + inDoubt, nil
	case l.canDoWithout(e, head, round):
		return "", nil
	case !l.hasAllBefore(round):
		l.needsTags.Store(true)
		return "", l.checkUpgrade()
	}
	return string(e.ID()), nil
}

// tagsInDoubt returns what to add to the id of a copy that was carried without tags.
func (l *loader) tagsInDoubt(e *event.Event, head *partHead) string {
	if !e.IsCarried() || len(e.Tags()) > 0 {
		return ""
	}
	renumbered, numbers := *e, l.wanted.RenumberingFrom(&head.Schema)
	if !numbers.Apply(&renumbered) {
		return ""
	}
	return string(l.wanted.TagsInDoubt(&renumbered))
}

// hasAllBefore reports that the cluster is a standby which has followed the backup up to a new round, and missed nothing.
// It has had every winner then, so it needs no tags, and may go on following while its upgrade is unfinished.
func (l *loader) hasAllBefore(round int64) bool {
	return l.view.Map.Coverage.Standby != nil && l.from != 0 && round > max(l.from, l.rewound) && l.hasMissedNothing()
}

func (l *loader) hasMissedNothing() bool {
	return l.view.Map.Coverage.HasUntil(0) > max(l.backup.Evidence.MissedUntil, l.backup.LetGo.Round)
}

// canDoWithout reports that a change of features has had the cluster read the backup again, and that no feature is owed this row.
// The row may be in a new round, since the backup then reads its logs again too.
func (l *loader) canDoWithout(e *event.Event, head *partHead, round int64) bool {
	m := l.view.Map
	mayHaveLost := !l.hasMissedNothing() || m.Coverage.Standby == nil && m.Coverage.HasBrokenSince(0) // so it may have been rewound for that
	if l.rewound == 0 || l.onlyRestored || l.repeats(round) || mayHaveLost {
		return false
	}
	stamp, stamped := e.Stamp()
	wasLoggedOnArrival := stamped && !stamp.Imported && !e.IsCarried() && stamp.Origin == event.Origin{} && stamp.Arrived != event.WhenLogged
	hasHad := round <= l.rewound || wasLoggedOnArrival && stamp.Arrived < l.rewound-feature.Hour
	if hasHad && e.Time >= l.had.From { // its log still has the row
		return true
	}
	isOwed := func(f *feature.Feature) bool {
		if !f.IsLifetime {
			return e.Time >= l.view.Clock.Millis()-f.Group.NeededFor()
		}
		edge, known := l.edges[f.RuleName()]
		if !slices.Contains(f.Events, head.Types[e.Type]) {
			return false
		} else if known && e.Version >= edge.AddedIn { // it counted the row when that first came
			return !hasHad
		}
		return !known || e.Time >= edge.KeptFrom
	}
	return round > l.backup.WentBack && !slices.ContainsFunc(slices.Concat(m.Features.Features, m.LatestFeatures().Features), isOwed)
}

// checkUpgrade refuses a backup that needs tags, if the cluster can't store them.
func (l *loader) checkUpgrade() error {
	if (l.backup.Tagged || l.needsTags.Load()) && l.view.Map.Active < version.Fourth {
		return l.notYet("%w", transfer.ErrUpgradeUnfinished)
	}
	return nil
}
