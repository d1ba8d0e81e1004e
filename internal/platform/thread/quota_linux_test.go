package thread

import (
	"runtime"
	"testing"
	"time"
)

func TestNoVigilIsKeptUnderAQuotaThatCanBeUsedUp(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(leastVigilCores))
	defer SetQuota(0)
	all := float64(len(ownCores()))
	for quota, want := range map[float64]int{0: 1, all - 0.5: 0, all: 1} {
		SetQuota(quota)
		v := NewVigil(time.Hour)
		wait(&v, 1, 0)
		if polls, _ := wait(&v, 1, 0); polls != want {
			t.Errorf("a quota of %v among %v cores gave %d polls", quota, all, polls)
		}
	}
}
