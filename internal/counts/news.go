package counts

import "example.com/velocity/internal/request/snapshot"

// News is what a run of reads has to tell a coordinator of hot keys, once for them all. The zero value is empty.
type News struct{ items []newsItem }

type newsItem struct {
	key  uint64
	hot  bool
	tape *tape
	from int // how much of it the coordinator has
}

// Empty reports whether there is nothing to tell.
func (n *News) Empty() bool { return len(n.items) == 0 }

// Drain appends the news as pieces, and empties it. The store must not have been unlocked since the reads.
func (n *News) Drain(dst []byte) []byte {
	for _, item := range n.items {
		piece := snapshot.Piece{Key: item.key, Hot: item.hot}
		if t := item.tape; t != nil {
			piece.Tape, piece.Series, piece.Began, piece.Through = t.id, t.series, t.began, t.through
			piece.Offset = min(item.from, len(t.data))
			piece.Data = t.data[piece.Offset:]
		}
		dst = piece.Append(dst)
	}
	clear(n.items)
	n.items = n.items[:0]
	return dst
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
	if item := n.about(q.Key.Hi, t); item.tape == nil {
		item.tape, item.from = t, q.Following.Length(t.id)
	}
}
