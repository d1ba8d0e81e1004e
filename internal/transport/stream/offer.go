package stream

import (
	"sync/atomic"

	"example.com/velocity/internal/platform/host"
)

// largestOffer keeps to replies, whose cost is the system call. It also bounds the buffer that a socket keeps for them.
const largestOffer = 2 << 10

// An offer is a write that the thread's helper may make. Until it has, the stream writes nothing more, and doesn't end.
type offer struct {
	thread host.Helped // nil if it has no helper
	step   host.Step
	made   host.Task // follows a helper's write
	out    atomic.Bool

	data []byte // nil once the result has been taken
	sent int
	err  error
}

func (s *Stream) prepareOffers() {
	s.offer.thread, _ = s.thread.(host.Helped)
	s.offer.step, s.offer.made = s.sendOffer, s.thread.NewTask(host.OnLoop, s.endRound)
}

// offerOutput reports whether the output has gone that way.
func (s *Stream) offerOutput() bool {
	o := &s.offer
	if o.thread == nil || !o.thread.WantsHelp() || s.err != nil || s.Behind() || len(s.output) == 0 || len(s.output) > largestOffer {
		return false
	}
	var err error
	o.data = s.socket.gather(func() { err = s.write() })
	s.Fail(err)
	s.kept = 0 // nothing has been refused
	o.out.Store(true)
	o.thread.Offer(&o.step)
	return true
}

func (s *Stream) sendOffer(byHelper bool) {
	o := &s.offer
	o.sent, o.err = s.socket.fd.Send(o.data)
	o.out.Store(false)
	if byHelper {
		o.made.Wake()
	} else {
		s.endRound()
	}
}

// settleOffer takes the result of an offer, and reports false while one is still out.
func (s *Stream) settleOffer() bool {
	o := &s.offer
	if o.out.Load() {
		return false
	}
	if o.data != nil {
		s.Fail(o.err)
		s.kept, o.data = s.socket.noteSent(o.sent), nil
	}
	return true
}
