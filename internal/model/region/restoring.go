package region

import (
	"cmp"
	"slices"
)

// A Source is the cluster that a backup is of, as of the backup's last whole round.
type Source struct {
	Cluster string `json:"cluster"`
	Backup  Place  `json:"backup"`
	AsOf    int64  `json:"as_of_ms"` // the backup has all that the cluster had by then
	Table   Table  `json:"table"`    // the cluster's own, at that time
	Mark    Mark   `json:"mark"`     // as it was found after the backup was read
	// Reclaimed is the last term that the cluster itself began by a mark there, which another may have replaced since.
	Reclaimed uint64 `json:"reclaimed,omitempty"`
	// LeaseEnded is when its lease had, if that was before AsOf. Another cluster may have taken events since.
	LeaseEnded int64 `json:"lease_ended_ms,omitempty"`
}

// A lead is what a source tells of the term that it knows of.
type lead struct {
	Standby
	term uint64
	// stopped says that the backup has every event that the source itself took, up to that term.
	stopped bool
}

func (s *Source) lead() lead {
	l := lead{Standby{Active: s.Cluster, AsOf: cmp.Or(s.LeaseEnded, s.AsOf)}, s.Table.Term, s.Table.Stopped() && s.Reclaimed <= s.Table.Term}
	if s.Table.Standby != nil {
		l.Standby = *s.Table.Standby
	}
	if l.Active == s.Cluster && (!l.Final || l.Backup.ID == s.Backup.ID) {
		l.Backup = s.Backup // this is how the reader finds it
	}
	if m := s.Mark; m.By == s.Cluster && m.Term > l.term { // it has been promoted since the round
		l.Standby, l.term, l.stopped = Standby{Active: m.By, AsOf: min(l.AsOf, m.At), Backup: s.Backup}, m.Term, false
	} else if s.Table.IsOvertakenBy(s.Cluster, m) {
		l.Standby, l.term = Standby{Active: m.By, AsOf: min(l.AsOf, s.Table.completeBefore(m))}, m.Term
	}
	return l
}

// IsBlank reports that the source is a standby which has yet to restore anything.
func (s *Source) IsBlank() bool { return s.lead().Active == "" }

// LatestPromotion returns the mark of the latest term that the source or its backup knows of.
func (s *Source) LatestPromotion() Mark {
	l := s.lead()
	return Mark{l.Active, l.term, l.AsOf}
}

// follows reports that this is a standby, and that a lead is neither behind in terms nor of its own promotion, which is yet to end.
func (t *Table) follows(self string, l lead) bool {
	return t.Standby != nil && (l.term == t.Term || l.term > t.Term && l.Active != self)
}

// TakesTurnsWith reports whether a source is of this cluster's line.
func (t *Table) TakesTurnsWith(self string, s *Source) bool { return s.line() == cmp.Or(t.Line, self) }

func (s *Source) line() string { return cmp.Or(s.Table.Line, s.Cluster) }

// Follows reports that this is a standby, and that the source has the history of another cluster whose term it is.
func (t *Table) Follows(self string, s *Source) bool {
	return t.TakesTurnsWith(self, s) && t.follows(self, s.lead()) && s.lead().Active != self
}

// TakesFeaturesOf reports that it Follows a source, and has heard of nothing later from any other.
func (t *Table) TakesFeaturesOf(self string, s *Source) bool {
	l := s.lead()
	return t.Follows(self, s) && s.Cluster != self && (l.Active == s.Cluster || l.AsOf >= t.Standby.AsOf)
}

// IsBehind reports that this standby may learn something from a source: it is the active cluster, or has heard more of that one.
func (t *Table) IsBehind(s *Source) bool {
	l := s.lead()
	return l.Active == s.Cluster || l.term > t.Term || l.AsOf > t.Standby.AsOf || l.Final && !t.Standby.Final
}

// ReliesUntil returns the time from which a cluster that doesn't follow a source of its line has every event without it.
func (t *Table) ReliesUntil(self string, s *Source) int64 {
	if s.lead().Active == self { // whatever the source has noted since, it noted as a standby
		return min(t.GapsEnd(), t.PromotedAt+DatedAhead)
	}
	return t.GapsEnd()
}

// ReliesFrom returns the time from which a standby relies on the source that it follows. That includes the gaps which only the
// standby has, since the source's backup may close them.
func (t *Table) ReliesFrom(s *Source) int64 {
	from := t.Standby.AsOf
	for _, g := range t.Gaps {
		if g.Open() && t.IsOfPromotion(g) && !s.Table.GapOf(g.Cluster).Open() {
			from = min(from, g.AsOf)
		}
	}
	return from
}

