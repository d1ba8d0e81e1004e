// Package shares tells light callers from heavy ones, so that a flood gets no other caller's writes declined.
package shares

import "time"

const (
	// shareHalfLife is how soon a caller's writes are forgotten.
	shareHalfLife = time.Second
	// mostCallers bounds the memory. Those with the least shares go first.
	mostCallers = 8192
)

// Shares know how many bytes of writes each caller has lately had held. A caller is the first part of its frames' ids.
type Shares struct {
	bytes          map[uint64]float64
	total, squares float64
	pastBounds     float64 // held since the replica last had room
	fadedAt        time.Duration
}

// Note counts a write that is held. With full, there was no room for it.
func (s *Shares) Note(caller uint64, size int, full bool) {
	if full {
		s.pastBounds += float64(size)
	}
	if s.bytes == nil {
		s.bytes = map[uint64]float64{}
	} else if len(s.bytes) >= mostCallers {
		s.scale(1, 2*s.total/mostCallers)
	}
	was := s.bytes[caller]
	is := was + float64(size)
	s.bytes[caller], s.total, s.squares = is, s.total+float64(size), s.squares+is*is-was*was
}

// Light reports whether a write would leave its caller with under half of the usual share. That is the mean over bytes,
// so many small callers don't make each other look large. The half falls to nothing as the reserve is used up, so the
// lightest callers are the last to be declined.
func (s *Shares) Light(caller uint64, size int, reserve int64) bool {
	left := 1 - s.pastBounds/max(min(float64(reserve), s.total/4), 1)
	return (s.bytes[caller]+float64(size))*s.total < left/2*s.squares
}

// NoteRoom refills the reserve.
func (s *Shares) NoteRoom() { s.pastBounds = 0 }

// Fade lets earlier writes count for less, if that is due.
func (s *Shares) Fade(now time.Duration) {
	if now-s.fadedAt >= shareHalfLife {
		s.fadedAt = now
		s.scale(0.5, 1)
	}
}

// scale forgets the callers that it leaves with too little. It keeps to whole numbers, so that the order of adding has no effect on a simulation.
func (s *Shares) scale(factor, least float64) {
	s.total, s.squares = 0, 0
	for caller, bytes := range s.bytes {
		if bytes = float64(int64(bytes * factor)); bytes < least {
			delete(s.bytes, caller)
		} else {
			s.bytes[caller], s.total, s.squares = bytes, s.total+bytes, s.squares+bytes*bytes
		}
	}
}
