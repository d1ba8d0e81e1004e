package server

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/admin"
)

// A node's folder may be new, or older than a revocation. So at each start it asks the control shard's nodes what they have revoked.

const (
	tokenHistoryPath = admin.Prefix + "local/token-history"
	maxHistoryBytes  = 16 << 20
	historyTimeout   = 2 * time.Second
)

func (s *server) serveTokenHistory(w http.ResponseWriter, _ *http.Request) {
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
	var asking errgroup.Group
	histories := make([][]byte, len(m.Nodes))
	for i, n := range m.Nodes {
		if n.Name != s.Name && slices.Contains(m.Control.Seats, n.ID) {
			asking.Go(func() (err error) {
				histories[i], err = fetchTokenHistory(ctx, client, s.addresses.usual(&n))
				return err
			})
		}
	}
	allAnswered := asking.Wait() == nil
	return s.Credentials.Learn(slices.DeleteFunc(histories, func(h []byte) bool { return h == nil })) == nil && allAnswered
}

// learnRevocationsLater asks until every one has answered.
func (s *server) learnRevocationsLater(ctx context.Context) {
	for done := false; !done; done = s.learnRevocations(ctx, s.members()) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(reloadEvery):
		}
	}
}

// fetchTokenHistory returns nil for a node of a release that shares none.
func fetchTokenHistory(ctx context.Context, client *admin.Client, addr string) ([]byte, error) {
	response, err := client.Call(ctx, addr, http.MethodGet, tokenHistoryPath, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		return io.ReadAll(io.LimitReader(response.Body, maxHistoryBytes))
	case http.StatusNotFound:
		return nil, nil
	}
	return nil, fmt.Errorf("%s answers %s", addr, response.Status)
}
