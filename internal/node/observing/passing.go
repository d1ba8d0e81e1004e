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
			if w.Shard != cluster.Control && shard != nil && !slices.Contains(shard.Nodes(), node) && !slices.ContainsFunc(o.judged[node], w.Equal) {
				words = append(words, w)
			}
		}
		if len(words) == before && m.Node(node) == nil {
			delete(o.known, node)
			delete(o.judged, node)
			o.changed = true
		}
	}
	return words
}

// NoteJudged takes words that show a seat no loss, or none that is still to be recorded.
func (o *Observer) NoteJudged(words []trust.Word) {
	for _, w := range words {
		if node := w.History.Of; !slices.ContainsFunc(o.judged[node], w.Equal) {
			o.judged[node] = append(o.judged[node], w)
		}
	}
}
