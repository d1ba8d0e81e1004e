package compare

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/velocity/internal/counters/recompute"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/message"
	"example.com/velocity/internal/transport/peerpb"
)

// The leader logs a cut whenever the streams are due to take a step, and names the seats in turn to recompute those steps.

// turns are one replica's part in that.
type turns struct {
	lastSeat  int // that a cut named
	proposeAt time.Duration
}

// A Voucher carries a recompute.Voucher to the other replicas. It is sent once: one that is lost only costs them a recompute.
type Voucher recompute.Voucher

// Append implements message.Message.
func (m Voucher) Append(dst []byte) []byte {
	encoded := &peerpb.Voucher{Through: m.Through, Step: m.Step, Log: m.Log, ExactThrough: m.ExactThrough}
	dst, _ = proto.MarshalOptions{}.MarshalAppend(append(dst, message.VoucherKind), encoded) // numbers always encode
	return dst
}

// DecodeVoucher reads what follows the message's kind.
func DecodeVoucher(data []byte) (Voucher, error) {
	var m peerpb.Voucher
	err := proto.Unmarshal(data, &m)
	return Voucher{Through: m.Through, Step: m.Step, Log: m.Log, ExactThrough: m.ExactThrough}, err
}

// Announce sends a voucher that the replica has made, or that it seconds. One whose runs are suspect, or a copy of a peer's, has no second opinion to give.
func (c *Comparer) Announce(v recompute.Voucher) {
	if !c.IsRunning() {
		return
	}
	if c.suspect || c.copied {
		v = recompute.Voucher{Through: v.Through}
	}
	for _, node := range c.member.Others() {
		c.Send(node, Voucher(v))
	}
}

// ReceiveVoucher takes a peer's voucher.
func (c *Comparer) ReceiveVoucher(m Voucher) {
	if c.HasCounters() {
		c.Counters.Vouch(recompute.Voucher(m))
	}
}

func (c *Comparer) proposeCutIfDue(now time.Duration) {
	if !c.Raft.Leading() || now < c.turns.proposeAt || c.Seats() == 1 {
		return
	}
	if c.takesCutAt(c.Applied) && c.Counters.CutDue() {
		c.turns.proposeAt = now + proposeAgainAfter
		c.Raft.Propose(entry.Encode(entry.Cut, uint64(c.nextSeat())))
	}
}

// takesCutAt is false for a replica that is catching up, whose steps should be large, and for one whose amendment will count them again.
func (c *Comparer) takesCutAt(index uint64) bool {
	return c.takesPartAt(index) && !c.member.Behind() && c.eraser.Flagged() == nil
}

// nextSeat returns the seat whose turn is next. It passes over those whose holders aren't serving.
func (c *Comparer) nextSeat() int {
	own, _ := c.member.Seat()
	state, serving := c.member.State(), slices.Collect(c.member.ServingPeers())
	for i := range c.Seats() {
		seat := (c.turns.lastSeat + 1 + i) % c.Seats()
		for _, node := range serving {
			if state.ServedBy(seat, node) {
				return seat
			}
		}
		if seat == own {
			break
		}
	}
	return own
}

// ApplyCut applies the body of an entry.Cut.
func (c *Comparer) ApplyCut(index uint64, body []byte) {
	in := codec.NewReader(body)
	c.turns = turns{lastSeat: int(in.Uvarint() % uint64(c.Seats()))}
	if seat, _ := c.member.Seat(); c.takesCutAt(index) {
		c.Counters.Cut(c.Time, seat == c.turns.lastSeat)
	}
}
