package coordinator

import (
	"testing"
	"time"
)

func TestTroubleHasNoNegativeAge(t *testing.T) {
	view := shardView{troubleSince: 2 * time.Second}
	for now, want := range map[time.Duration]time.Duration{time.Second: 0, 5 * time.Second: 3 * time.Second} {
		if got := view.troubleFor(now); got != want {
			t.Errorf("at %v: %v, want %v", now, got, want)
		}
	}
}
