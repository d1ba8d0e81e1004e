package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/testing/must"
)

func TestTopShowsLiveEventsThatComeLate(t *testing.T) {
	t.Parallel()
	x := newErasure(calmWorld(t, 3, 1))
	busyWith := func(delay time.Duration) error {
		x.Run(10 * time.Second)
		for n := range 10 {
			x.traffic.exchange(x.cardPayment(fmt.Sprint(delay, n), x.Wall()-delay.Milliseconds()))
		}
		x.Run(time.Second)
		return withView(x.machines[0].node.Replica(0), func(v inspect.View) error {
			if len(must.Get(v.BusyKeys(t.Context(), inspect.BusyQuery{Limit: 1}))) == 0 {
				return errors.New("no key is busy")
			}
			return nil
		})
	}
	must.Succeed(t, busyWith(30*time.Second))
	must.Succeed(t, busyWith(70*time.Second))
}
