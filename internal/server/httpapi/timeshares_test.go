package httpapi

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/platform/quota"
	"example.com/velocity/internal/server/account"
	"example.com/velocity/internal/testing/knownbug"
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
				shares.took(min(wait, given), wait == time.Millisecond)
				left -= min(wait, given)
			}
		}
	}
}

func TestAHealthyClusterStoresAsManyPartsAsTheTimeoutHasRoomFor(t *testing.T) {
	const roundTrip = 10 * time.Millisecond
	for _, parts := range []int{2, 13, 40} {
		for timeout := 2 * roundTrip; timeout < 50*roundTrip; timeout += 3 * time.Millisecond {
			var shares timeShares
			left, stored := timeout, 0
			for rest := parts; rest > 0; rest-- {
				took := min(shares.next(left, rest), roundTrip)
				shares.took(took, took == roundTrip)
				left, stored = left-took, stored+int(took/roundTrip)
			}
			if stored != min(parts, int(timeout/roundTrip)) {
				t.Fatalf("%d of %d parts were stored within %v", stored, parts, timeout)
			}
		}
	}
}

func TestKnownBugABatchGoesInPartsForFeaturesThatItDoesNotAskFor(t *testing.T) {
	memory := quota.New(32<<20, false).For("")
	payer := &account.Account{Memory: &memory, EventBytes: func() int64 { return 84 << 10 }} // as with hundreds of features
	const event = `{"id": "a", "type": "auth", "fields": {"card": "c"}, "features": ["n"]}`
	var broken error
	if parts := partsOf(payer, []byte(`{"events": [`+strings.Repeat(event+",", 999)+event+"]}")); parts != nil {
		broken = fmt.Errorf("a batch that asks for one feature takes %d round trips", len(parts))
	}
	knownbug.Shows(t, "With hundreds of features, a large batch needs many round trips", broken, "round trips")
}
