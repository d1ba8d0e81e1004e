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
			t.send()
			h.After(takes, t.end)
		})
	}
	clock.Run(time.Second)
	if len(began) != 3 || began[1]-began[0] < 60*time.Millisecond || began[2]-began[1] < longestTurn+longestRest {
		t.Errorf("the turns began at %v", began)
	}
}

func TestASlowReadIsRestEnough(t *testing.T) {
	const reading, arriving = 80 * time.Millisecond, 10 * time.Millisecond
	clock := simhost.New(1)
	h := clock.NewHost()
	pacer := Pacer{Host: h}
	var began []time.Duration
	for range 2 {
		pacer.take(func(t *turn) {
			began = append(began, h.Now())
			h.After(reading, t.send)
			h.After(reading+arriving, t.end)
		})
	}
	clock.Run(time.Second)
	if len(began) != 2 || (began[1]-began[0]).Round(arriving) != reading+arriving {
		t.Errorf("the turns began at %v", began)
	}
}
