package waiters

import (
	"slices"
	"testing"
	"time"
)

func TestAWaitEndsOnceWhenReadyAndNeverAfterItExpires(t *testing.T) {
	var l List
	var ended []string
	ready := false
	for name, expires := range map[string]time.Duration{"forever": 0, "short": time.Second, "long": time.Minute} {
		l.Add(func() bool { return ready }, expires, func() { ended = append(ended, name) })
	}
	l.Expire(2 * time.Second)
	ready = true
	l.Check()
	l.Check()
	if slices.Sort(ended); !slices.Equal(ended, []string{"forever", "long"}) {
		t.Errorf("%v ended", ended)
	}
}
