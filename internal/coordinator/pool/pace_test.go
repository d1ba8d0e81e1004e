package pool

import (
	"testing"
	"time"

	"example.com/velocity/internal/coordinator/admission"
	"example.com/velocity/internal/platform/host/realhost"
	"example.com/velocity/internal/testing/must"
)

func TestLanesFollowTheirWorkAndABusyOneIsPassedOver(t *testing.T) {
	var lanes []*lane
	for range 2 {
		guest, err := realhost.StartGuest(realhost.New())
		must.Succeed(t, err)
		defer guest.Close()
		lanes = append(lanes, &lane{guest: guest})
	}
	var turns turns
	var gates admission.Group
	if turns.next(lanes, time.Hour, &gates) != lanes[0] {
		t.Error("a second lane is used without need")
	}

	busy, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	first := lanes[0].guest
	first.After(0, func() {
		time.Sleep(50 * time.Millisecond) // as two calls with costly replies might
		first.After(time.Millisecond, func() {
			close(busy)
			<-release
		})
	})
	<-busy
	for !lanes[1].guest.Asleep() {
		time.Sleep(time.Millisecond)
	}
	for range 2 {
		if turns.next(lanes, time.Hour+100*time.Millisecond, &gates) != lanes[1] {
			t.Error("the busy lane was given calls")
		}
	}
}
