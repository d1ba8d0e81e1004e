package routing

import (
	"math"
	"slices"
)

// A Span is the keys whose hashes lie from one to another.
type Span struct {
	From uint64 `json:"from"`
	Last uint64 `json:"last"`
}

// Spans are some keys.
type Spans []Span

// AllKeys has every hash.
var AllKeys = Spans{{0, math.MaxUint64}}

// SpansOf returns a shard's keys.
func (t Table) SpansOf(shard ShardID) (spans Spans) {
	for i, r := range t {
		if r.Shard == shard {
			spans = append(spans, Span{r.From, t.last(i)})
		}
	}
	return spans
}

// Has reports whether a hash is among the keys.
func (ss Spans) Has(hash uint64) bool {
	return slices.ContainsFunc(ss, func(s Span) bool { return s.From <= hash && hash <= s.Last })
}

// edges returns ranges without shards that begin where a span does, and just after one.
func (ss Spans) edges() (edges Table) {
	for _, s := range ss {
		edges = append(edges, Range{From: s.From}, Range{From: s.Last + 1})
	}
	return edges
}
