package admin

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/velocity/internal/model/cluster"
)

// A slowSeat takes some time to commit a change, and more to prove it.
type slowSeat struct {
	Node
	m               *cluster.Map
	commits, proves time.Duration
}

func (s *slowSeat) Map() *cluster.Map { return s.m }

func (s *slowSeat) changeMap(ctx context.Context, change func(*cluster.Map) (*cluster.Map, error)) error {
	for _, step := range []time.Duration{s.commits, s.proves} {
		next, err := change(s.m)
		if err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(step):
		}
		if next != nil {
			s.m = next
		}
	}
	return nil
}

func (s *slowSeat) freeShards(t *testing.T) error {
	s.m = &cluster.Map{FixedShards: 2}
	h := &handler{Config: Config{Node: s, ChangeMap: s.changeMap}}
	_, err := h.localSetShards(httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/?count="+AutoShards, nil))
	return err
}

func TestASeatThatHasCommittedAChangeFinishesItsProof(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sync = 700 * time.Millisecond
		if err := (&slowSeat{commits: 2 * sync, proves: 6 * sync}).freeShards(t); err != nil {
			t.Error(err)
		}
	})
}

func TestASeatThatCannotCommitSoonLetsTheNextTry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		if err := (&slowSeat{commits: time.Hour}).freeShards(t); err == nil || time.Since(began) != commitTimeout {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}

func TestAChangeIsConfirmedThoughSyncsTakeOverASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sync = 1200 * time.Millisecond
		if err := (&slowSeat{commits: 2 * sync, proves: 6 * sync}).freeShards(t); err != nil {
			t.Error(err)
		}
	})
}

// answersAfter is a node that takes some time for each method.
type answersAfter map[string]time.Duration

func (a answersAfter) RoundTrip(r *http.Request) (*http.Response, error) {
	select {
	case <-r.Context().Done():
		return nil, r.Context().Err()
	case <-time.After(a[r.Method]):
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
	}
}

func TestASlowSeatIsWaitedForAndASilentOneIsNot(t *testing.T) {
	const change = 15 * time.Second
	for status, want := range map[time.Duration]time.Duration{0: change, time.Hour: 8 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			seat := answersAfter{http.MethodPost: change, http.MethodGet: status}
			h, began := &handler{Config: Config{Others: clientOver(seat)}}, time.Now()
			err := h.askSeat(t.Context(), &cluster.Node{ID: 1, Addr: "127.0.0.1:1"}, localShardsPath, nil, new(cluster.Map))
			if took := time.Since(began); took != want || (err == nil) != (status == 0) {
				t.Errorf("where a status takes %v, got %v after %v", status, err, took)
			}
		})
	}
}

func clientOver(network http.RoundTripper) *Client {
	c := NewClient("", nil, "")
	c.HTTP.Transport = network
	return c
}
