package machine

import (
	"math"
	"os"
	"testing"
)

func TestCoresAreDividedInProportion(t *testing.T) {
	for total, want := range map[int][2]int{2: {1, 1}, 4: {2, 1}, 8: {3, 4}, 16: {9, 6}, 32: {18, 12}, 96: {18, 12}} {
		m, err := divide(make(Cores, total), 0, 12)
		if err != nil || [2]int{len(m.Servers), len(m.Generator)} != want {
			t.Errorf("%d cores gave %+v, %v; want %d for the servers and the generator", total, m, err, want)
		}
	}
	if _, err := divide(Cores{0}, 0, 12); err == nil {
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
