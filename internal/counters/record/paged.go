package record

import (
	"cmp"
	"slices"
	"unsafe"

	"example.com/velocity/internal/model/feature"
)

const (
	// Long is the size from which a record is edited in pages. Few with the default buckets reach it.
	Long = 1 << 10
	// These many take about a quarter of a microsecond to go through.
	bucketsPerPage, rankingsPerPage = 64, 12
	// A page of totals is edited without counting its buckets, while it has at most so many bytes.
	pageBytes = 4 * bucketsPerPage
)

// Paged is a record whose series are cut into pages, so that an edit or a read decodes one or two of them, and not all.
type Paged struct {
	shape  *Shape
	newest int64
	series [][]page // each oldest first
	// recents has, by feature, the series that are never cut.
	recents [feature.GroupSize][]byte
	bytes   int64 // of those, and of the pages' bodies
}

// A page is a short series of its own, counted back from its last bucket. None is empty.
type page struct {
	body   []byte
	figure int64 // its total, or its best score
	last   uint32
	unsure bool // the best score is only a bound
	vacant bool // there is none
}

// Page cuts up a record, without the buckets that have expired by the horizon.
func (x *Editor) Page(record []byte, shape *Shape, horizon int64) *Paged {
	newest, rest := x.seriesOf(record, shape, horizon, &x.room[0])
	p := &Paged{shape: shape, newest: newest, series: make([][]page, len(shape.series))}
	for i := range shape.series {
		s := &shape.series[i]
		var body []byte
		body, rest = nextSeries(rest)
		if s.holds == recentEvents {
			x.editRecents(p, s, body, new(Edit), horizon)
			continue
		}
		x.decode(s, []page{{body: body, last: s.bucketOf(shape.tick(newest))}}, s.first(seconds(horizon)))
		x.replace(p, i, 0, 0)
	}
	return p
}

// Bytes returns the memory that it takes.
func (p *Paged) Bytes() int64 {
	size := unsafe.Sizeof(*p)
	for _, pages := range p.series {
		size += unsafe.Sizeof(pages) + uintptr(cap(pages))*unsafe.Sizeof(page{})
	}
	return p.bytes + int64(size)
}

// AppendHead appends as much of the record as ShapeOf and Newest read.
func (p *Paged) AppendHead(dst []byte) []byte { return appendHead(dst, p.shape, p.newest) }

// decode puts the buckets of some pages in x.earlier, or those of an extreme in x.rankings.
func (x *Editor) decode(s *series, pages []page, first uint32) {
	x.earlier, x.rankings = x.earlier[:0], x.rankings[:0]
	for i := range pages {
		if p := &pages[i]; s.additive() {
			x.earlier = appendCells(x.earlier, p.body, p.last, first)
		} else {
			x.rankings = s.appendRankings(x.rankings, p.body, p.last, first)
		}
	}
}

// replace puts what decode has left in the place of some pages of a series.
func (x *Editor) replace(p *Paged, series, from, to int) {
	s, former := &p.shape.series[series], p.series[series][from:to]
	var room []byte
	for i := range former {
		room, p.bytes = former[i].body[:0], p.bytes-int64(cap(former[i].body))
	}
	made := x.pages[:0]
	add := func(next page) {
		made, room, p.bytes = append(made, next), nil, p.bytes+int64(cap(next.body))
	}
	cells := slices.DeleteFunc(x.earlier, func(c cell) bool { return c.value == 0 })
	for some := range slices.Chunk(cells, perPage(len(cells), bucketsPerPage)) {
		next := page{last: some[len(some)-1].bucket}
		for _, c := range some {
			next.figure += c.value
		}
		x.room[1] = appendBody(x.room[1][:0], some, next.last)
		next.body = stored(room, x.room[1])
		add(next)
	}
	rankings := slices.DeleteFunc(x.rankings, func(r Ranking) bool { return r.vacant() && !r.replaces })
	for some := range slices.Chunk(rankings, perPage(len(rankings), rankingsPerPage)) {
		best, last := s.bestOf(some), some[len(some)-1].bucket
		x.room[1] = s.appendExtremes(x.room[1][:0], some, last)
		add(page{body: stored(room, x.room[1]), figure: best.scores[0], last: last, unsure: best.Unsure(), vacant: best.vacant()})
	}
	p.series[series] = slices.Replace(p.series[series], from, to, made...)
	clear(made)
	x.pages = made
}

