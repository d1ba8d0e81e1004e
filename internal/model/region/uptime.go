package region

import (
	"maps"
	"time"
)

// DownAfter is how long a cluster must have had no shard that answers to count as down.
// It outlasts an election, and is less than an operator takes to give a region up.
const DownAfter = int64(10 * time.Second / time.Millisecond)

// AnyBackup stands for an operator's word among the Looks.
const AnyBackup = "*"

// An Uptime is the latest stretch of time in which a cluster was never down, as far as one node knows. Nodes keep it only in memory,
// and pass it to each other, so it outlasts a restart of some but not of all. The zero value knows nothing.
type Uptime struct {
	From  int64 `json:"from_ms"`
	Until int64 `json:"until_ms"`
	// Looks has, by the ids of the cluster's backups, a time after which one was found to tell of no promotion.
	Looks map[string]int64 `json:"looks,omitempty"`
}

// Lasts reports that the cluster can't have been down since.
func (u *Uptime) Lasts(now int64) bool { return now <= u.Until+DownAfter }

// Join adds what another Uptime knows, however late that comes. Times far ahead of now are from a wrong clock, and are forgotten.
func (u *Uptime) Join(other Uptime, now int64) {
	if u.Until > now+DownAfter {
		*u = Uptime{}
	}
	switch {
	case other.Until > now+DownAfter, !other.Lasts(u.From):
		return
	case u.Lasts(other.From):
		u.From, u.Until = min(u.From, other.From), max(u.Until, other.Until)
	default:
		*u = Uptime{From: other.From, Until: other.Until}
	}
	for backup, at := range other.Looks {
		u.NoteLook(backup, at)
	}
}

// NoteLook adds to the Looks. Copies of u don't change.
func (u *Uptime) NoteLook(backup string, at int64) {
	if at > u.Looks[backup] {
		looks := map[string]int64{}
		maps.Copy(looks, u.Looks)
		looks[backup], u.Looks = at, looks
	}
}

func (u *Uptime) clears(f *Follower) bool {
	return max(f.AsOf, f.Since) >= u.From || max(u.Looks[f.Follows], u.Looks[AnyBackup]) >= u.From
}

// Unchecked returns the standbys that may have been promoted before the Uptime began.
func (u *Uptime) Unchecked(t *Table) (standbys []Follower) {
	for _, f := range t.Own.Followed {
		if t.MayBeReplaced() && !u.clears(&f) {
			standbys = append(standbys, f)
		}
	}
	return standbys
}

// ActiveUntil returns a time by which no standby had replaced the cluster while it was down or had no lease, or Whole if none can have.
func (u *Uptime) ActiveUntil(t *Table, now int64) int64 {
	until := u.LeaseEnd(t)
	if now < until {
		until = Whole
	}
	if !t.MayBeReplaced() {
		return until
	}
	for i := range t.Own.Followed {
		if f := &t.Own.Followed[i]; u.From == 0 || !u.clears(f) {
			until = min(until, f.AsOf)
		} else if !u.Lasts(now) {
			until = min(until, u.Until)
		}
	}
	return until
}
