package counts

import (
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/request/snapshot"
)

// SharedLists holds hot keys' lists for a run of reads, between which the store must not be changed or unlocked.
// Each key's are made and sent once, however many of the reads are about it. The zero value is empty.
type SharedLists struct {
	data []byte
	keys []sharedKey
}

type sharedKey struct {
	key    event.Hash
	starts [feature.FamilySize]int64
	base   int64
	since  uint64

	at    int // see snapshot.Snapshot.SharedAt
	depth uint64
}

// Bytes returns what the snapshots refer to; see snapshot.Reply.Shared.
func (l *SharedLists) Bytes() []byte { return l.data }

// Reset ends a run of reads.
func (l *SharedLists) Reset() {
	if len(l.keys) > 0 {
		l.data, l.keys = l.data[:0], l.keys[:0]
	}
}

// find returns lists that serve a query, or nil.
func (l *SharedLists) find(q *Query, w *tally.Window) *sharedKey {
	for i := 0; l != nil && i < len(l.keys); i++ {
		if k := &l.keys[i]; k.key == q.Key && k.starts == w.Starts && k.base == snapshot.ListBase(q.AsOf) && k.since <= q.Since {
			return k
		}
	}
	return nil
}

func (l *SharedLists) add(q *Query, w *tally.Window, s *snapshot.Snapshot) {
	l.data = s.Share(l.data)
	l.keys = append(l.keys, sharedKey{q.Key, w.Starts, snapshot.ListBase(q.AsOf), q.Since, s.SharedAt, s.Depth})
}
