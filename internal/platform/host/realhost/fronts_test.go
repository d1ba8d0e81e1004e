package realhost

import "testing"

func TestANodeWithAQuotaHasMoreFrontThreads(t *testing.T) {
	for _, c := range []struct {
		cores  int
		quota  float64
		fronts int
	}{{4, 0, 1}, {6, 0, 2}, {4, 4, 2}, {6, 4, 2}, {4, 3.5, 2}, {2, 2, 1}, {8, 8, 4}, {4, 16, 2}} {
		if got := frontsFor(c.cores, c.quota); got != c.fronts {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