// perPage divides buckets evenly, so that a page which has outgrown its size leaves two with room.
func perPage(buckets, most int) int { return buckets/(buckets/most+1) + 1 }

// stored copies a body into some room, or else to a place that is no larger than it needs.
func stored(room, body []byte) []byte {
	if len(body) > cap(room) {
		room = nil
	}
	return append(room, body...)
}

// pageFrom returns the first page with a bucket or a later one.
func pageFrom(pages []page, bucket uint32) int {
	at, _ := slices.BinarySearchFunc(pages, bucket, func(p page, bucket uint32) int { return cmp.Compare(p.last, bucket) })
	return at
}

// open decodes the page where a bucket belongs, and returns its place.
func (x *Editor) open(p *Paged, series int, bucket, first uint32) (from, to int) {
	pages := p.series[series]
	to = min(pageFrom(pages, bucket)+1, len(pages))
	from = max(to-1, 0)
	x.decode(&p.shape.series[series], pages[from:to], first)
	return from, to
}

// ApplyPaged is Apply in place.
func (x *Editor) ApplyPaged(p *Paged, e *Edit, horizon int64) {
	p.newest = max(p.newest, e.Time) &^ singleBit
	for i := range p.shape.series {
		s := &p.shape.series[i]
		first, bucket := s.first(seconds(horizon)), s.bucketOf(p.shape.tick(e.Time))
		if pages := p.series[i]; len(pages) > 0 && pages[0].last < first {
			x.decode(s, nil, first)
			x.replace(p, i, 0, pageFrom(pages, first))
		}
		switch {
		case s.kind == feature.Distinct && e.Moved>>s.bit&1 != 0:
			x.addPaged(p, i, cell{e.Moves[s.bit].To, 1}, first)
			x.addPaged(p, i, cell{e.Moves[s.bit].From, -1}, first)
		case e.Features>>s.bit&1 == 0:
		case s.holds == recentEvents:
			x.editRecents(p, s, p.recents[s.bit], e, horizon)
		case s.additive():
			x.addPaged(p, i, cell{bucket, s.value(e)}, first)
		case bucket >= first:
			from, to := x.open(p, i, bucket, first)
			s.rankingIn(&x.rankings, bucket).edit(s.value(e), e.Undo)
			x.replace(p, i, from, to)
		}
	}
}

// editRecents gives a record one such series, with an edit made.
func (x *Editor) editRecents(p *Paged, s *series, body []byte, e *Edit, horizon int64) {
	x.room[1] = s.appendSumOfRecents(x.room[1][:0], body, nil, e, s.start(s.first(seconds(horizon))))
	p.bytes -= int64(cap(p.recents[s.bit]))
	p.recents[s.bit] = stored(p.recents[s.bit][:0], x.room[1])
	p.bytes += int64(cap(p.recents[s.bit]))
}

func (x *Editor) addPaged(p *Paged, series int, c cell, first uint32) {
	if c.value == 0 || c.bucket < max(first, 1) {
		return
	}
	if pages := p.series[series]; len(pages) == 0 || !x.addToPage(p, &pages[min(pageFrom(pages, c.bucket), len(pages)-1)], c, first) {
		from, to := x.open(p, series, c.bucket, first)
		x.earlier = addCell(x.earlier, c)
		x.replace(p, series, from, to)
	}
}

