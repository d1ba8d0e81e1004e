package schedule

import (
	"math/rand/v2"
	"slices"

	"example.com/velocity/internal/tools/faulttest/record"
)

func shuffled[T any](random *rand.Rand, items []T) []T {
	items = slices.Clone(items)
	random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

func without(nodes, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return slices.Contains(excluded, node) })
}

func (s *Schedule) others(nodes []string) []string { return without(s.Cluster.Nodes(), nodes) }

func (s *Schedule) callersExcept(nodes []string) []string {
	return append(s.others(nodes), record.GoClient)
}

func (s *Schedule) coin() bool { return s.random.IntN(2) == 0 }

func (s *Schedule) anyShard() []string { return s.shards[s.random.IntN(len(s.shards))] }

// minority picks nodes whose loss leaves every shard a majority: a tenth of a large cluster, and one or,
// with five seats, perhaps two of a small one.
func (s *Schedule) minority() []string {
	count := max(len(s.Cluster.Nodes())/10, 1+s.random.IntN(len(s.shards[0])/2))
	return tolerable(s.shards, shuffled(s.random, s.Cluster.Nodes()), count)
}

// tolerable returns the first candidates, up to count, that each hold a seat and together hold no shard's majority.
func tolerable(shards [][]string, candidates []string, count int) (chosen []string) {
	for _, node := range candidates {
		trial := append(slices.Clone(chosen), node)
		seated := slices.ContainsFunc(shards, func(seats []string) bool { return slices.Contains(seats, node) })
		fatal := slices.ContainsFunc(shards, func(seats []string) bool { return len(without(seats, trial)) <= len(seats)/2 })
		if seated && !fatal && len(chosen) < count {
			chosen = trial
		}
	}
	return chosen
}
