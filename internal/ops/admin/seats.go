package admin

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/rpc"
)

// askNextAfter is when a seat that couldn't commit has said so.
const askNextAfter = commitTimeout + time.Second/2

// askControlSeats posts a change to the control seats in turn, since only they can propose a map.
// One that is still at work after askNextAfter may be slow or hung, so the next is asked beside it.
// A refusal waits for those at work, since their change may be its cause.
func (h *handler) askControlSeats(ctx context.Context, c control.Change) (_ *cluster.Map, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type attempt struct {
		seat    cluster.NodeID
		changed *cluster.Map
		err     error
	}
	m := h.Node.Map()
	body := control.Encode(c)
	path, revoke := h.issueTicket(changePrefix+control.KindOf(c).Name, m)
	defer revoke()
	seats := m.Control.Nodes()
	first := max(slices.Index(seats, h.firstSeat()), 0)
	unasked, ended := slices.Concat(seats[first:], seats[:first]), make(chan attempt, len(seats))
	for atWork := 0; atWork > 0 || len(unasked) > 0; {
		if len(unasked) > 0 {
			seat, changed := m.Node(unasked[0]), new(cluster.Map)
			unasked, atWork = unasked[1:], atWork+1
			go func() { ended <- attempt{seat.ID, changed, h.askSeat(ctx, seat, path, body, changed)} }()
		}
		select {
		case <-time.After(askNextAfter):
		case a := <-ended:
			switch atWork--; {
			case a.err == nil:
				if a.seat != seats[first] {
					h.standIn.Store(&standIn{a.seat, time.Now()})
				}
				return a.changed, nil
			case errors.Is(a.err, control.ErrRefused):
				unasked, err = nil, a.err
			case err == nil, rpc.AnswerIn(a.err).Status != 0 && !errors.Is(err, control.ErrRefused): // a seat's own reason says more than a lost call
				err = a.err
			}
		}
	}
	if ctx.Err() != nil { // a caller with a short deadline would otherwise never get past a hung seat
		h.standIn.Store(&standIn{seats[(first+1)%len(seats)], time.Now()})
	}
	return new(cluster.Map), err
}

// A standIn is the seat to ask first, since the usual one didn't confirm a change.
type standIn struct {
	seat  cluster.NodeID
	since time.Time
}

// firstSeat is this node, which isn't silent, unless another has stood in lately. A long list of erasures is many changes.
func (h *handler) firstSeat() cluster.NodeID {
	if s := h.standIn.Load(); s != nil && time.Since(s.since) < time.Minute {
		return s.seat
	}
	return h.Self
}
