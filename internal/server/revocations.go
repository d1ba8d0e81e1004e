package server

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/server/httpapi"
	"example.com/velocity/internal/transport/link"
)

// A node's folder may be new, or older than a revocation. So at each start it asks the control shard's nodes what they have revoked.
// A node without a history takes no token until one of them has answered with its own, or a majority is known to have none.

const (
	tokenHistoryPath = admin.Prefix + "local/token-history"
	maxHistoryBytes  = 16 << 20
	historyTimeout   = 2 * time.Second
	// askWhileWaitingEvery keeps a new cluster's start short.
	askWhileWaitingEvery = 100 * time.Millisecond
)

func (s *server) serveTokenHistory(w http.ResponseWriter, _ *http.Request) {
	if s.awaitsRevocations.Load() {
		httpapi.WriteError(w, http.StatusNotFound, "not_found", "this node has no history of tokens yet")
		return
	}
	_, _ = w.Write(s.Credentials.History()) // a node that doesn't get it asks again
}

// learnRevocations asks once, and reports whether there is nothing more to learn.
func (s *server) learnRevocations(ctx context.Context, m *cluster.Map) (done bool) {
	if s.Credentials == nil {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, historyTimeout)
	defer cancel()
	client := admin.NewClient("", s.peerTLS, "")
	defer client.Close()
	var asking sync.WaitGroup
	seats := m.Control.Seats
	histories, errs := make([][]byte, len(seats)), make([]error, len(seats))
	for i, id := range seats {
		if n := m.Node(id); n.Name != s.Name {
			asking.Go(func() { histories[i], errs[i] = fetchTokenHistory(ctx, client, s.addresses.usual(n)) })
		}
	}
	asking.Wait()
	histories = slices.DeleteFunc(histories, func(h []byte) bool { return h == nil })
	if s.Credentials.Learn(histories) != nil {
		return false
	}
	silent := len(slices.DeleteFunc(errs, func(err error) bool { return err == nil }))
	if len(histories) > 0 || len(seats)-silent >= cluster.Majority(len(seats)) {
		s.awaitsRevocations.Store(false)
	}
	return silent == 0
}

// learnRevocationsLater asks until every one has answered.
func (s *server) learnRevocationsLater(ctx context.Context) {
	for done := false; !done; done = s.learnRevocations(ctx, s.members()) {
		pause := reloadEvery
		if s.awaitsRevocations.Load() {
			pause = askWhileWaitingEvery
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
	}
}

// serveLinkOrDefer refuses a caller that must wait, in words that its client won't take for a revocation.
func (s *server) serveLinkOrDefer(c *connection) {
	if !s.mustWait(c) {
		s.serveLink(c)
		return
	}
	_, err := link.Accept(c.socket, c, c.secure, func(*link.Hello) (link.Welcome, error) { return link.Welcome{}, errAwaitsRevocations })
	s.quiet.warn("refused a link", "from", c.RemoteAddr().String(), "error", err)
}

// fetchTokenHistory returns nil for a node that has none.
func fetchTokenHistory(ctx context.Context, client *admin.Client, addr string) ([]byte, error) {
	response, err := client.Call(ctx, addr, http.MethodGet, tokenHistoryPath, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		text, err := io.ReadAll(io.LimitReader(response.Body, maxHistoryBytes))
		if err != nil {
			return nil, err
		}
		return text, nil
	case http.StatusNotFound:
		return nil, nil
	}
	return nil, fmt.Errorf("%s answers %s", addr, response.Status)
}