// GapEndOf returns the End of another cluster's gap, or zero unless that is open.
func (t *Table) GapEndOf(cluster string) int64 {
	if g := t.findGap(cluster); g != nil && g.Open() {
		return g.End()
	}
	return 0
}

// IsBlank reports that this is a standby which has yet to begin its first restore, and so has never stored an event.
func (t *Table) IsBlank() bool { return t.Standby != nil && t.Standby.Active == "" }

// InIncarnation returns a Clone that claims nothing which was restored in an earlier life.
func (t *Table) InIncarnation(self string, life uint64) Table {
	c := t.Clone()
	if c.Positions.Incarnation == life || len(c.Positions.Backups) == 0 {
		return c
	}
	c.Positions = Positions{Trusted: c.Positions.Trusted}
	c.disclaim(self)
	return c
}

// GoBack has every event before a time loaded again, the cluster's own too.
func (t *Table) GoBack(self string, before int64) {
	t.Positions.Rewind(before)
	t.disclaim(self)
}

// disclaim leaves a standby without any of the active cluster's events, until its next restore ends.
func (t *Table) disclaim(self string) {
	if s := t.Standby; s != nil && s.Active != self {
		t.Fence.renewIf(s.AsOf != 0)
		s.AsOf, s.Final = 0, false
	}
}

// BeginRestore notes what a backup shows to be lacking, before any of its events is loaded.
func (t *Table) BeginRestore(self string, s *Source, now int64) {
	l := s.lead()
	if t.Standby != nil {
		if known := t.Standby.Backup.ID; t.Standby.Active == s.Cluster && known != "" && known != l.Backup.ID {
			t.noteNewBackup(s)
		}
		if !t.TakesTurnsWith(self, s) { // it has nothing of that history
			t.Fence.renewIf(t.Standby.AsOf != 0)
			t.Line, t.Term, t.Standby = s.line(), l.term, &Standby{Active: l.Active, Backup: l.Backup}
			if l.Active == self { // it has gone back to before a term of its own, so it follows nobody until the next
				t.Term, t.Standby = l.term-1, &Standby{Active: s.Cluster, Backup: s.Backup}
			}
		} else if later := s.LatestPromotion(); t.Standby.Final && t.IsOvertakenBy(self, later) { // its backup may lack the mark
			t.Yield(self, later, now)
			t.Standby.Backup = l.Backup
		}
		return
	}
	if l.Active == self {
		return
	}
	if unknown := t.findGap(""); unknown != nil && unknown.AsOf == 0 && t.findGap(l.Active) == nil {
		unknown.Cluster = l.Active // it was promoted before it had restored anything
	}
	g := t.gap(l.Active)
	if g.Until == 0 || l.AsOf > g.Until || l.AsOf > g.AsOf && t.PromotedAt == 0 { // nothing says that the other cluster has stopped
		t.Fence.renewIf(!g.Restoring && (!g.Open() || g.End() < now+ClocksAgree))
		g.Term, g.Until, g.Restoring = l.term, max(g.Until, now, l.AsOf+1), true
	}
}

func (f *Fence) renewIf(needed bool) {
	if needed {
		*f = Fence{Wanted: true}
	}
}

// EndRestore notes that the cluster has all that a backup has. It still lacks what both lacked.
func (t *Table) EndRestore(self string, s *Source, now int64) {
	l := s.lead()
	for _, cluster := range []string{s.Cluster, l.Active} {
		if g := t.findGap(cluster); g != nil && g.Restoring {
			g.Until, g.Restoring = max(g.Until, now), false
		}
	}
	var wholeAt int64 // a time at which the source had all of its own events that this cluster may lack
	if l.stopped && l.Active != s.Cluster && s.Cluster != self && t.TakesTurnsWith(self, s) && t.missedTermOf(s.Cluster, &s.Table) {
		g := t.gap(s.Cluster)
		if !g.Open() && s.Table.HandedOnAt > s.Table.PromotedAt && !s.Table.GapOf(s.Cluster).Open() {
			wholeAt = s.Table.HandedOnAt
		}
		g.Until, g.Replaced = s.Table.PromotedAt, t.ListsBreaks // which this backup may close
	}
	t.takeGapsOf(self, s)
	if g := t.findGap(l.Active); g != nil && l.Active != self {
		t.settleActivesGap(self, s, g)
	}
	if g := t.findGap(s.Cluster); g != nil && s.Cluster != self && s.Table.Term >= g.Term {
		t.settleSourcesGap(self, s, g, wholeAt)
	}
	if t.ListsBreaks && t.TakesFeaturesOf(self, s) && !s.Table.HasForgotten(t.Lease) {
		t.Lease = s.Table.Lease
	}
	if t.ListsBreaks && t.PromotedAt != 0 && t.Follows(self, s) && s.Table.Standby == nil && s.Table.hasLastTermOf(self, t) {
		t.HandedOnAt = now
	}
	if t.follows(self, l) {
		t.follow(l)
	}
	t.LoadedAt = now
}

