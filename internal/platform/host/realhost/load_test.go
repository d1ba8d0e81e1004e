package realhost

import (
	"testing"
	"time"
)

func TestBusyGoesByTheLastSpanThatWasLongEnough(t *testing.T) {
	var m loadMeter
	for _, step := range []struct {
		now, used int64 // milliseconds
		want      bool
	}{{1000, 500, false}, {2000, 1400, true}, {2100, 1400, true}, {3000, 1500, false}} {
		if got := m.busy(time.Duration(step.now)*time.Millisecond, time.Duration(step.used)*time.Millisecond); got != step.want {
			t.Errorf("at %+v it says %v", step, got)
		}
	}
}
