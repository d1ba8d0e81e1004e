package relay

import (
	"testing"
	"time"
)

func TestADeskCountsTheTimeThatACallLayInItsSocket(t *testing.T) {
	const lay = 300 * time.Millisecond
	r := newRig(t, 3)
	for _, s := range r.sessions {
		s.caller.Waited = func() time.Duration { return lay }
	}
	r.record()
	if call := r.taken[0]; call.Ticket().Deadline != call.Began()+call.Timeout-lay {
		t.Errorf("a call that began at %v has %+v", call.Began(), call.Ticket())
	}
}
