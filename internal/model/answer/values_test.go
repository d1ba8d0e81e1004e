package answer

import (
	"math"
	"slices"
	"testing"
)

func TestValuesKeepEveryNumberAndFlag(t *testing.T) {
	var v Values
	v.Reset(2)
	v.Set(0, Value{Status: Stale})
	want := []Value{{}, {Status: Unavailable, Reason: Timeout}}
	v.Reset(7)
	v.Set(1, want[1])
	for _, number := range []int64{math.MinInt64, math.MinInt64 + 1, math.MinInt64 + 2, 0, math.MaxInt64} {
		v.SetOK(len(want), number)
		want = append(want, Value{Status: OK, Value: number})
	}
	if got := v.All(); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
