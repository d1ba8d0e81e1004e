package cover

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/limits"
	"example.com/velocity/internal/transport/link"
	"example.com/velocity/internal/transport/wire"
)

// A replica is a tracker and its owner. What it sends waits until the test delivers it.
type replica struct {
	*Tracker[int]
	node     cluster.NodeID
	voice    wire.Voice
	now      *time.Duration
	applied  uint64
	unlogged []wire.FrameID
	sent     [][]byte
}

func (r *replica) Applied() uint64                 { return r.applied }
func (r *replica) Unlogged() []wire.FrameID        { return r.unlogged }
func (r *replica) Backlog() int                    { return len(r.unlogged) }
func (r *replica) Send(_ cluster.NodeID, m []byte) { r.sent = append(r.sent, bytes.Clone(m)) }

// newPair returns two replicas of three. The first follows the second's stream.
func newPair() (own, peer *replica) {
	now := time.Second
	both := make([]*replica, 2)
	for seat := range both {
		r := &replica{node: cluster.NodeID(seat + 1), now: &now, applied: 1, voice: wire.Voice{Seat: uint8(seat), Seats: 3}}
		r.Tracker = New[int](r, uint64(seat)<<32)
		r.LogCovers, both[seat] = func() {}, r
	}
	both[0].ask(both[1])
	return both[0], both[1]
}

func id(n uint64) wire.FrameID { return wire.FrameID{Coordinator: 1, Number: n} }

func (r *replica) write(n uint64) *Frame[int] {
	r.unlogged = append(r.unlogged, id(n))
	return r.Hold(id(n), true, *r.now)
}

func (r *replica) read(n uint64) *Frame[int] { return r.Hold(id(n), false, *r.now) }

// take flushes, and returns what has been sent.
func (r *replica) take() (sent [][]byte) {
	r.Flush(r.voice)
	sent, r.sent = r.sent, nil
	return sent
}

func (r *replica) receive(from *replica, messages [][]byte) {
	for _, m := range messages {
		if in := codec.NewReader(m); in.Byte() == NoticeKind {
			r.TakeNotice(from.node, &in, *r.now)
		} else {
			r.AnswerQuery(from.node, &in, r.voice)
		}
	}
	r.Follow(*r.now)
}

// hear delivers messages both ways until there are none.
func (r *replica) hear(peer *replica) {
	for r.receive(peer, peer.take()); len(r.sent) > 0; r.receive(peer, peer.take()) {
		peer.receive(r, r.take())
	}
}

func (r *replica) query(peer *replica) {
	*r.now += askAgainAfter
	r.Query(peer.node, *r.now, *r.now)
}

func (r *replica) ask(peer *replica) {
	r.query(peer)
	r.hear(peer)
	*r.now += askAgainAfter
}

func (r *replica) expectCover(t *testing.T, f *Frame[int], want bool) (position uint64) {
	t.Helper()
	position, covered := r.Covered(f, r.voice, new(wire.Majority))
	if covered != want {
		t.Fatalf("frame %d covered: %v", f.ID.Number, covered)
	}
	return position
}

func (r *replica) missing() (ids []wire.FrameID) {
	r.Missing(*r.now, func(_ cluster.NodeID, _ uint64, lacked []wire.FrameID) { ids = lacked })
	return ids
}

func TestAFrameIsCoveredOnceAllThatWasListedBeforeItIsHeld(t *testing.T) {
	own, peer := newPair()
	f, woken := own.write(2), false
	f.Waiter = func() { woken = true }
	own.expectCover(t, f, false)
	peer.write(1)
	peer.write(2)
	peer.write(3)
	own.hear(peer)
	own.expectCover(t, f, false)
	earlier := own.write(1)
	own.hear(peer)
	if position := own.expectCover(t, f, true); position != earlier.Position || !woken {
		t.Errorf("it must be read at %d, want %d; woken: %v", position, earlier.Position, woken)
	}
}

func TestAReadIsNeitherAwaitedNorReadAgainWithoutCause(t *testing.T) {
	own, peer := newPair()
	peer.read(1)
	peer.read(2)
	own.hear(peer)
	readAt := own.Position()
	f := own.read(2)
	own.write(3)
	if position := own.expectCover(t, f, true); position > readAt || own.Find(id(1)) != nil {
		t.Errorf("it was read at %d, and must be at %d", readAt, position)
	}
}

