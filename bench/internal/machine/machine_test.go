package machine

import (
	"math"
	"os"
	"testing"
)

func TestCoresAreDividedInProportion(t *testing.T) {
	for total, want := range map[int]int{2: 1, 4: 2, 8: 3, 16: 9, 32: 18, 96: 18} {
		m, err := divide(make(Cores, total), 0)
		if err != nil || len(m.Servers) != want || len(m.Generator) != total-want {
			t.Errorf("%d cores gave %+v, %v; want %d for the servers", total, m, err, want)
		}
	}
	if _, err := divide(Cores{0}, 0); err == nil {
		t.Error("one core was divided")
	}
}

func TestEveryPartHasACore(t *testing.T) {
	for i, want := range []string{"4", "4", "5"} {
		if got := (Cores{4, 5}).Part(i, 3).String(); got != want {
			t.Errorf("part %d is %q, want %q", i, got, want)
		}
	}
}

func TestMeasuringThisProcess(t *testing.T) {
	if usage, err := Measure(os.Getpid()); err != nil || usage.Memory < 1<<20 {
		t.Errorf("got %+v, %v", usage, err)
	}
}

func TestTheWatchStopsAtTheReserve(t *testing.T) {
	if WatchDisk(t.Context(), t.TempDir(), math.MaxInt64) == nil {
		t.Error("no error")
	}
}
