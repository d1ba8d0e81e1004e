package realhost

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAJobWaitsWhileFramesHaveHalfTheCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd(6)
		waited := func() time.Duration {
			began := time.Now()
			c.wait(time.Minute)
			return time.Since(began)
		}
		c.enter()
		c.enter()
		if got := waited(); got != 0 {
			t.Errorf("it waited %v for two frames", got)
		}
		c.enter()
		c.enter()
		if got := waited(); got != time.Minute {
			t.Errorf("it waited %v for frames that never ended", got)
		}
		time.AfterFunc(time.Second, c.leave)
		time.AfterFunc(2*time.Second, c.leave)
		if got := waited(); got != 2*time.Second {
			t.Errorf("it waited %v for two of four frames to end", got)
		}
	})
}
