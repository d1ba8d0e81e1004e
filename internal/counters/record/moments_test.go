package record

import (
	"math/big"
	"math/rand/v2"
	"testing"

	"example.com/velocity/internal/model/feature"
)

func TestStatistics(t *testing.T) {
	const many, large = 1<<31 - 1, 1 << 40
	for _, c := range []struct {
		amounts     map[int64]int64 // how many of each
		avg, stddev int64
	}{
		{map[int64]int64{7: 1}, 7, 0},
		{map[int64]int64{1: 1, 2: 1}, 2, 1},
		{map[int64]int64{-1: 1, -2: 1}, -2, 1},
		{map[int64]int64{0: 2, 1: 1}, 0, 0},
		{map[int64]int64{2: 1, 4: 3, 5: 2, 7: 1, 9: 1}, 5, 2},
		{map[int64]int64{large: many, -large: many}, 0, large},
		{map[int64]int64{large: many, large - 1: many}, large, 1},
	} {
		var m moments
		for amount, times := range c.amounts {
			for limb := range m {
				m[limb] += times * momentLimb(amount, uint8(limb))
			}
		}
		for kind, want := range map[feature.Kind]int64{feature.Avg: c.avg, feature.Stddev: c.stddev} {
			if got, fits := m.statistic(kind); got != want || !fits {
				t.Errorf("the %s of %v is %d, %v", kind.Key(), c.amounts, got, fits)
			}
		}
	}
}

func TestQuickStatisticsAgreeWithBigIntegers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100_000 {
		var m moments
		var sum, squares, part big.Int
		amountBits, countBits := random.IntN(64), random.IntN(38)
		for range 1 + random.IntN(3) {
			amount, times := int64(random.Uint64())>>amountBits, 1+random.Int64N(1<<countBits)
			for limb := range m {
				m[limb] += times * momentLimb(amount, uint8(limb))
			}
			sum.Add(&sum, part.Mul(big.NewInt(amount), big.NewInt(times)))
			squares.Add(&squares, part.Mul(&part, big.NewInt(amount)))
		}
		for _, kind := range []feature.Kind{feature.Avg, feature.Stddev} {
			want, _ := kind.Statistic(big.NewInt(m[0]), &sum, &squares)
			if got, _ := m.statistic(kind); got != want {
				t.Fatalf("the %s of %v is %d, not %d", kind.Key(), m, got, want)
			}
		}
	}
}

func momentLimb(amount int64, n uint8) int64 {
	s := newSeries(&feature.Feature{Step: feature.Second}, feature.Stddev, n)
	return s.value(&Edit{Amounts: [2]int64{amount}})
}
