package node

import (
	"testing"
	"time"
)

func TestAnImportTakesOnlyWhatRequestsLeave(t *testing.T) {
	const calls = 100
	var r importRate
	var traffic Traffic
	for _, step := range []struct {
		what            string
		wait            time.Duration // zero for no requests
		importing, busy bool
		want            float64 // times the least rate
	}{
		{"a slow start", time.Second, false, false, 1},
		{"requests alone", time.Millisecond, false, false, 1},
		{"room to spare", time.Millisecond, true, false, speedUp},
		{"a little slower", 2 * time.Millisecond, true, false, speedUp * speedUp},
		{"much slower", 3 * time.Millisecond, true, false, speedUp * speedUp * slowDown},
		{"busy cores", time.Millisecond, true, true, 1},
		{"no requests", 0, true, true, 0},
		{"requests again", time.Millisecond, true, true, 1},
	} {
		if step.importing {
			r.spend(1)
		}
		if step.wait != 0 {
			traffic.Latencies[0] += calls
			traffic.Waited += calls * step.wait
		}
		r.review(&traffic, step.busy, step.importing)
		if int(r.bytesPerSecond) != int(step.want*leastImportRate) {
			t.Errorf("%s: %.2f times the least rate, want %.2f", step.what, r.bytesPerSecond/leastImportRate, step.want)
		}
	}
}
