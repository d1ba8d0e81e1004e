package backup

import (
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/ops/transfer"
)

// Some rows may have lost to a copy that the backup lacks: orphans, and copies that were carried before their cluster's upgrade was finished.
// A restore gives them tags, which say where they count. A cluster whose own upgrade is unfinished can't store those.

// taggedID returns the id under which an event of some round is loaded.
func (l *loader) taggedID(e *event.Event, head *partHead, round int64) (string, error) {
	tagged := e
	if round > l.backup.WentBack { // or else its version is of another history
		tagged = l.orphans.Tagged(e, &head.Schema)
	}
	switch inDoubt := l.tagsInDoubt(e, head); {
	case tagged == e && inDoubt == "":
	case l.view.Map.Active >= version.Fourth:
		return string(tagged.ID()) + inDoubt, nil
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
	t, b := &l.view.Map.Coverage, &l.backup
	return t.Standby != nil && l.from != 0 && round > max(l.from, l.rewound) && t.HasUntil(0) > max(b.Evidence.MissedUntil, b.LetGo.Round)
}

// checkUpgrade refuses a backup that needs tags, if the cluster can't store them.
func (l *loader) checkUpgrade() error {
	if (l.backup.Tagged || l.needsTags.Load()) && l.view.Map.Active < version.Fourth {
		return l.notYet("%w", transfer.ErrUpgradeUnfinished)
	}
	return nil
}
