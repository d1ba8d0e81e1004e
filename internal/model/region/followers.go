package region

import (
	"slices"
	"time"
)

const (
	// RenewEvery is how often a running cluster notes its standby's latest word.
	RenewEvery = int64(time.Minute / time.Millisecond)
	// SilentFor is how long a standby is remembered without a word. It outlasts a nightly backup and restore.
	SilentFor = int64(3 * 24 * time.Hour / time.Millisecond)
)

// A Follower is a standby, as the active cluster knows it from that standby's backup.
type Follower struct {
	Cluster string `json:"cluster"`
	URL     string `json:"url"`      // of that backup
	Follows string `json:"follows"`  // the id of the active cluster's backup in which it would leave its Mark; empty until it has restored one
	AsOf    int64  `json:"as_of_ms"` // when it was still a standby
	Since   int64  `json:"since_ms"` // when the active cluster learned of it
	// Erased counts the active cluster's tombstones that it had restored by AsOf.
	Erased int `json:"erased,omitempty"`
}

// AsFollower returns what a source says of itself, or nil unless it is a standby of this active cluster that is worth remembering.
func (t *Table) AsFollower(self string, s *Source, now int64) *Follower {
	l := s.lead()
	restores := l.Backup.ID != "" || t.Own.follower(s.Cluster) != nil
	if t.Standby != nil || s.Cluster == self || l.Active != self || l.term != t.Term || !restores || s.AsOf <= max(t.Own.ForgotAt, now-SilentFor) {
		return nil
	}
	return &Follower{Cluster: s.Cluster, URL: s.Backup.URL, Follows: l.Backup.ID, AsOf: min(s.AsOf, now), Since: now}
}

func (o *Own) follower(cluster string) *Follower {
	if i := slices.IndexFunc(o.Followed, func(f Follower) bool { return f.Cluster == cluster }); i >= 0 {
		return &o.Followed[i]
	}
	return nil
}

// KnowsOf reports that a standby's word adds too little to be worth a new map.
func (o *Own) KnowsOf(f Follower) bool {
	known := o.follower(f.Cluster)
	return known != nil && known.Follows == f.Follows && known.Erased == f.Erased && f.AsOf < known.AsOf+RenewEvery
}

// NoteFollower takes a standby's word, unless it has a later one.
func (o *Own) NoteFollower(f Follower) {
	if known := o.follower(f.Cluster); known == nil {
		o.Followed = append(o.Followed, f)
	} else if f.AsOf > known.AsOf {
		known.URL, known.Follows, known.AsOf = f.URL, f.Follows, f.AsOf
		known.Erased = f.Erased
	}
}

// ErasedByAll counts the oldest of a cluster's stored tombstones that all its standbys are known to have.
// A count above stored is from before an accepted risk lost some, and says nothing of those that now have their numbers.
func (o *Own) ErasedByAll(stored int) int {
	least := stored
	for _, f := range o.Followed {
		if f.Erased > stored {
			return 0
		}
		least = min(least, f.Erased)
	}
	return least
}

// ForgetFollowers forgets the standbys that have said nothing since some time, until they do.
func (o *Own) ForgetFollowers(since int64) {
	had := len(o.Followed)
	if o.Followed = slices.DeleteFunc(o.Followed, func(f Follower) bool { return f.AsOf <= since }); len(o.Followed) < had {
		o.ForgotAt = max(o.ForgotAt, since)
	}
}

// MayBeReplaced reports that a standby could be promoted while this cluster's callers still get ok values.
func (t *Table) MayBeReplaced() bool { return len(t.Own.Followed) > 0 && !t.Stopped() }
