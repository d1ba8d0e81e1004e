package region

import (
	"cmp"
	"slices"
	"time"

	"example.com/velocity/internal/platform/invariant"
)

// A standby can load again whatever a shard has lost in a break. So at each break it takes its positions back to a checkpoint
// from before, or to the start if it has none. After a power cut, it loads less than a minute's events a second time.

const (
	checkpointEvery = int64(15 * time.Second / time.Millisecond)
	// mostCheckpoints reach back past the start of a power cut's break, which is some ten seconds before the cut.
	mostCheckpoints = 3
)

// A Checkpoint is how far a cluster had restored by some time.
type Checkpoint struct {
	At      int64      `json:"at_ms"`
	AsOf    int64      `json:"as_of_ms,omitempty"` // as in a Standby
	Backups []Position `json:"backups,omitempty"`
}

// BeforeAdvance takes a checkpoint if one is due. Passes that load nothing need no new one,
// which keeps one from before the start of an idle shard's break.
func (t *Table) BeforeAdvance(loaded bool, now int64) {
	if loaded && t.ListsBreaks {
		t.LoadedAt = now
	}
	had := t.Positions.Checkpoints
	if !t.ListsBreaks || t.Standby == nil || len(had) > 0 && (!loaded || now < had[len(had)-1].At+checkpointEvery) {
		return
	}
	latest := Checkpoint{At: now, AsOf: t.Standby.AsOf, Backups: slices.Clone(t.Positions.Backups)}
	t.Positions.Checkpoints = append(slices.Clip(had[max(len(had)+1-mostCheckpoints, 0):]), latest)
}

// unloadSince has a standby claim nothing that it has restored since some time.
func (t *Table) unloadSince(self string, at int64) {
	if t.LoadedAt < at-ClocksAgree {
		return
	}
	p := &t.Positions
	oldestFirst := slices.IsSortedFunc(p.Checkpoints, func(a, b Checkpoint) int { return cmp.Compare(a.At, b.At) })
	invariant.Check(oldestFirst, "a standby's checkpoints are out of order")
	p.Checkpoints = slices.DeleteFunc(slices.Clone(p.Checkpoints), func(c Checkpoint) bool { return c.At > at-ClocksAgree })
	var kept Checkpoint
	if len(p.Checkpoints) > 0 {
		kept = p.Checkpoints[len(p.Checkpoints)-1]
	}
	then := Positions{Backups: kept.Backups}
	for i, now := range p.Backups {
		was := then.Find(now.Backup, 0)
		if was.Partial != now.Partial {
			was = Position{}
		}
		p.Backups[i].Through, p.Backups[i].Rewound = min(now.Through, was.Through), min(now.Rewound, max(was.Rewound, was.Through))
	}
	if s := t.Standby; s.Active != self && len(p.Backups) > 0 {
		t.Fence.renewIf(kept.AsOf < s.AsOf)
		s.AsOf, s.Final, p.WholeFrom = min(s.AsOf, kept.AsOf), false, nil
	}
}
