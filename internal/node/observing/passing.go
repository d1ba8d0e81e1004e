package observing

import (
	"maps"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/storage/trust"
)

// A node that has left a shard may never ask for its word of it again. So the observer passes that on to the shard's present seats.

// ToPassOn returns the words of data shards that those have yet to judge. It forgets a removed node once it has none.
func (o *Observer) ToPassOn(m *cluster.Map) (words []trust.Word) {
	for _, node := range slices.Sorted(maps.Keys(o.known)) {
		before := len(words)
		for _, w := range o.known[node] {
			shard := m.Shard(w.Shard)
			if w.Shard != cluster.Control && shard != nil && !slices.Contains(shard.Nodes(), node) && !w.Equal(o.judged[logOf{node, w.Shard}]) {
				words = append(words, w)
			}
		}
		if len(words) == before && m.Node(node) == nil {
			delete(o.known, node)
			maps.DeleteFunc(o.judged, func(log logOf, _ trust.Word) bool { return log.node == node })
			o.changed = true
		}
	}
	return words
}

type logOf struct {
	node  cluster.NodeID
	shard cluster.ShardID
}

// NoteJudged takes words that show a seat no loss, or none that is still to be recorded.
func (o *Observer) NoteJudged(words []trust.Word) {
	for _, w := range words {
		o.judged[logOf{w.History.Of, w.Shard}] = w
	}
}
