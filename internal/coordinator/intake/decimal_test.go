package intake_test

import (
	"math/big"
	"testing"

	"pgregory.net/rapid"

	"example.com/velocity/internal/coordinator/intake"
)

func TestDecimalsAgreeWithExactFractions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		written := rapid.StringMatching(`[+-]?[019]{1,21}(\.[05]{1,4})?([eE][+-]?[012]?\d)?`).Draw(t, "number")
		want, _ := new(big.Rat).SetString(written)
		d, parsed := intake.ParseDecimal(written)
		got, fits := d.Int64()
		if !parsed || d.IsWhole() != want.IsInt() || fits != (want.IsInt() && want.Num().IsInt64()) || fits && got != want.Num().Int64() {
			t.Fatalf("got %d, %v", got, fits)
		}
	})
}