func TestALackedWriteIsFetchedAfterAMomentAndAgainAfterLonger(t *testing.T) {
	own, peer := newPair()
	peer.read(1)
	peer.write(2)
	own.hear(peer)
	lacked := []wire.FrameID{id(2)}
	for _, step := range []struct {
		wait time.Duration
		want []wire.FrameID
	}{{0, nil}, {fetchAfter, lacked}, {fetchAfter, nil}, {askAgainAfter, lacked}} {
		*own.now += step.wait
		if got := own.missing(); !slices.Equal(got, step.want) {
			t.Errorf("at %v it fetches %v, want %v", *own.now, got, step.want)
		}
	}
}

func TestAnIndexStandsForTheFramesThatTheLogBrought(t *testing.T) {
	own, peer := newPair()
	f, later := own.write(1), own.read(2)
	peer.applied = 5
	peer.HoldLogged(id(1), 5, *peer.now)
	peer.read(2)
	own.hear(peer)
	own.expectCover(t, later, false)
	readAt := own.Position()
	own.applied = 5
	own.Logged(f, 5, *own.now)
	own.hear(peer)
	if min(own.expectCover(t, f, true), own.expectCover(t, later, true)) <= readAt {
		t.Error("they aren't read again, though the log may have brought anything")
	}
}

func TestABreakIsMendedByAStartInNoOrder(t *testing.T) {
	own, peer := newPair()
	write, read := own.write(1), own.read(3)
	peer.write(1)
	peer.write(2)
	peer.read(3)
	peer.take()
	own.ask(peer)
	own.ask(peer)
	own.expectCover(t, write, false)
	own.write(2)
	own.hear(peer)
	own.expectCover(t, write, true)
	own.expectCover(t, read, true)
}

func TestALostStartIsSentAgain(t *testing.T) {
	own, peer := newPair()
	f := own.read(1)
	peer.read(1)
	peer.Restart(own.node, peer.voice)
	peer.take()
	own.ask(peer)
	own.ask(peer)
	own.expectCover(t, f, true)
}

// Each start lists the whole backlog, so on starved cores they would keep it from ever being worked off.
func TestQueriesThatWaitForASlowPeerCauseOneStart(t *testing.T) {
	own, peer := newPair()
	peer.write(1)
	peer.take() // it is lost
	peer.write(2)
	own.receive(peer, peer.take())
	for range 10 {
		own.query(peer)
	}
	peer.receive(own, own.take())
	starts, sent := 0, peer.take()
	for _, m := range sent {
		if in := codec.NewReader(m[1:]); readNotice(&in).number == 0 {
			starts++
		}
	}
	if starts != 1 {
		t.Errorf("the peer started %d streams", starts)
	}
	own.receive(peer, sent)
	own.write(1)
	f := own.write(2)
	own.Follow(*own.now)
	own.expectCover(t, f, true)
}

func TestAFrameOfAStartThatIsForgottenWhileOthersAreAwaitedIsMissedAgain(t *testing.T) {
	own, peer := newPair()
	own.Logged(own.write(1), 1, *own.now)
	peer.write(1)
	peer.write(2)
	peer.Restart(own.node, peer.voice)
	own.hear(peer)
	*own.now += 2 * limits.RememberWrites
	own.Forget(*own.now)
	f := own.write(2)
	own.hear(peer)
	if own.expectCover(t, f, false); !slices.Equal(own.missing(), []wire.FrameID{id(1)}) {
		t.Error("the forgotten frame isn't fetched")
	}
}

func TestAQueryThatCrossesAStartCausesNoOther(t *testing.T) {
	own, peer := newPair()
	own.query(peer)
	peer.Restart(own.node, peer.voice)
	stream := peer.out.lastStream
	peer.receive(own, own.take())
	if own.hear(peer); peer.out.lastStream != stream {
		t.Error("the stream started again")
	}
}

func TestOnlyTheNoticesBehindAStartAreBounded(t *testing.T) {
	own, peer := newPair()
	peer.applied++
	list := func(first uint64) {
		for n := range uint64(mostWaiting) {
			peer.read(first + n)
		}
	}
	list(1)
	peer.Restart(own.node, peer.voice)
	peer.read(0)
	if own.receive(peer, peer.take()[1:]); !own.Follow(*own.now) || len(own.take()) > 0 {
		t.Error("a large start was dropped")
	}
	list(mostWaiting + 1)
	if own.receive(peer, peer.take()); own.Follow(*own.now) {
		t.Error("a stream that is held up was kept")
	}
}

func TestAReplacedPeerCoversNothing(t *testing.T) {
	own, peer := newPair()
	f := own.read(1)
	peer.read(1)
	own.hear(peer)
	own.expectCover(t, f, true)
	own.voice.Known[peer.voice.Seat]++
	own.expectCover(t, f, false)
}

