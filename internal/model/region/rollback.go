package region

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// mostRollbacks bounds those that are remembered.
const mostRollbacks = 8

// A Rollback is a time that a backup found its cluster to have gone back. What that acknowledged in between may be nowhere.
type Rollback struct {
	// Term and AsOf are those of the last whole round before.
	Term    uint64 `json:"term"`
	AsOf    int64  `json:"as_of_ms"`
	FoundAt int64  `json:"found_at_ms"`
}

// mayFollow reports that it may have been found after a time by another region's clock.
func (b Rollback) mayFollow(at int64) bool { return at <= b.FoundAt+ClocksAgree }

// Rollbacks has a cluster's latest ones, oldest first. Another may come before any other cluster has heard of the last.
type Rollbacks []Rollback

// With returns a copy that has a later one too.
func (all Rollbacks) With(b Rollback) Rollbacks {
	return append(slices.Clip(all[max(len(all)+1-mostRollbacks, 0):]), b)
}

// loss returns the gap of a cluster's rollback. It is open if a table has been waiting for those events since before that was found.
// Its name is no cluster's, so no final backup closes it.
func (b Rollback) loss(cluster string, t *Table) Gap {
	lost := Gap{Cluster: fmt.Sprint(cluster, "@", b.FoundAt), Term: b.Term}
	promoted := t.Standby == nil && b.mayFollow(t.PromotedAt)
	if g := t.findGap(cluster); g != nil && g.Open() && g.Term == b.Term && g.AsOf < b.FoundAt && (promoted || b.mayFollow(g.Until)) {
		lost.AsOf, lost.Until = b.AsOf, max(min(g.Until, b.FoundAt), b.AsOf+1)
	}
	return lost
}

// RollbackOf returns another cluster's, from the term whose events this one waits for.
func (t *Table) RollbackOf(cluster string, asOf, foundAt int64) Rollback {
	b := Rollback{AsOf: asOf, FoundAt: foundAt}
	if g := t.findGap(cluster); g != nil {
		b.Term = g.Term
	}
	return b
}

// LostBefore returns a time before which this cluster may have lost events, if a source is the first to tell of its rollback, or zero.
func (t *Table) LostBefore(self string, s *Source) (before int64) {
	for _, g := range s.Table.Gaps {
		cluster, text, _ := strings.Cut(g.Cluster, "@")
		foundAt, err := strconv.ParseInt(text, 10, 64)
		known := t.findGap(g.Cluster) != nil || slices.ContainsFunc(t.Own.Rollbacks, func(b Rollback) bool { return b.FoundAt == foundAt })
		if cluster == self && err == nil && !known {
			before = max(before, foundAt+DatedAhead)
		}
	}
	return before
}

// After returns a source that passes on what it lost in some rollbacks, if a table has been waiting for that.
func (s *Source) After(all Rollbacks, t *Table) *Source {
	for _, b := range all {
		if lost := b.loss(s.Cluster, t); lost.Open() {
			s = new(*s)
			s.Table.Gaps = append(slices.Clip(s.Table.Gaps), lost)
		}
	}
	return s
}

// NoteRollbacks takes the word of the cluster's own backup or restore. One that has been replaced no longer vouches for its own last events.
func (t *Table) NoteRollbacks(self string, all Rollbacks) {
	for _, b := range all {
		if known := t.Own.Rollbacks; len(known) > 0 && b.FoundAt <= known[len(known)-1].FoundAt {
			continue
		}
		t.Own.Rollbacks = t.Own.Rollbacks.With(b)
		if s := t.Standby; s != nil && s.Active != self && s.AsOf > b.AsOf {
			s.AsOf, s.Final, t.Fence = b.AsOf, false, Fence{Wanted: true}
		}
	}
}

// doubtDisks is for an active cluster that was replaced at some time. It returns one by which it surely has its own events.
func (t *Table) doubtDisks(replacedAt int64) int64 {
	until, heard := replacedAt, int64(0)
	for _, f := range t.Own.Followed {
		heard = max(heard, f.AsOf-ClocksAgree)
	}
	if heard != 0 {
		until, t.Own.SureUntil = min(until, heard), cmp.Or(t.Own.SureUntil, heard)
	}
	for _, b := range t.Own.Rollbacks {
		if b.Term == t.Term && b.mayFollow(replacedAt) {
			until = min(until, b.AsOf)
		}
	}
	return until
}

// gapsOf returns a source's gaps. If that waits for events which this cluster has lost, both lack them until it stops waiting.
func (t *Table) gapsOf(self string, s *Source) []Gap {
	gaps, awaited := slices.Clip(s.Table.Gaps), s.Table.findGap(self)
	for _, b := range t.Own.Rollbacks {
		lost := b.loss(self, &s.Table)
		ours, theirs := t.findGap(lost.Cluster), s.Table.findGap(lost.Cluster)
		switch {
		case awaited == nil || theirs != nil && theirs.Open():
		case theirs == nil && lost.Open():
			lost.AsOf = min(lost.AsOf, awaited.AsOf)
			gaps = append(gaps, lost)
		case ours != nil && (theirs != nil || awaited.Term == lost.Term && !awaited.Open()):
			lost.AsOf, lost.Until = ours.Until, ours.Until
			gaps = append(gaps, lost)
		}
	}
	return gaps
}
