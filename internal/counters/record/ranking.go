package record

import (
	"cmp"
	"encoding/binary"
	"slices"

	"example.com/velocity/internal/model/feature"
)

// ranked is how many values a bucket of an extreme keeps, so that the next can step in when a copy is taken back.
const ranked = 3

// A Ranking is one bucket of a max, first_seen or last_seen: the values of its best few events, which are amounts or times.
type Ranking struct {
	bucket   uint32
	replaces bool // what earlier records have for the bucket is void
	more     bool // it may have other events, none of which beats its bound
	count    uint8
	flip     int64         // turns values into scores and back, so that the greatest is the best
	scores   [ranked]int64 // best first. With more and no count, the first is the bound
}

// A stored ranking starts with back<<rankingBits | count<<countAt | flags.
const (
	replacesFlag = 1 << iota
	moreFlag
	countAt     = iota
	rankingBits = countAt + 2
)

func (s *series) newRanking(bucket uint32) Ranking {
	return Ranking{bucket: bucket, flip: flipOf(s.kind)}
}

func flipOf(kind feature.Kind) int64 {
	if kind.KeepsLeast() {
		return -1
	}
	return 0
}

// Unsure reports that all the ranked values have been taken back, so that only the log can tell the bucket's extreme.
func (r *Ranking) Unsure() bool { return r.count == 0 && r.more }

// NearlyUnsure reports that the bucket would be Unsure without one more value.
func (r *Ranking) NearlyUnsure() bool { return r.count == 1 && r.more }

func (r *Ranking) vacant() bool { return r.count == 0 && !r.more }

// stored is how many of the scores mean something.
func (r *Ranking) stored() uint8 {
	if r.Unsure() {
		return 1
	}
	return r.count
}

// best returns the extreme, or the bound of one that is Unsure.
func (r *Ranking) best() int64 { return r.scores[0] ^ r.flip }

func (r *Ranking) bound() int64 { return r.scores[r.stored()-1] }

// Order compares two values, of which the more extreme comes first.
func (r *Ranking) Order(a, b int64) int { return cmp.Compare(b^r.flip, a^r.flip) }

// Shuts reports whether every place has a value that is at least as extreme as one.
func (r *Ranking) Shuts(value int64) bool { return r.count == ranked && value^r.flip <= r.bound() }

// Add takes in an event's value.
func (r *Ranking) Add(value int64) {
	score := value ^ r.flip
	if r.more && score < r.bound() { // one of the others may beat it
		return
	}
	at := r.count
	for at > 0 && r.scores[at-1] < score {
		at--
	}
	if r.count == ranked {
		r.more = true
	} else {
		r.count++
	}
	if at < ranked {
		copy(r.scores[at+1:], r.scores[at:])
		r.scores[at] = score
	}
}

// Remove takes back a value that was added.
func (r *Ranking) Remove(value int64) {
	if at := slices.Index(r.scores[:r.count], value^r.flip); at >= 0 {
		copy(r.scores[at:r.count], r.scores[at+1:r.count]) // the last to go stays, as the bound
		r.count--
	}
}

func (r *Ranking) edit(value int64, undo bool) {
	if undo {
		r.Remove(value)
	} else {
		r.Add(value)
	}
}

// merge takes in the same bucket of a later record.
func (r *Ranking) merge(later *Ranking) {
	if later.replaces {
		*r = *later
		return
	}
	other := *later
	if other.more && (!r.more || other.bound() > r.bound()) { // the one with the better bound decides what can be ranked
		*r, other = other, *r
		r.replaces = other.replaces
	}
	for _, score := range other.scores[:other.count] {
		r.Add(score ^ r.flip)
	}
}

// origin is what an extreme's value is stored as a difference from.
func (s *series) origin(bucket uint32) int64 {
	if s.holds != rankedTimes {
		return 0
	}
	return s.start(bucket)
}

// A storedRanking is one bucket of an extreme, of which only the head is decoded.
type storedRanking struct {
	bucket uint32
	flags  uint64 // with the count
	values []byte
}

// next takes the first ranking off a series whose record's newest event is in the bucket now.
func (r *storedRanking) next(body []byte, now uint32) (rest []byte) {
	packed, at := uvarint(body, 0)
	end, left := at, packed%(1<<rankingBits)>>countAt
	if left == 0 && packed&moreFlag != 0 {
		left = 1
	}
	for ; left > 0; end++ {
		left -= uint64(^body[end] >> 7)
	}
	r.bucket, r.flags, r.values = now-uint32(packed>>rankingBits), packed%(1<<rankingBits), body[at:end]
	return body[end:]
}

func (r *storedRanking) appendTo(dst []byte, now uint32) []byte {
	return append(binary.AppendUvarint(dst, uint64(now-r.bucket)<<rankingBits|r.flags), r.values...)
}

func (s *series) decodeRanking(stored *storedRanking) Ranking {
	r := s.newRanking(stored.bucket)
	r.replaces, r.more, r.count = stored.flags&replacesFlag != 0, stored.flags&moreFlag != 0, uint8(stored.flags>>countAt)
	for i, at := 0, 0; at < len(stored.values); i++ {
		var value uint64
		value, at = uvarint(stored.values, at)
		r.scores[i] = (unzigzag(value) + s.origin(r.bucket)) ^ r.flip
	}
	return r
}

// appendRankings decodes an extreme's buckets from first on, oldest first.
func (s *series) appendRankings(dst []Ranking, body []byte, now, first uint32) []Ranking {
	for stored := (storedRanking{}); len(body) > 0; {
		if body = stored.next(body, now); stored.bucket >= first {
			dst = append(dst, s.decodeRanking(&stored))
		}
	}
	return dst
}

// appendExtremes is the inverse of appendRankings.
func (s *series) appendExtremes(dst []byte, rankings []Ranking, now uint32) []byte {
	for i := range rankings {
		dst = s.appendRanking(dst, &rankings[i], now)
	}
	return dst
}

func (s *series) appendRanking(dst []byte, r *Ranking, now uint32) []byte {
	packed := uint64(now-r.bucket)<<rankingBits | uint64(r.count)<<countAt
	if r.more {
		packed |= moreFlag
	}
	if r.replaces {
		packed |= replacesFlag
	} else if r.vacant() {
		return dst
	}
	dst = binary.AppendUvarint(dst, packed)
	for _, score := range r.scores[:r.stored()] {
		dst = binary.AppendVarint(dst, (score^r.flip)-s.origin(r.bucket))
	}
	return dst
}

// rankingIn returns a bucket's place among rankings that are in order, and makes one if there is none.
func (s *series) rankingIn(rankings *[]Ranking, bucket uint32) *Ranking {
	at := len(*rankings)
	for at > 0 && (*rankings)[at-1].bucket >= bucket {
		at--
	}
	if at == len(*rankings) || (*rankings)[at].bucket != bucket {
		*rankings = slices.Insert(*rankings, at, s.newRanking(bucket))
	}
	return &(*rankings)[at]
}
