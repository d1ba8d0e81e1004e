package record

import "encoding/binary"

// An extreme's buckets are copied as they are, but for those that two parts share. So a touch decodes one or two.

// bestIn returns the ranking with the best value from some bucket on. One that is unsure matters only if its bound beats all that is known.
func (s *series) bestIn(body []byte, now, first uint32) Ranking {
	none := s.newRanking(0)
	var stored, best storedRanking
	var bestScore int64
	for len(body) > 0 {
		if body = stored.next(body, now); stored.bucket < first || len(stored.values) == 0 {
			continue
		}
		value, _ := uvarint(stored.values, 0)
		score := (unzigzag(value) + s.origin(stored.bucket)) ^ none.flip
		if best.values == nil || score > bestScore || score == bestScore && best.flags>>countAt == 0 {
			best, bestScore = stored, score
		}
	}
	return s.decodeRanking(&best)
}

// extremes returns a part's series, given its next body.
func (p *part) extremes(s *series, body []byte) []byte {
	if p.edit.Features>>s.bit&1 == 0 {
		return body
	}
	return binary.AppendVarint(append(p.room[:0], 1<<countAt), s.value(p.edit)-s.origin(s.bucketOf(p.tick)))
}

// appendSumOfExtremes appends the sum of one series of the two parts, from some bucket on.
func (x *Editor) appendSumOfExtremes(dst []byte, s *series, earlier, later []byte, now, first uint32) []byte {
	a, b := &x.parts[0], &x.parts[1]
	earlier, then := a.extremes(s, earlier), s.bucketOf(a.tick)
	if b.edit.Undo && b.edit.Features>>s.bit&1 != 0 {
		return s.appendWithout(dst, earlier, then, now, first, b.edit)
	}
	var next, same storedRanking
	for later = b.extremes(s, later); len(later) > 0; {
		if later = next.next(later, s.bucketOf(b.tick)); next.bucket < first {
			continue
		}
		if dst, earlier = same.seek(dst, earlier, then, now, first, next.bucket); same.bucket != next.bucket {
			dst = next.appendTo(dst, now)
			continue
		}
		sum, more := s.decodeRanking(&same), s.decodeRanking(&next)
		sum.merge(&more)
		dst = s.appendRanking(dst, &sum, now)
	}
	dst, _ = same.seek(dst, earlier, then, now, first, now+1)
	return dst
}

// appendWithout appends a series from some bucket on, with an edit's value taken back.
func (s *series) appendWithout(dst, body []byte, then, now, first uint32, e *Edit) []byte {
	var same storedRanking
	bucket := s.bucketOf(seconds(e.Time))
	if dst, body = same.seek(dst, body, then, now, first, bucket); same.bucket == bucket {
		r := s.decodeRanking(&same)
		r.Remove(s.value(e))
		dst = s.appendRanking(dst, &r, now)
	}
	dst, _ = same.seek(dst, body, then, now, first, now+1)
	return dst
}

// seek copies the rankings from first on that come before a bucket, counted back from now instead of then.
// It takes that bucket's own too, which it doesn't copy. If there is none, r is left with another bucket.
func (r *storedRanking) seek(dst, body []byte, then, now, first, bucket uint32) (_, rest []byte) {
	for r.bucket = bucket + 1; len(body) > 0; body = rest {
		switch rest = r.next(body, then); {
		case r.bucket > bucket:
			return dst, body
		case r.bucket < first:
			r.bucket = bucket + 1
		case r.bucket == bucket:
			return dst, rest
		default:
			dst = r.appendTo(dst, now)
		}
	}
	return dst, nil
}
