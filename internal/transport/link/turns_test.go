package link

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/velocity/internal/testing/must"
)

func TestAClientsLinkHasOneDialAtATimeAndBacksOff(t *testing.T) {
	for _, hangs := range []time.Duration{0, handshakeTimeout} {
		synctest.Test(t, func(t *testing.T) {
			var dials, open atomic.Int32
			l := New(Config{OfClient: true, Changed: func(error) {}, Dial: func(context.Context) (*Conn, error) {
				if dials.Add(1); open.Add(1) > 1 {
					t.Error("two dials overlap")
				}
				defer open.Add(-1)
				time.Sleep(hangs)
				return nil, io.EOF
			}})
			l.Connect()
			time.Sleep(time.Minute)
			if l.Close(); dials.Load() < 10 || dials.Load() > 250 {
				t.Errorf("there were %d dials in a minute", dials.Load())
			}
		})
	}
}

func TestDialsThatHangHoldUpOnlyThoseToTheirAddress(t *testing.T) {
	hung, sound := listen(t, false, admitAll).Addr().String(), listen(t, false, admitAll).Addr().String()
	for range dialsAtOnce {
		t.Cleanup(must.Get(awaitTurn(t.Context(), hung)))
	}
	soon, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, err := Introduce(soon, []string{hung}, nil, Hello{}); err == nil {
		t.Error("a dial didn't wait for its turn")
	}
	must.Get(Introduce(t.Context(), []string{hung, sound}, nil, Hello{}))
}
