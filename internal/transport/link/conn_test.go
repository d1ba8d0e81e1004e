package link

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

func bareAndSecure(t *testing.T, test func(t *testing.T, dialled, accepted *Conn)) {
	t.Parallel()
	for _, secure := range []bool{false, true} {
		t.Run(fmt.Sprint("tls=", secure), func(t *testing.T) {
			dialled, accepted := connect(t, secure)
			test(t, dialled, accepted)
		})
	}
}

func TestEachSendersFramesArriveWholeAndInOrder(t *testing.T) {
	const senders, each = 4, 300
	frame := func(sender, i int) string { return fmt.Sprint(sender, i) + strings.Repeat("x", i*i*i%20_000) }
	bareAndSecure(t, func(t *testing.T, dialled, accepted *Conn) {
		for sender := range senders {
			go func() {
				for i := range each {
					dialled.Send([]byte(frame(sender, i)))
				}
			}()
		}
		frames, _ := collect(accepted)
		var next [senders]int
		for range senders * each {
			got := receive(t, frames)
			sender := int(got[0] - '0')
			if got != frame(sender, next[sender]) {
				t.Fatalf("frame %d of sender %d is wrong: %.20s", next[sender], sender, got)
			}
			next[sender]++
		}
	})
}

func TestTheLargestFramePasses(t *testing.T) {
	bareAndSecure(t, func(t *testing.T, dialled, accepted *Conn) {
		largest := strings.Repeat("abcdefgh", MaxFrame/8)
		accepted.Send([]byte(largest))
		if frames, _ := collect(dialled); receive(t, frames) != largest {
			t.Error("the frame changed")
		}
	})
}

func TestSendingToANonReaderClosesTheConnectionWithoutBlocking(t *testing.T) {
	bareAndSecure(t, func(t *testing.T, dialled, _ *Conn) {
		frame := make([]byte, 1<<20)
		for range 3 * MaxBacklog / len(frame) {
			dialled.Send(frame)
		}
		if _, ended := collect(dialled); !errors.Is(receive(t, ended), ErrBacklog) {
			t.Error("the connection ended for another reason")
		}
	})
}

func TestAFrameIsAnsweredByAKeepAliveAndItsAbsenceIsNoticed(t *testing.T) {
	needs.FullRun(t)
	bareAndSecure(t, func(t *testing.T, dialled, accepted *Conn) {
		frames, _ := collect(dialled)
		accepted.Send([]byte("first"))
		receive(t, frames)
		if frame, err := accepted.reader.next(MaxFrame); err != nil || len(frame) != 0 {
			t.Fatalf("the answer was %q, error %v", frame, err)
		}
		dialled.stopWatching() // no more keep-alives, as from a paused process
		accepted.Send([]byte("second"))
		if _, ended := collect(accepted); !errors.Is(receive(t, ended), ErrSilent) {
			t.Error("the connection ended for another reason")
		}
	})
}

func TestWhatTheWatchGivesUpOn(t *testing.T) {
	for name, c := range map[string]struct {
		reads, writes                   func(check uint64) uint64
		writing, awaiting, acknowledged bool
		want                            error
		after                           uint64
	}{
		"a frame that doesn't arrive":  {constant(1), growing, false, true, false, ErrSilent, lostChecks},
		"a frame without an answer":    {constant(1), growing, false, true, true, ErrSilent, unansweredChecks},
		"a quiet link that has died":   {constant(1), growing, false, false, true, ErrSilent, silentChecks},
		"a handler that is busy":       {constant(2), growing, false, true, true, nil, 0},
		"a write that never returns":   {growing, constant(1), true, true, true, ErrStalled, stalledChecks},
		"a slow reader who gets along": {growing, growing, true, true, true, nil, 0},
	} {
		var w watch
		var err error
		var after uint64
		for i := uint64(0); i < 2*silentChecks && err == nil; i++ {
			a := activity{reads: c.reads(i), writes: c.writes(i), writing: c.writing, awaiting: c.awaiting}
			a.acknowledged = func(time.Duration) bool { return c.acknowledged }
			if _, err = w.observe(a); err != nil {
				after = i
			}
		}
		if !errors.Is(err, c.want) || after != c.after {
			t.Errorf("%s: got %v after %d checks, want %v after %d", name, err, after, c.want, c.after)
		}
	}
}

func TestWhenAKeepAliveIsDue(t *testing.T) {
	for name, c := range map[string]struct {
		activity
		checks int
	}{
		"it owes an answer":   {activity{reads: 1, owing: true}, 1},
		"its handler is busy": {activity{reads: 2}, 1},
		"nothing happens":     {activity{reads: 1}, quietChecks},
	} {
		var w watch
		checks := 0
		for due := 0; due == 0; checks++ {
			due, _ = w.observe(c.activity)
		}
		if checks != c.checks {
			t.Errorf("%s: due after %d checks, want %d", name, checks, c.checks)
		}
	}
}

func constant(n uint64) func(uint64) uint64 { return func(uint64) uint64 { return n } }

func growing(check uint64) uint64 { return 2*check + 1 }

// BenchmarkRoundTrip echoes one frame at a time. "handoff" leaves every write to another goroutine.
func BenchmarkRoundTrip(b *testing.B) {
	for _, mode := range []string{"direct", "handoff", "tls"} {
		b.Run(mode, func(b *testing.B) {
			dialled, accepted := connect(b, mode == "tls")
			if mode == "handoff" {
				dialled.socket.direct, accepted.socket.direct = direct{}, direct{}
			}
			go func() {
				_ = accepted.Receive(func(frame []byte) error {
					accepted.Send(frame)
					return nil
				})
			}()
			frame := make([]byte, 1000)
			b.ReportAllocs()
			for b.Loop() {
				dialled.Send(frame)
				for reply := []byte(nil); len(reply) == 0; {
					var err error
					reply, err = dialled.reader.next(MaxFrame)
					must.Succeed(b, err)
				}
			}
		})
	}
}
