package admin

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/testing/must"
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

func (s *slowSeat) noteTopic(t *testing.T) error {
	s.m = &cluster.Map{Active: version.Newest().Cluster}
	h := &handler{Config: Config{Node: s, ChangeMap: s.changeMap}}
	_, err := h.serveAsSeat(t.Context(), ticket{id: "t"}, &control.NoteTopics{{Reader: 1, ID: 1}})
	return err
}

func TestASeatThatHasCommittedAChangeFinishesItsProof(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sync = 700 * time.Millisecond
		if err := (&slowSeat{commits: 2 * sync, proves: 6 * sync}).noteTopic(t); err != nil {
			t.Error(err)
		}
	})
}

func TestASeatThatCannotCommitSoonLetsTheNextTry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		if err := (&slowSeat{commits: time.Hour}).noteTopic(t); err == nil || time.Since(began) != commitTimeout {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}

func TestAChangeIsConfirmedThoughSyncsTakeOverASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sync = 1200 * time.Millisecond
		if err := (&slowSeat{commits: 2 * sync, proves: 6 * sync}).noteTopic(t); err != nil {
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
			err := h.askSeat(t.Context(), &cluster.Node{ID: 1, Addr: "127.0.0.1:1"}, changePrefix, nil, new(cluster.Map))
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

func TestAChangeThatWasMadeIsNotProposedAgain(t *testing.T) {
	var tickets cluster.UsedTickets // of the last proposal
	changeMap := func(_ context.Context, change func(*cluster.Map) (*cluster.Map, error)) error {
		for _, step := range []struct {
			name             string
			shards           int
			follows, propose bool
			err              error
		}{
			{"an outdated map that has it by chance", 5, false, false, nil},
			{"the current map", 4, false, true, nil},
			{"a map that beat the proposal", 4, false, true, nil},
			{"the proposed map", 5, true, false, nil},
			{"a later change", 4, true, false, errReplaced},
		} {
			m := &cluster.Map{Active: version.Newest().Cluster, FixedShards: step.shards, Shards: make([]cluster.Shard, 5), Features: new(feature.Set)}
			if step.follows {
				m.Tickets = tickets
			}
			next, err := change(m)
			if (next != nil) != step.propose || !errors.Is(err, step.err) {
				t.Errorf("for %s, got %v and %v", step.name, next, err)
			} else if next != nil {
				tickets = next.Tickets
			}
		}
		return nil
	}
	h := &handler{Config: Config{ChangeMap: changeMap}}
	change := &control.SetShards{Count: 5}
	change.See(nil, new(Status))
	must.Succeed(t, h.commit(t.Context(), &ticket{id: "t"}, change, 0))
}
