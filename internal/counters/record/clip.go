package record

import (
	"slices"

	"example.com/velocity/internal/model/feature"
)

// A Clip is the buckets of one feature that a call has chosen. They lie within its window.
type Clip struct {
	Bit uint8
	feature.Span
	// Around is the time of an event that a Read will leave out, or zero.
	Around int64
}

// Clipped returns a short record, of which Read and LastBuckets say what they would if the record had only the clip's buckets.
// It is the record itself, or nil, or lies in room.
func (x *Editor) Clipped(room *[]byte, record []byte, shape *Shape, clip *Clip) []byte {
	newest, rest, single := split(record)
	if single && clip.Has(newest) {
		return record
	} else if single || len(record) == 0 {
		return nil
	}
	*room = appendHead((*room)[:0], shape, newest)
	for i := range shape.series {
		s, whole := &shape.series[i], [1]page{}
		if whole[0].body, rest = nextSeries(rest); len(whole[0].body) == 0 {
			*room = append(*room, 0)
			continue
		}
		whole[0].last = s.bucketOf(seconds(newest))
		*room = x.appendClipped(*room, s, whole[:], newest, clip)
	}
	return *room
}

// ClippedPages is Clipped for a long record.
func (x *Editor) ClippedPages(room *[]byte, p *Paged, clip *Clip) []byte {
	*room = p.AppendHead((*room)[:0])
	for i, pages := range p.series {
		*room = x.appendClipped(*room, &p.shape.series[i], pages, p.newest, clip)
	}
	return *room
}

// appendClipped appends one series, which is empty unless it is of the clip's feature. A total goes in the record's newest bucket.
func (x *Editor) appendClipped(dst []byte, s *series, pages []page, newest int64, clip *Clip) []byte {
	start, first, end := len(dst), s.bucketOf(seconds(clip.From)), s.bucketOf(seconds(clip.To))
	if dst = append(dst, 0); s.bit != clip.Bit || first >= end {
		return dst
	}
	if len(pages) > 1 {
		pages = pages[pageFrom(pages, first):min(pageFrom(pages, end)+1, len(pages))]
	}
	if s.additive() {
		if total := totalBetween(pages, first, end); total != 0 {
			dst = appendHeader(dst, 0, total, 0, 0)
		}
	} else if last := len(pages) - 1; last >= 0 {
		if x.rankings = x.rankings[:0]; last > 0 {
			x.summarize(s, pages[:last], first, clip.Around)
		}
		x.rankings = s.appendRankings(x.rankings, pages[last].body, pages[last].last, first)
		x.rankings = slices.DeleteFunc(x.rankings, func(r Ranking) bool { return r.bucket >= end })
		dst = s.appendExtremes(dst, x.rankings, s.bucketOf(seconds(newest)))
	}
	return endSeries(dst, start)
}

// totalBetween adds up some buckets, which begin in the first of the pages and end in the last.
func totalBetween(pages []page, first, end uint32) (total int64) {
	for i := range pages {
		p := &pages[i]
		if i > 0 && p.last < end {
			total += p.figure
			continue
		}
		var t totals
		if t.decode(p.body, p.last, first); t.newest < end {
			total += t.older + t.head
		}
		for t.newest >= end && t.oldest < end {
			total += t.takeOldest()
		}
	}
	return total
}
