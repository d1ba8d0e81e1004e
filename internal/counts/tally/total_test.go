package tally

import (
	"math/big"
	"testing"

	"pgregory.net/rapid"

	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/feature"
)

func TestSumsAgreeWithBigIntegers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var total Total
		want := new(big.Int)
		for _, v := range rapid.SliceOf(rapid.Int64()).Draw(t, "amounts") {
			if rapid.Bool().Draw(t, "taken back") {
				total.Merge(feature.Sum, Number(v).Negated())
				want.Sub(want, big.NewInt(v))
			} else {
				total.Merge(feature.Sum, Number(v))
				want.Add(want, big.NewInt(v))
			}
		}
		if total.Overflows(feature.Sum) == want.IsInt64() || want.IsInt64() && total.Lo != want.Int64() {
			t.Fatalf("the total is %+v, want %v", total, want)
		}
		r := codec.NewReader(total.Append(nil))
		if decoded := ReadTotal(&r); decoded != total || r.Len() != 0 {
			t.Fatalf("%+v decodes as %+v", total, decoded)
		}
	})
}
