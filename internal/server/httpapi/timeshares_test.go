package httpapi

import (
	"testing"
	"time"
)

func TestPartsThatWaitForADownShardLeaveTimeForTheRest(t *testing.T) {
	const timeout = 500 * time.Millisecond
	for _, parts := range []int{1, 2, 5, 40} {
		for _, wait := range []time.Duration{time.Millisecond, 200 * time.Millisecond, timeout} {
			var shares timeShares
			left := timeout
			for rest := parts; rest > 0; rest-- {
				given := shares.next(left, rest)
				if given > left || given < timeout/time.Duration(2*parts) || wait == time.Millisecond && given < left/2 {
					t.Fatalf("with %d parts that wait %v, one gets %v of the %v that are left", parts, wait, given, left)
				}
				shares.took(min(wait, given))
				left -= min(wait, given)
			}
		}
	}
}
