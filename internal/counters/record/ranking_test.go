package record

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/velocity/internal/model/feature"
)

func TestARankingGivesTheExtremeOrSaysThatItIsUnsure(t *testing.T) {
	random, unsure := rand.New(rand.NewPCG(1, 1)), 0
	for round := range 20_000 {
		s := series{kind: []feature.Kind{feature.Max, feature.FirstSeen}[round%2]}
		draw := func() (r Ranking, values []int64) {
			r = s.newRanking(0)
			for range random.IntN(8) {
				values = append(values, random.Int64N(9)-4)
				r.Add(values[len(values)-1])
			}
			for range random.IntN(len(values) + 1) {
				at := random.IntN(len(values))
				r.Remove(values[at])
				values = slices.Delete(values, at, at+1)
			}
			return r, values
		}
		r, values := draw()
		later, others := draw()
		r.merge(&later)
		values = slices.SortedFunc(slices.Values(append(values, others...)), r.Order)
		for ; len(values) > 0 && !r.Unsure(); values = values[1:] {
			if r.vacant() || r.best() != values[0] {
				t.Fatalf("%+v ranks %v", r, values)
			}
			r.Remove(values[0])
		}
		if r.Unsure() {
			unsure++
		}
		if r.count > 0 || len(values) > 0 && r.Order(values[0], r.best()) < 0 {
			t.Fatalf("%+v is left for %v", r, values)
		}
	}
	if unsure == 0 {
		t.Error("no ranking was unsure")
	}
}