// hasLastTermOf reports that a closed gap accounts for the last term of another cluster.
func (t *Table) hasLastTermOf(cluster string, theirs *Table) bool {
	return !t.missedTermOf(cluster, theirs) && !t.GapOf(cluster).Open()
}

// earlierStart joins two open gaps of one cluster. They may be of different terms, and the later one's table may have missed the earlier term.
func earlierStart(a, b Gap) int64 {
	if a.AsOf > b.AsOf {
		a, b = b, a
	}
	if b.Term == a.Term || b.Regained >= a.Until { // so that table has had those events
		return b.AsOf
	}
	return a.AsOf
}

// mayLackToo reports that a cluster may have lost, in a break, the events that another lacks of it.
// Once it has been promoted again, only the gap of that promotion can still be waiting for them.
func (t *Table) mayLackToo(theirs Gap, reliesOnSource bool) bool {
	return theirs.Open() && t.HasBrokenSince(theirs.AsOf) && (t.PromotedAt < theirs.Until || reliesOnSource)
}

// settleActivesGap is for the gap of the cluster whose term it is, as far as a source knows.
func (t *Table) settleActivesGap(self string, s *Source, g *Gap) {
	switch l := s.lead(); {
	case t.isOfEarlierTerm(self, l, *g): // that cluster has since restored its successors, and taken this gap if it had had a break
		if l.term == s.Table.Term && l.AsOf >= g.Until && !s.Table.hasOpenPromotionGap() {
			g.close()
		}
	case l.Active != s.Cluster && !s.Table.GapOf(l.Active).Open(): // or else the source lacks events of an earlier term of that cluster
		t.advance(g, l.AsOf)
	}
}

// settleSourcesGap is for the gap of a source's own events. Its breaks before wholeAt have lost none.
func (t *Table) settleSourcesGap(self string, s *Source, g *Gap, wholeAt int64) {
	l, ofPromotion := s.lead(), t.IsOfPromotion(*g)
	broken := g.Open() && ofPromotion && s.Table.HasBrokenSince(max(g.AsOf, wholeAt))
	switch g.Broken = broken && t.ListsBreaks; {
	case l.stopped && !broken && !t.mayHaveGoneOn(s, g):
		g.regain()
	case !ofPromotion || s.Table.Standby == nil && !t.isOfEarlierTerm(self, l, *g): // so a gap that stays open still passes with time
		t.advance(g, s.AsOf)
	}
}

// isOfEarlierTerm reports that a promotion's gap is of a cluster which this standby follows again.
func (t *Table) isOfEarlierTerm(self string, l lead, g Gap) bool {
	return t.IsOfPromotion(g) && t.follows(self, l) && l.Active == g.Cluster && l.term > g.Term
}

func (t *Table) hasOpenPromotionGap() bool {
	return slices.ContainsFunc(t.Gaps, func(g Gap) bool { return g.Open() && t.IsOfPromotion(g) })
}

// takeGapsOf joins a source's gaps with the table's.
func (t *Table) takeGapsOf(self string, s *Source) {
	isFollowed, reliesOnSource := s.lead().Active == self, t.GapEndOf(s.Cluster) != 0
	for _, theirs := range s.Table.Gaps {
		if theirs.Restoring {
			theirs.Until = max(theirs.Until, s.AsOf)
		}
		hasOwn := theirs.Cluster == self && t.findGap(self) == nil && !t.mayLackToo(theirs, reliesOnSource)
		// A follower's later gap is none of this cluster's, and nor is a loss accepted here that was accepted there.
		concerns := !isFollowed || t.regainsBy(self, s, theirs) || theirs.Open() && (reliesOnSource || theirs.Late || theirs.Until <= t.PromotedAt)
		if hasOwn || !concerns || t.isSparedBy(self, s, theirs) {
			continue
		}
		g := t.gap(theirs.Cluster)
		asOf := max(g.AsOf, theirs.AsOf)
		if g.Open() && theirs.Open() && t.IsOfPromotion(*g) && s.Table.IsOfPromotion(theirs) {
			asOf = earlierStart(*g, theirs)
		}
		g.Term, g.AsOf, g.Until = max(g.Term, theirs.Term), asOf, max(g.Until, theirs.Until)
		g.Late, g.Regained = g.Late || theirs.Late, max(g.Regained, theirs.Regained)
		g.Replaced = t.ListsBreaks && (g.Replaced || s.Table.IsOfPromotion(theirs))
		g.Broken = t.ListsBreaks && g.Open() && (g.Broken || theirs.Broken || g.Cluster == self)
	}
}

