package fold

import "example.com/velocity/internal/counters/runs"

// siftedTogether members fit a core's first cache.
const siftedTogether = 256

// A sieve tells which of a part's members the earlier runs may have. Most are new.
type sieve struct {
	unsifted []item
	sifted   []runs.Sifted
	room     [siftedTogether]runs.Sifted
}

func (s *sieve) start(sorted []item) { s.unsifted, s.sifted = sorted, nil }

// next answers for the next member.
func (s *sieve) next(earlier *runs.Reader) (maybe bool) {
	if len(s.sifted) == 0 {
		count := 0
		for ; count < len(s.room) && len(s.unsifted) > 0; count++ {
			s.room[count].Key, s.unsifted = s.unsifted[0].key(), s.unsifted[sameKeyCount(s.unsifted):]
		}
		s.sifted = s.room[:count]
		earlier.Sift(s.sifted)
	}
	maybe, s.sifted = s.sifted[0].Maybe, s.sifted[1:]
	return maybe
}