// addToPage reports false if the page would have to be cut, or would lose its last bucket.
func (x *Editor) addToPage(p *Paged, to *page, c cell, first uint32) bool {
	var was totals
	was.decode(to.body, to.last, first)
	if len(to.body) > pageBytes || c.bucket == was.newest && was.head+c.value == 0 {
		return false
	}
	to.last, to.figure, p.bytes = max(to.last, c.bucket), was.head+was.older+c.value, p.bytes-int64(cap(to.body))
	x.room[1] = x.appendSumOfTotals(x.room[1][:0], &was, &totals{newest: c.bucket, oldest: c.bucket, head: c.value}, to.last)
	to.body = stored(to.body[:0], x.room[1])
	p.bytes += int64(cap(to.body))
	return true
}

// Join appends the record in one piece, as Apply would have made it.
func (x *Editor) Join(dst []byte, p *Paged, horizon int64) []byte {
	dst = p.AppendHead(dst)
	for i, pages := range p.series {
		s := &p.shape.series[i]
		if s.holds == recentEvents {
			dst = endSeries(s.appendSumOfRecents(append(dst, 0), p.recents[s.bit], nil, new(Edit), s.start(s.first(seconds(horizon)))), len(dst))
			continue
		}
		x.decode(s, pages, s.first(seconds(horizon)))
		start, now := len(dst), s.bucketOf(p.shape.tick(p.newest))
		dst = endSeries(s.appendExtremes(appendBody(append(dst, 0), x.earlier, now), x.rankings, now), start)
	}
	return dst
}

// Summary appends a short record of which Read and LastBuckets say the same, as of one time.
func (x *Editor) Summary(dst []byte, p *Paged, asOf int64) []byte {
	return x.SummaryAround(dst, p, asOf, 0)
}

// SummaryAround is Summary for a Read that leaves out an event of some time.
func (x *Editor) SummaryAround(dst []byte, p *Paged, asOf, time int64) []byte {
	dst = p.AppendHead(dst)
	for i, pages := range p.series {
		s, start := &p.shape.series[i], len(dst)
		first, now := s.first(seconds(asOf)), s.bucketOf(p.shape.tick(p.newest))
		if dst, pages = append(dst, 0), pages[pageFrom(pages, first):]; len(pages) == 0 {
			dst = endSeries(append(dst, p.recents[s.bit]...), start)
			continue
		}
		if !s.additive() {
			dst = s.appendExtremes(dst, x.summarize(s, pages, first, time), now)
		} else if total := totalFrom(pages, first); total != 0 {
			dst = appendHeader(dst, now-pages[len(pages)-1].last, total, 0, 0)
		}
		dst = endSeries(dst, start)
	}
	return dst
}

// summarize returns the rankings of an extreme's first page, and of the one with a time unless that is zero.
// One more stands for the pages between those, and one for the pages after them.
func (x *Editor) summarize(s *series, pages []page, first uint32, time int64) []Ranking {
	x.rankings, pages = s.appendRankings(x.rankings[:0], pages[0].body, pages[0].last, first), pages[1:]
	if at := pageFrom(pages, s.bucketOf(seconds(time))); time != 0 && at < len(pages) {
		x.rankings, pages = s.appendRankings(s.appendBestOf(x.rankings, pages[:at]), pages[at].body, pages[at].last, first), pages[at+1:]
	}
	x.rankings = s.appendBestOf(x.rankings, pages)
	return x.rankings
}

func (s *series) appendBestOf(dst []Ranking, pages []page) []Ranking {
	if s.holds == rankedTimes {
		pages = s.outermost(pages)
	}
	var best *page
	for i := range pages {
		if p := &pages[i]; !p.vacant && (best == nil || p.figure > best.figure || p.figure == best.figure && best.unsure) {
			best = p
		}
	}
	if best == nil {
		return dst
	}
	r := s.newRanking(best.last)
	if r.scores[0], r.more = best.figure, true; !best.unsure {
		r.count = 1
	}
	return append(dst, r)
}

// outermost returns the page with the best time, if any. That is the first or the last which isn't vacant, since pages are in order of time.
func (s *series) outermost(pages []page) []page {
	for i := range pages {
		if !s.kind.KeepsLeast() {
			i = len(pages) - 1 - i
		}
		if !pages[i].vacant {
			return pages[i : i+1]
		}
	}
	return nil
}