func TestAWriteIsRememberedUntilWellAfterItIsLogged(t *testing.T) {
	own, peer := newPair()
	peer.read(1)
	own.hear(peer)
	own.write(1)
	own.Logged(own.write(2), 2, *own.now)
	own.read(3)
	for _, step := range []struct {
		after time.Duration
		want  int
	}{{0, 3}, {rememberReads + 1, 2}, {limits.RememberWrites + 1, 1}} {
		if own.Forget(*own.now + step.after); len(own.frames)+len(own.past.places) != step.want || own.Find(id(1)) == nil {
			t.Errorf("after %v it has %v", step.after, own.frames)
		}
	}
}

func TestAWriteThatWasPutAwayIsFoundAsItWas(t *testing.T) {
	own, peer := newPair()
	f, awaited := own.write(2), own.write(3)
	peer.write(1)
	peer.write(2)
	earlier := own.write(1)
	own.hear(peer)
	woken := false
	awaited.Waiter = func() { woken = true }
	own.Logged(f, 7, *own.now)
	own.Logged(awaited, 7, *own.now)
	own.Forget(*own.now + putAwayAfter + 1)
	if own.frames[id(2)] != nil {
		t.Fatal("it wasn't put away")
	}
	peer.write(3)
	own.hear(peer)
	found := own.Find(id(2))
	if position := own.expectCover(t, found, true); position != earlier.Position || found.Index != 7 || found.Position != f.Position || !woken {
		t.Errorf("found %+v, to be read at %d; the awaited one was woken: %v", found, position, woken)
	}
	if own.Forget(*own.now + limits.RememberWrites + 1); own.Find(id(2)) != nil || own.Find(id(3)) != nil {
		t.Error("they are remembered for good")
	}
}

func TestAResetKeepsTheUnloggedWritesWithoutTheirCover(t *testing.T) {
	own, peer := newPair()
	f := own.write(1)
	own.read(2)
	peer.write(1)
	own.hear(peer)
	if own.Reset(); own.Find(id(1)) != f || own.Find(id(2)) != nil {
		t.Errorf("it has %v", own.frames)
	}
	own.expectCover(t, f, false)
}

// Whatever message comes, the stream can be mended.
func FuzzMessage(f *testing.F) {
	own, peer := newPair()
	peer.write(1)
	peer.read(2)
	peer.Restart(own.node, peer.voice)
	for _, m := range append(peer.take(), appendQuery(nil, 0, false)) {
		f.Add(m)
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		own, peer := newPair()
		own.receive(peer, [][]byte{message})
		own.missing()
		own.take()
		peer.Restart(own.node, peer.voice)
		frame := own.read(1 << 60)
		peer.read(1 << 60)
		own.hear(peer)
		own.expectCover(t, frame, true)
	})
}

func TestAFrameIsReusedOnlyOnceNobodyHasIt(t *testing.T) {
	own, peer := newPair()
	forgetAfter := func(wait time.Duration) {
		*own.now += wait
		own.Forget(*own.now)
	}
	peer.write(1)
	peer.read(2)
	unlogged := own.write(1)
	own.receive(peer, peer.take())
	listedFirst, kept, waitedFor, plain := own.write(2), own.write(3), own.write(4), own.write(5)
	kept.Keep()
	waitedFor.Waiter = func() {}
	for _, f := range []*Frame[int]{listedFirst, kept, waitedFor, plain} {
		own.Logged(f, 2, *own.now)
	}
	if forgetAfter(2 * putAwayAfter); !slices.Equal(own.spare, []*Frame[int]{plain}) {
		t.Errorf("%d frames are spare once the writes are put away", len(own.spare))
	}
	if forgetAfter(rememberReads); !slices.Equal(own.spare, []*Frame[int]{plain, listedFirst}) || unlogged.ID != id(1) {
		t.Errorf("%d frames are spare once the reads are forgotten", len(own.spare))
	}
	if again := own.write(6); again != listedFirst || again.Index != 0 || len(again.covers) != 0 {
		t.Errorf("the next frame is %+v", again)
	}
}

func TestAStreamStartsOnlyOnceItsStartFitsInAMessage(t *testing.T) {
	own, peer := newPair()
	own.DropStreams(func(cluster.NodeID) bool { return true })
	peer.EndStreams(func(cluster.NodeID) bool { return true })
	for _, backlog := range []int{2 * mostListed, mostListed} {
		peer.unlogged = slices.Repeat([]wire.FrameID{id(math.MaxUint64)}, backlog)
		own.query(peer)
		peer.receive(own, own.take())
		sent := peer.take()
		if fits := backlog <= mostListed; fits != (len(sent) == 1) || fits && len(sent[0]) > link.MaxFrame-1<<10 {
			t.Errorf("with %d writes, %d bytes were sent", backlog, len(slices.Concat(sent...)))
		}
	}
}
