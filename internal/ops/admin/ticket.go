package admin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
)

const localTicketPath = localPrefix + "ticket"

var (
	errAbandoned = errors.New("nobody waits for this change any more")
	errReplaced  = fmt.Errorf("%w: the change was made, but another command has replaced it; run this again if you still mean it", control.ErrRefused)
	errForgotten = fmt.Errorf("%w: many other changes came meanwhile, and may have replaced this one; run it again if you still mean it", control.ErrRefused)
)

// A ticket lets a control seat find out whether the node that asked for a change still waits for it.
// A seat builds only on maps that existed during that wait, so it can't undo a change that was asked for afterwards.
type ticket struct {
	id      string
	asker   cluster.NodeID
	base    uint64 // the version of the asker's map as the wait began
	version uint64 // of the latest map that is known to have existed during the wait
}

// issueTicket adds one to a path. It holds until it is revoked.
func (h *handler) issueTicket(path string, m *cluster.Map) (_ string, revoke func()) {
	id, separator := rand.Text(), "?"
	if strings.Contains(path, "?") {
		separator = "&"
	}
	h.tickets.Store(id, nil)
	return fmt.Sprintf("%s%sticket=%s&asker=%d&base=%d", path, separator, id, h.Self, m.Version), func() { h.tickets.Delete(id) }
}

func ticketOf(r *http.Request) ticket {
	query := r.URL.Query()
	asker, _ := strconv.ParseUint(query.Get("asker"), 10, 64)  // zero is no node
	version, _ := strconv.ParseUint(query.Get("base"), 10, 64) // zero is no map
	return ticket{query.Get("ticket"), cluster.NodeID(asker), version, version}
}

// use notes the ticket in the next map, so that no seat makes the change again if the first one's answer is lost.
func (t *ticket) use(next *cluster.Map) (*cluster.Map, error) {
	switch {
	case next.Tickets.Has(t.id):
		return nil, errReplaced
	case !next.Tickets.ReachBackTo(t.base):
		return nil, errForgotten
	}
	next.Tickets = next.Tickets.With(cluster.UsedTicket{ID: t.id, Version: next.Version})
	return next, nil
}

// extendTicket returns nil if the change may be built on m. A closed connection wouldn't tell: that news can be late.
func (h *handler) extendTicket(ctx context.Context, t *ticket, m *cluster.Map) (err error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	switch asker := m.Node(t.asker); {
	case m.Version <= t.version:
		return nil
	case t.asker == h.Self:
		err = h.checkTicket(t.id)
	case asker == nil:
		err = errors.New("it is no longer a member; ask another")
	default:
		err = h.Others.exchange(ctx, asker.Addr, http.MethodGet, localTicketPath+"?ticket="+url.QueryEscape(t.id), nil, new(done))
	}
	if err != nil {
		return fmt.Errorf("the node that passed the change on didn't confirm that it still waits: %w", err)
	}
	t.version = m.Version
	return nil
}

func (h *handler) checkTicket(id string) error {
	if _, holds := h.tickets.Load(id); !holds {
		return errAbandoned
	}
	return nil
}
