package legacy

import (
	"testing"

	"example.com/velocity/internal/event"
)

// A request that the log overtook is acknowledged without being pending, so a reopened replica must reach that entry again.
func TestARowThatOvertookItsRequestMustBeAppliedAgain(t *testing.T) {
	var p pendingRows
	s := &share{copy: event.CopyID{Hi: 1}, sender: 1, families: 1}
	p.applied(s, 7)
	if p.find(s) == nil || p.span() != 0 || p.lastApplied != 7 {
		t.Errorf("found %v, with %d pending and entry %d to reach", p.find(s), p.span(), p.lastApplied)
	}
}
