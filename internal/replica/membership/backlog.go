package membership

import (
	"time"

	"example.com/velocity/internal/replica/core"
)

// maxVainTerms bounds the hesitation, so that two elections still fit in the leaderlessLimit.
const maxVainTerms = 3

// A backlog is how a replica's unlogged writes have fared under its leaders. Where all nodes are slow, every leader looks
// silent or stuck, and replacing each before it has logged anything would keep them so.
type backlog struct {
	oldest  time.Duration // when the oldest write arrived
	movedAt time.Duration // since when it has been the oldest

	term      uint64
	vainTerms int // that have begun since the log was last level with the writes
}

// note takes the present unlogged writes and term, and reports whether the term is new.
func (b *backlog) note(writes core.Unlogged, term uint64, now time.Duration) (isNewTerm bool) {
	oldest, waiting := writes.Oldest()
	if !waiting || oldest != b.oldest {
		b.oldest, b.movedAt = oldest, now
	}
	isNewTerm, b.term = term != b.term, term
	if !waiting || now-oldest < leaderTimeout {
		b.vainTerms = 0
	} else if isNewTerm {
		b.vainTerms++
	}
	return isNewTerm
}

// hesitation returns how long a reason for an election must last. It doubles with each term that hasn't ended the backlog.
func (b *backlog) hesitation() time.Duration {
	if b.vainTerms == 0 {
		return 0
	}
	return busySilence << min(b.vainTerms, maxVainTerms)
}
