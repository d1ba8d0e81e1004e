package record

import (
	"cmp"
	"slices"

	"example.com/velocity/internal/model/feature"
)

// A Sum makes the record of some edits, as applying them in turn would, and encodes it only once. They take back nothing that is Shortlisted.
// It only holds scratch space between records, and the zero value is ready.
type Sum struct {
	shape   *Shape
	horizon int64
	edits   int
	first   Edit
	newest  int64
	series  []gathered
	editor  Editor
	room    []byte
}

// gathered is the buckets of one series. They are in order, and each is there once, unless settled is less than their number.
type gathered struct {
	cells    []cell
	rankings []Ranking
	recents  []byte // that series, or else nothing
	settled  int
	from     uint32 // the first bucket that is kept
}

// Begin starts a record, which leaves out the buckets that no read as of the horizon or later counts.
func (u *Sum) Begin(shape *Shape, horizon int64) { u.shape, u.horizon, u.edits = shape, horizon, 0 }

// Add takes in an edit.
func (u *Sum) Add(e *Edit) {
	u.edits++
	switch u.edits {
	case 1:
		u.first = *e
		return
	case 2:
		u.clear()
		u.gather(&u.first)
	}
	u.gather(e)
}

func (u *Sum) clear() {
	u.newest, u.series = 0, slices.Grow(u.series[:0], len(u.shape.series))[:len(u.shape.series)]
	for i := range u.series {
		g := &u.series[i]
		g.cells, g.rankings, g.recents = g.cells[:0], g.rankings[:0], g.recents[:0]
		g.settled, g.from = 0, u.shape.series[i].first(seconds(u.horizon))
	}
}

func (u *Sum) gather(e *Edit) {
	u.newest = max(u.newest, e.Time)
	tick := u.shape.tick(e.Time)
	for i := range u.series {
		switch s, g := &u.shape.series[i], &u.series[i]; {
		case e.Moved>>s.bit&1 != 0 && s.kind == feature.Distinct:
			g.add(cell{e.Moves[s.bit].From, -1})
			g.add(cell{e.Moves[s.bit].To, 1})
		case e.Features>>s.bit&1 == 0:
		case s.additive():
			g.add(cell{s.bucketOf(tick), s.value(e)})
		case s.holds == recentEvents:
			g.recents, u.room = s.appendSumOfRecents(u.room[:0], g.recents, nil, e, s.start(g.from)), g.recents
		default:
			g.rank(s, s.bucketOf(tick), s.value(e))
		}
	}
}

func (g *gathered) add(c cell) {
	switch last := len(g.cells) - 1; {
	case c.value == 0 || c.bucket < max(g.from, 1):
	case last >= 0 && g.cells[last].bucket == c.bucket:
		g.cells[last].value += c.value
	default:
		g.cells = append(g.cells, c)
		g.appended(len(g.cells), last < 0 || g.cells[last].bucket < c.bucket)
	}
}

func (g *gathered) rank(s *series, bucket uint32, value int64) {
	switch last := len(g.rankings) - 1; {
	case bucket < g.from:
	case last >= 0 && g.rankings[last].bucket == bucket:
		g.rankings[last].Add(value)
	default:
		g.rankings = append(g.rankings, s.newRanking(bucket))
		g.rankings[last+1].Add(value)
		g.appended(len(g.rankings), last < 0 || g.rankings[last].bucket < bucket)
	}
}

// appended follows a new bucket. Sorting only once the list has doubled bounds both the time and the memory.
func (g *gathered) appended(length int, inOrder bool) {
	const fewBuckets = 64
	if inOrder && g.settled == length-1 {
		g.settled = length
	} else if length > 2*g.settled+fewBuckets {
		g.settle()
	}
}

func (g *gathered) settle() {
	if g.settled == len(g.cells)+len(g.rankings) {
		return
	}
	g.cells = joinEqual(g.cells, func(a, b cell) int { return cmp.Compare(a.bucket, b.bucket) }, func(a, b *cell) { a.value += b.value })
	g.rankings = joinEqual(g.rankings, func(a, b Ranking) int { return cmp.Compare(a.bucket, b.bucket) }, (*Ranking).merge)
	g.settled = len(g.cells) + len(g.rankings)
}

// joinEqual sorts a list, and makes one item of those that compare equal.
func joinEqual[T any](list []T, compare func(a, b T) int, join func(into, other *T)) []T {
	slices.SortFunc(list, compare)
	joined := list[:min(len(list), 1)]
	for i := 1; i < len(list); i++ {
		if last := &joined[len(joined)-1]; compare(*last, list[i]) == 0 {
			join(last, &list[i])
		} else {
			joined = append(joined, list[i])
		}
	}
	return joined
}

// Append appends the record of at least one edit.
func (u *Sum) Append(dst []byte) []byte {
	if u.edits == 1 {
		return u.editor.Apply(dst, nil, u.shape, &u.first, u.horizon)
	}
	newest := u.newest &^ singleBit
	dst = appendHead(dst, u.shape, newest)
	for i := range u.series {
		s, g, start := &u.shape.series[i], &u.series[i], len(dst)
		if dst = append(dst, 0); len(g.recents) > 0 {
			dst = endSeries(append(dst, g.recents...), start)
		} else if len(g.cells)+len(g.rankings) > 0 {
			now := s.bucketOf(u.shape.tick(newest))
			g.settle()
			dst = endSeries(s.appendExtremes(appendBody(dst, g.cells, now), g.rankings, now), start)
		}
	}
	return dst
}
