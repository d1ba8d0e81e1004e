package record

import (
	"math"
	"math/big"
	"math/bits"

	"example.com/velocity/internal/model/feature"
)

// An avg is kept as the series of a count and of a sum. A stddev also has those of the sum of the squares.
// A series' limb says which it is.
const (
	firstOfSum     = 1
	firstOfSquares = firstOfSum + sumLimbs
	momentLimbs    = firstOfSquares + 2*sumLimbs
)

// moments are the totals of those series, over a bucket or a window.
type moments [momentLimbs]int64

// limbsOf returns how many series a kind has.
func limbsOf(kind feature.Kind) uint8 {
	switch kind {
	case feature.Sum:
		return sumLimbs
	case feature.Avg:
		return firstOfSquares
	case feature.Stddev:
		return momentLimbs
	}
	return 1
}

// squareLimb is limb for an amount's square.
func squareLimb(amount int64, n uint8) int64 {
	high, low := bits.Mul64(sizeOf(amount), sizeOf(amount))
	shift := uint(n) * limbBits
	return int64((low>>shift | high<<(64-shift) | high>>(shift-64)) % (1 << limbBits)) // a shift that wraps gives zero
}

func sizeOf(n int64) uint64 { return uint64(max(n, -n)) }

// statistic is Kind.Statistic, without allocating for ordinary amounts.
func (m *moments) statistic(kind feature.Kind) (value int64, fits bool) {
	// Within these bounds the sums fit in 63 bits, and the root below in 52.
	const mostCount, mostMiddle, mostTop = 1 << 38, 1 << 38, 1 << 17
	ordinary := func(limbs []int64) bool { return sizeOf(limbs[1]) < mostMiddle && sizeOf(limbs[2]) < mostTop }
	join := func(limbs []int64) int64 { return limbs[0] + limbs[1]<<limbBits + limbs[2]<<(2*limbBits) }
	ofSum, ofSquares := m[firstOfSum:firstOfSquares], m[firstOfSquares:]
	if m[0] >= mostCount || !ordinary(ofSum) || !ordinary(ofSquares) || [3]int64(ofSquares[3:]) != [3]int64{} {
		return kind.Statistic(big.NewInt(m[0]), joinBig(ofSum), joinBig(ofSquares))
	}
	count, sum := uint64(m[0]), join(ofSum)
	if kind == feature.Stddev {
		twice, exists := twiceRoot(count, sizeOf(sum), uint64(join(ofSquares)))
		return int64((twice + count) / (2 * count)), exists
	}
	value = int64((2*sizeOf(sum) + count) / (2 * count))
	if sum < 0 {
		value = -value
	}
	return value, true
}

// twiceRoot returns twice the root of count*squares - sum*sum, rounded down.
func twiceRoot(count, sum, squares uint64) (root uint64, exists bool) {
	high, low := bits.Mul64(4*count, squares)
	lessHigh, lessLow := bits.Mul64(2*sum, 2*sum)
	low, borrow := bits.Sub64(low, lessLow, 0)
	high, borrow = bits.Sub64(high, lessHigh, borrow)
	if borrow != 0 {
		return 0, false
	}
	for root = uint64(math.Sqrt(float64(high)*(1<<64)+float64(low))) + 2; ; root-- {
		if h, l := bits.Mul64(root, root); h < high || h == high && l <= low {
			return root, true
		}
	}
}

func joinBig(limbs []int64) *big.Int {
	var total, part big.Int
	for n, limb := range limbs {
		total.Add(&total, part.Lsh(part.SetInt64(limb), uint(n)*limbBits))
	}
	return &total
}

// setStatistic takes the totals of a feature's series.
func (v *Values) setStatistic(s *series, totals []int64) {
	var m moments
	copy(m[:], totals[:limbsOf(s.kind)])
	v.Numbers[s.bit] = 0
	if m[0] <= 0 {
		v.Empty |= 1 << s.bit
	} else if value, fits := m.statistic(s.kind); fits {
		v.Numbers[s.bit] = value
	} else {
		v.Overflow |= 1 << s.bit
	}
}

// Powers are the count, the sum and the sum of squares of a bucket, each as the two halves of its last 128 bits.
type Powers [3]struct{ Low, High int64 }

func (m *moments) bucket(f *feature.Feature, start int64) Bucket {
	b := Bucket{Feature: f, Start: start, Powers: new(Powers)}
	for i, limbs := range [...][]int64{m[:firstOfSum], m[firstOfSum:firstOfSquares], m[firstOfSquares:]} {
		b.Powers[i].Low, b.Powers[i].High = wideSum(limbs)
	}
	if m[0] > 0 {
		value, fits := m.statistic(f.Kind)
		b.Value, b.Overflow = value, !fits
	}
	return b
}
