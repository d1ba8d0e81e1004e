package sim

import (
	"testing"
	"time"

	"example.com/velocity/internal/model/answer"
)

// A caller can't tell a wrong stamp by itself: its machine may have stood still, or its clock may have been set since.
func TestRuleNodesStoreNoWrongStampAndGiveUpNoRightOne(t *testing.T) {
	const ms = time.Millisecond
	w, relayer := calmRelayer(t)
	direct := newCaller(w)
	direct.beside = 0
	for range 150 {
		c, off := pick(w, relayer, direct), pick(w, 0, 900*ms, -900*ms, 1500*ms, -1500*ms, -4000*ms, -time.Hour)
		outward, back := pick(w, 0, 0, 300*ms, 1500*ms), pick(w, 0, 0, 1500*ms)
		isRight, isSlow := off.Abs() < time.Second, outward+back > 0
		if off > 0 && !isRight { // a delay would hide as much of a clock's lead
			off += outward
		}
		w.Run(3 * time.Second)
		for _, conn := range c.connections {
			conn.sentAt, conn.returnAt = w.Now()+outward, w.Now()+outward+back
		}
		r, b, head := w.traffic.compose(c.setClock())
		r.StampClock = w.Wall() + off.Milliseconds()
		w.traffic.call(c, r, b, head)
		switch {
		case !isRight && (r.Outcome == answer.Stored || !isSlow && r.Outcome != answer.Refused):
			w.broke("a stamp that is %v off was %s", off, r.Outcome)
		case !isRight && !isSlow && (!r.ClockDisputed() || c == relayer && !r.HasWrongStamp()):
			w.broke("the caller didn't learn that its stamp is %v off", off)
		case isRight && (r.RefusedForGood() || r.HasWrongStamp() || r.ClockDisputed() || !isSlow && r.Outcome != answer.Stored):
			w.broke("a stamp that is %v off was %s after delays of %v and %v, with %+v", off, r.Outcome, outward, back, r.Values.At(0))
		}
	}
}
