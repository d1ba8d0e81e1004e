package record

import (
	"math/bits"
	"slices"

	"example.com/velocity/internal/model/feature"
)

// An Entry is what one copy puts in a feature that is Shortlisted.
type Entry struct {
	Time  int64
	Value int64  // an amount, a time, or the upper part of a member's mark
	ID    uint64 // as in a Change. It is zero in an extreme, which doesn't tell equal values apart
}

func (s *series) entry(e *Edit) Entry {
	if s.holds == recentEvents {
		return Entry{e.Time, s.value(e), e.ID}
	}
	return Entry{Time: e.Time, Value: s.value(e)}
}

// EachEntry visits what an edit adds to or takes from its features that are Shortlisted.
func (s *Shape) EachEntry(e *Edit, visit func(bit uint8, entry Entry)) {
	for m := e.Features & s.Shortlisted(); m != 0; m &= m - 1 {
		bit := uint8(bits.TrailingZeros8(m))
		visit(bit, s.series[s.firstSeries(bit)].entry(e))
	}
}

// A Shortlist is the best few events that a key keeps for one stretch of time: a bucket of an extreme, or the window of a last or a same.
// It is how a caller that has the other events too mends a record from which copies were taken back.
type Shortlist struct {
	Feature *feature.Feature
	// Start is the stretch's.
	Start int64

	shape   *Shape
	series  *series
	ranking Ranking
	recents []byte
	newest  int64 // of the record that it came from
	lost    bool  // some event has been taken back
}

// Shortlist returns a copy of the one that holds a time, in one of a record's features.
func (x *Editor) Shortlist(p *Paged, bit uint8, time, horizon int64) *Shortlist {
	at, f := p.shape.firstSeries(bit), p.shape.Group.Features[bit]
	s := &p.shape.series[at]
	l := &Shortlist{Feature: f, Start: f.BucketStart(time), shape: p.shape, series: s, newest: p.newest}
	if l.isRecent() {
		l.Start = f.WindowStart(horizon)
		l.recents = s.appendRecents(nil, recentsIn(p.recents[bit]), recents{}, l.Start)
		return l
	}
	x.open(p, at, s.bucketOf(seconds(time)), 0)
	l.ranking = *s.rankingIn(&x.rankings, s.bucketOf(seconds(time)))
	return l
}

func (l *Shortlist) isRecent() bool { return l.series.holds == recentEvents }

// Holds reports whether a time is in its stretch.
func (l *Shortlist) Holds(time int64) bool {
	return time >= l.Start && (l.isRecent() || time < l.Start+l.Feature.Step)
}

// Span returns the times between which its best events are likely to be.
func (l *Shortlist) Span() (from, to int64) {
	if list := recentsIn(l.recents); len(list.entries) > 0 {
		return list.oldest().Time, entryTime(list.entries)
	}
	return l.Start, l.Start
}

// Order compares two entries of a feature, of which the better comes first.
func Order(f *feature.Feature, a, b Entry) int {
	if f.Kind.IsRecent() {
		return newestFirst(a, b)
	}
	return (&Ranking{flip: flipOf(f.Kind)}).Order(a.Value, b.Value)
}

// Best returns the values of an extreme's list, best first.
func (l *Shortlist) Best() (entries []Entry) {
	for _, score := range l.ranking.scores[:l.ranking.count] {
		entries = append(entries, Entry{Value: score ^ l.ranking.flip})
	}
	return entries
}

// Add takes in an event.
func (l *Shortlist) Add(e Entry) { l.edit(e, false) }

// Remove takes back an event that was added.
func (l *Shortlist) Remove(e Entry) {
	l.lost = true
	l.edit(e, true)
}

func (l *Shortlist) edit(e Entry, undo bool) {
	switch {
	case !l.isRecent():
		l.ranking.edit(e.Value, undo)
	case !undo && l.HasMore() && l.Shuts(e): // as most of a busy key's events are
	default:
		l.recents = l.series.appendEdited(nil, l.recents, e, undo, l.Start)
	}
}

// Shuts reports whether every place has an event that is at least as good as one.
func (l *Shortlist) Shuts(e Entry) bool {
	if !l.isRecent() {
		return l.ranking.Shuts(e.Value)
	}
	list := recentsIn(l.recents)
	return len(list.counted()) == int(l.series.capacity)*entrySize && newestFirst(list.oldest(), e) <= 0
}

// HasMore reports that the stretch may have events that aren't listed.
func (l *Shortlist) HasMore() bool { return l.ranking.more || recentsIn(l.recents).flags&moreFlag != 0 }

// FallsShort reports that it has lost too many events to give every reply.
func (l *Shortlist) FallsShort() bool {
	if l.isRecent() {
		return l.HasMore() && len(recentsIn(l.recents).counted()) < neededBy(l.Feature)*entrySize
	}
	if l.Feature.IsLifetime && l.lost { // the log may have let its spare events go
		return true
	}
	return l.ranking.Unsure() || l.Feature.ExcludeCurrent && l.ranking.NearlyUnsure() // a reply may leave that one out
}

// Clear empties it.
func (l *Shortlist) Clear() {
	l.ranking, l.recents = l.series.newRanking(l.ranking.bucket), nil
}

// AppendReplacement appends a record that, merged as the later one, gives the stretch these events whatever it had.
func (l *Shortlist) AppendReplacement(dst []byte) []byte {
	var body []byte
	time := l.Start
	if l.isRecent() { // it must last as long as any event that it replaces
		list := recentsIn(l.recents)
		_, newest := l.Span()
		time, body = max(l.newest, newest), slices.Concat([]byte{list.flags | replacesFlag}, list.entries)
	} else {
		r := l.ranking
		r.replaces = true
		body = l.series.appendRanking(nil, &r, r.bucket)
	}
	dst = appendHead(dst, l.shape, time)
	for i := range l.shape.series {
		start := len(dst)
		if dst = append(dst, 0); &l.shape.series[i] == l.series {
			dst = endSeries(append(dst, body...), start)
		}
	}
	return dst
}
