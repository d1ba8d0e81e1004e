package raft

import (
	"testing"
	"time"

	"example.com/velocity/internal/platform/host/simhost"
)

func TestTurnsComeOneAtATimeWithARestAsLongAsEach(t *testing.T) {
	const never = time.Hour
	clock := simhost.New(1)
	h := clock.NewHost()
	pacer := Pacer{Host: h}
	var began []time.Duration
	for _, takes := range []time.Duration{30 * time.Millisecond, never, 0} {
		pacer.take(func(t *turn) {
			began = append(began, h.Now())
			h.After(takes, t.end)
		})
	}
	clock.Run(time.Second)
	if len(began) != 3 || began[1]-began[0] < 60*time.Millisecond || began[2]-began[1] < longestTurn+longestRest {
		t.Errorf("the turns began at %v", began)
	}
}
