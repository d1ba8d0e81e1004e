package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
)

func calmRelayer(t *testing.T) (*world, *caller) {
	w := calmWorld(t, 3, 1)
	c := newRelayer(w)
	c.beside, w.gentle = 0, false
	w.traffic.record(c)
	return w, c
}

func TestARelayedCallOutrunsAPausedOrKilledNode(t *testing.T) {
	w, c := calmRelayer(t)
	for _, m := range w.machines {
		for _, fault := range []func(){m.host.Pause, m.kill} {
			w.Run(3 * time.Second)
			fault()
			for range 5 {
				r := w.traffic.record(c)
				if took := w.Now() - r.began; r.Outcome != answer.Stored || r.Unanswered() || took > promptly {
					w.broke("with n%d away, a write was %s after %v", m.id, r.Outcome, took)
				}
			}
			m.kill()
			m.start()
			w.awaitHealth("a restart")
		}
	}
}

// delayAnswers holds back what every node says next to a caller.
func (c *caller) delayAnswers(by time.Duration) {
	for _, conn := range c.connections {
		conn.returnAt = c.w.Now() + by
	}
}

func TestRuleAnAnswerFromBeforeAPauseEndsNoLaterCall(t *testing.T) {
	w, c := calmRelayer(t)
	kept := slices.Clone(c.connections)
	for range 10 {
		c.delayAnswers(dormantAfter + 5*time.Second)
		w.After(100*time.Millisecond, func() {
			for _, m := range w.machines {
				m.host.Pause()
			}
		})
		w.After(dormantAfter+time.Second, func() {
			for _, m := range w.machines {
				m.host.Resume()
			}
		})
		for until := w.Now() + dormantAfter + 8*time.Second; w.Now() < until; w.Run(100 * time.Millisecond) {
			w.traffic.record(c) // the ledger checks its answer
		}
		w.awaitHealth("a pause")
	}
	if r := w.traffic.record(c); r.Outcome != answer.Stored || !slices.Equal(kept, c.connections) {
		w.broke("after the pauses a write was %s, or the caller had dialled again", r.Outcome)
	}
}

func TestRuleAHedgeIsNotItsOwnDuplicate(t *testing.T) {
	w, c := calmRelayer(t)
	for _, prompt := range c.connections {
		w.Run(5 * time.Second)
		c.delayAnswers(time.Second)
		prompt.returnAt = 0
		if r := w.traffic.record(c); r.Outcome != answer.Stored { // the ledger checks the flag
			w.broke("a hedged write was %s", r.Outcome)
		}
	}
}

func TestRuleAHedgedCallIsRefusedOnlyIfEverySendWas(t *testing.T) {
	w, c := calmRelayer(t)
	c.delayAnswers(time.Minute)
	w.After(time.Second, func() { // it is stored by now, and every later send is turned away
		for _, m := range w.machines {
			m.host.SetClockOffset(time.Hour)
			c.end.LinkDown(m.id)
		}
		clear(c.connections)
	})
	if r := w.traffic.record(c); r.Outcome != answer.Unknown {
		w.broke("a write whose first answers were lost was %s", r.Outcome)
	}
	for _, m := range w.machines {
		m.host.SetClockOffset(0)
	}
}

func TestRuleARelayersClockIsChecked(t *testing.T) {
	w, c := calmRelayer(t)
	slow := w.machines[0]
	c.beside, slow.clockOffset = slow.id, -2*time.Hour // which only the caller takes up
	r := w.traffic.record(c)
	slow.clockOffset = 0
	if r.Outcome != answer.Refused || r.Values.At(0).Reason != answer.ClockSkew {
		w.broke("a write from a slow clock was %s, with %+v", r.Outcome, r.Values.At(0))
	}
}
