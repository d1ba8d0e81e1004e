package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/testing/knownbug"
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

func TestKnownBugAChangeIsConfirmedThoughSyncsTakeOverASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sync = 1200 * time.Millisecond
		knownbug.Shows(t, "a seat has too little time for eight such syncs", (&slowSeat{commits: 2 * sync, proves: 6 * sync}).freeShards(t))
	})
}
