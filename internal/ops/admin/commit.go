package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/rpc"
	"example.com/velocity/internal/ops/transfer"
)

const (
	// changePrefix and the name of a control.Kind make the route on which a seat takes a change.
	changePrefix = localPrefix + "change/"

	rolloutPoll = 20 * time.Millisecond
	// commitTimeout is how long one control seat tries to commit a change, before the next is asked.
	commitTimeout = 3 * time.Second
	// attemptTimeout is how long it has in all. After probeAfter, it must keep showing that it is alive.
	attemptTimeout, probeAfter = 30 * time.Second, 2 * commitTimeout
)

// A parser reads the change that a request asks for, and checks the input.
type parser func(*http.Request) (control.Change, error)

// change serves a route that changes the map.
func (h *handler) change(parse parser) http.HandlerFunc {
	return reply(func(r *http.Request) (*cluster.Map, error) {
		c, err := parse(r)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errInvalid, err)
		}
		return h.Change(r, c)
	})
}

// parseKind reads what askControlSeats sends.
func parseKind(kind control.Kind) parser {
	return func(r *http.Request) (control.Change, error) {
		text, err := io.ReadAll(io.LimitReader(r.Body, transfer.MaxChange)) // a cut one doesn't decode
		if err != nil {
			return nil, err
		}
		return kind.Decode(text)
	}
}

// Change makes the change that a request asks for, and returns a map that has it.
// A request with a ticket comes from a node that has picked this one as its seat.
func (h *handler) Change(r *http.Request, c control.Change) (*cluster.Map, error) {
	if ticket := ticketOf(r); ticket.id != "" {
		return h.serveAsSeat(r.Context(), ticket, c)
	}
	return h.askControlSeats(r.Context(), c)
}

// serveAsSeat finds out what a change needs to know, and commits it. It waits a while for the shards to take in other definitions,
// which is short in a healthy cluster.
func (h *handler) serveAsSeat(ctx context.Context, t ticket, c control.Change) (*cluster.Map, error) {
	var now int64
	if control.KindOf(c).Timed {
		clock, err := h.prover.Clock(ctx)
		if err != nil {
			return nil, err
		}
		now = clock.Millis()
	}
	if surveyor, is := c.(control.Surveyor); is {
		before := h.Node.Map()
		surveyor.See(before, h.status(ctx))
	}
	err := rpc.Retry{Patience: commitTimeout, Pause: rolloutPoll}.Do(ctx, func() error {
		err := h.commit(ctx, &t, c, now)
		if errors.Is(err, control.ErrRollingOut) || errors.Is(err, control.ErrNotYetNoted) {
			return err
		}
		return rpc.Refuse(err) // anything else is for the next seat to try
	})
	return h.Node.Map(), err
}

// commit is one attempt at a change. Once it has seen that committed, it goes on to prove it:
// the proof takes three times as many syncs, and another seat could only begin it again.
func (h *handler) commit(ctx context.Context, t *ticket, c control.Change, now int64) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	giveUp := time.AfterFunc(commitTimeout, cancel)
	defer giveUp.Stop()
	return h.ChangeMap(ctx, func(m *cluster.Map) (*cluster.Map, error) {
		if m.Active.Retired() {
			return nil, errRetired
		}
		next, err := c.Apply(m, now)
		if next == nil {
			giveUp.Stop()
		} else if err := h.extendTicket(ctx, t, m); err != nil {
			return nil, err
		} else if control.KindOf(c).Once {
			return t.use(next)
		}
		return next, err
	})
}

// askSeat waits for a seat whose disks are slow, but not for one that is silent.
func (h *handler) askSeat(ctx context.Context, seat *cluster.Node, path string, body []byte, changed *cluster.Map) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	ctx, watchdog := rpc.Watch(ctx, statusTimeout)
	go watchdog.Probe(probeAfter, statusTimeout, h.Others.probe(seat.Addr))
	return watchdog.End(h.Others.exchange(ctx, seat.Addr, http.MethodPost, path, body, changed))
}
