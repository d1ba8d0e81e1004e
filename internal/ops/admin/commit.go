package admin

import (
	"context"
	"net/http"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/rpc"
)

const (
	// commitTimeout is how long one control seat tries to commit a change, before the next is asked.
	commitTimeout = 3 * time.Second
	// attemptTimeout is how long it has in all. After probeAfter, it must keep showing that it is alive.
	attemptTimeout, probeAfter = 30 * time.Second, 2 * commitTimeout
)

// A repetition says whether a command's change may be made again once another has replaced it.
type repetition bool

const repeatable, onlyOnce repetition = true, false

// commit is one control seat's attempt at a change. Once it has seen that committed, it goes on to prove it:
// the proof takes three times as many syncs, and another seat could only begin it again.
func (h *handler) commit(r *http.Request, how repetition, change func(*cluster.Map) (*cluster.Map, error)) (*cluster.Map, error) {
	ticket := ticketOf(r)
	ctx, cancel := context.WithTimeout(r.Context(), attemptTimeout)
	defer cancel()
	giveUp := time.AfterFunc(commitTimeout, cancel)
	defer giveUp.Stop()
	err := h.ChangeMap(ctx, func(m *cluster.Map) (*cluster.Map, error) {
		next, err := change(m)
		if next == nil {
			giveUp.Stop()
		} else if err := h.extendTicket(ctx, &ticket, m); err != nil {
			return nil, err
		} else if how == onlyOnce {
			return ticket.use(next)
		}
		return next, err
	})
	return h.Node.Map(), err
}

// askSeat waits for a seat whose disks are slow, but not for one that is silent.
func (h *handler) askSeat(ctx context.Context, seat *cluster.Node, path string, body []byte, changed *cluster.Map) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	ctx, watchdog := rpc.Watch(ctx, statusTimeout)
	go watchdog.Probe(probeAfter, statusTimeout, h.Others.probe(seat.Addr))
	return watchdog.End(h.Others.exchange(ctx, seat.Addr, http.MethodPost, path, body, changed))
}