// mayHaveGoneOn reports that a demoted source's backup is from before its gap, and not the one that it would have marked to go on.
func (t *Table) mayHaveGoneOn(s *Source, g *Gap) bool {
	replacedAt := g.Until
	if t.Standby == nil { // a restore may have moved that
		replacedAt = min(replacedAt, t.PromotedAt)
	}
	theirs := s.Table.Standby
	return theirs.Active == s.Cluster && theirs.Backup.ID != s.Backup.ID && s.AsOf <= replacedAt+ClocksAgree
}

// regain proves nothing of a gap that was closed already, whose start is no longer known.
func (g *Gap) regain() {
	if g.Open() {
		g.Regained = g.Until
	}
	g.close()
}

// advance leaves a gap open, since its cluster may have gone on. A promotion's gap keeps its start:
// a cluster that has gone back to before its own term would otherwise move that past the events which it has forgotten.
func (t *Table) advance(g *Gap, asOf int64) {
	if !g.Open() {
		return
	}
	if g.Until = max(g.Until, asOf+1); !t.IsOfPromotion(*g) {
		g.AsOf = max(g.AsOf, asOf)
	}
}

func (t *Table) follow(l lead) {
	s := t.Standby
	if l.term > t.Term || !s.Final { // or else the source may only be slow to hear of the demotion
		s.Active, s.Backup, s.Final = l.Active, l.Backup, l.Final
	}
	t.Term, s.AsOf = l.term, max(s.AsOf, l.AsOf)
}

// Positions say how much of each backup a cluster has.
type Positions struct {
	// Incarnation is the cluster's. They are void in any other, since an accepted risk may have lost what was loaded.
	Incarnation uint64     `json:"life,string"`
	Backups     []Position `json:"backups"`
	// From is a time before which the cluster may have left out events, or let them go, that it has come to need.
	From int64 `json:"from_ms,omitempty"`
	// Trusted says that they were rewound whenever the cluster came to need more. Those that release 0.4 stored weren't.
	Trusted bool `json:"trusted,omitempty"`
	// WholeFrom has, for features that await a backfill, a time from which restores have brought all that the log had let go.
	WholeFrom map[string]int64 `json:"whole_from,omitempty"`
	// Checkpoints are a standby's, oldest first. The list is never changed in place.
	Checkpoints []Checkpoint `json:"checkpoints,omitempty"`
}

// A Position says that the cluster has the events of a backup's rounds up to one.
type Position struct {
	Backup  uint64 `json:"backup,string"` // a hash of its id
	Through int64  `json:"through"`
	// Partial is a digest of the cluster's feature file, if that left some of the events out. Under any other file the position is void.
	Partial string `json:"partial,omitempty"`
	// Rewound is what Through was before a Rewind. Of the rounds up to it, the cluster lacks only events before the Positions' From.
	Rewound int64 `json:"rewound,omitempty"`
	// Erased counts the backup's tombstones as of Through.
	Erased *int `json:"erased,omitempty"`
}

// Of returns a backup's position, or zero.
func (p *Positions) Of(backup, life uint64, features string) int64 {
	for _, each := range p.Backups {
		if each.Backup == backup && p.Incarnation == life && (each.Partial == "" || each.Partial == features) {
			return each.Through
		}
	}
	return 0
}

// Advance takes a position that was reached in a life.
func (p *Positions) Advance(life uint64, to Position) {
	if p.Incarnation != life {
		p.Incarnation, p.Backups, p.WholeFrom = life, nil, nil
	}
	i := slices.IndexFunc(p.Backups, func(each Position) bool { return each.Backup == to.Backup })
	switch {
	case i < 0:
		p.Backups = append(p.Backups, to)
	case to.Through > p.Backups[i].Through || p.Backups[i].Partial != "" && to.Partial != p.Backups[i].Partial:
		to.Rewound = p.Backups[i].Rewound
		p.Backups[i] = to
	}
}

// Rewind has the events before a time loaded again from every backup.
func (p *Positions) Rewind(before int64) {
	p.From, p.WholeFrom, p.Checkpoints = max(p.From, before), nil, nil
	for i, each := range p.Backups {
		p.Backups[i] = Position{Backup: each.Backup}
		if each.Partial == "" {
			p.Backups[i].Rewound = max(each.Rewound, each.Through)
		}
	}
}

// RegainTrust has every event loaded again, unless the positions are Trusted.
func (p *Positions) RegainTrust(now int64) {
	if !p.Trusted {
		p.Rewind(now + DatedAhead)
		p.Trusted = true
	}
}

// Find returns all of a backup's Position, or a zero one.
func (p *Positions) Find(backup, life uint64) Position {
	for _, each := range p.Backups {
		if each.Backup == backup && p.Incarnation == life {
			return each
		}
	}
	return Position{}
}
