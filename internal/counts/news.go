package counts

import "example.com/velocity/internal/request/snapshot"

// News is what a run of reads has to tell a coordinator of hot keys, once for them all. The zero value is empty.
type News struct{ items []newsItem }

type newsItem struct {
	key       uint64
	hot       bool
	tape      *tape
	following snapshot.Following
	inOrder   bool
}

// Empty reports whether there is nothing to tell.
func (n *News) Empty() bool { return len(n.items) == 0 }

// Drain appends the news as pieces, and empties it. The store must not have been unlocked since the reads.
func (n *News) Drain(dst []byte) []byte {
	for _, item := range n.items {
		piece := snapshot.Piece{Key: item.key, Hot: item.hot}
		if t := item.tape; t != nil {
			piece.Tape, piece.Series, piece.Correction = t.id, t.series, t.correction
			piece.Began, piece.Through = t.began, t.through
			piece.Offset = item.advance()
			piece.Data = t.data[piece.Offset:]
		}
		dst = piece.Append(dst)
	}
	clear(n.items)
	n.items = n.items[:0]
	return dst
}

// advance returns where an item's piece starts. What the coordinator said that it has is a round trip old, so a piece that
// comes in order also leaves out those that are still on their way.
func (item *newsItem) advance() (offset int) {
	t, follower := item.tape, item.following.Name()
	offset = min(item.following.Length(t.id), len(t.data))
	if item.inOrder {
		offset, t.sent[follower] = max(offset, t.sent[follower]), len(t.data)
	}
	return offset
}

// about returns the item for a key's tape, or with nil any item for the key.
func (n *News) about(key uint64, t *tape) *newsItem {
	for i := range n.items {
		if item := &n.items[i]; item.key == key && (t == nil || item.tape == nil || item.tape == t) {
			return item
		}
	}
	n.items = append(n.items, newsItem{key: key})
	return &n.items[len(n.items)-1]
}

func (n *News) addHot(q *Query) { n.about(q.Key.Hi, nil).hot = true }

func (n *News) addTape(q *Query, t *tape) {
	item := n.about(q.Key.Hi, t)
	item.tape, item.following, item.inOrder = t, q.Following, item.inOrder || q.InOrder
}
