package admin

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/testing/must"
)

// threeSeats has a first that takes some time over a change, and others that confirm or refuse it at once.
type threeSeats struct {
	firstTakes   time.Duration
	othersRefuse bool
}

func (s threeSeats) RoundTrip(r *http.Request) (*http.Response, error) {
	switch {
	case r.Context().Err() != nil:
		return nil, r.Context().Err()
	case r.URL.Host == "first":
		return answersAfter{http.MethodPost: s.firstTakes}.RoundTrip(r)
	case s.othersRefuse:
		refusal := strings.NewReader(`{"error": {"message": "` + control.ErrRefused.Error() + `"}}`)
		return &http.Response{StatusCode: http.StatusConflict, Body: io.NopCloser(refusal)}, nil
	}
	return answersAfter{}.RoundTrip(r)
}

func mapOfThreeSeats() *cluster.Map {
	nodes := []cluster.Node{{ID: 1, Name: "a"}, {ID: 2, Name: "b"}, {ID: 3, Name: "c"}}
	m := must.Get(cluster.NewMap("c", "", nodes, 3, 1, featurefile.Reference()))
	for i, id := range m.Control.Nodes() {
		m.Node(id).Addr = []string{"first", "second", "third"}[i]
	}
	return m
}

func TestTheNextSeatIsAskedBesideOneThatMayBeHung(t *testing.T) {
	m := mapOfThreeSeats()
	for seats, want := range map[threeSeats]time.Duration{{time.Hour, false}: askNextAfter, {9 * time.Second, true}: 9 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			h := &handler{Config: Config{Node: &slowSeat{m: m}, Others: clientOver(seats)}}
			began := time.Now()
			if _, err := h.askControlSeats(t.Context(), new(control.SetShards)); err != nil || time.Since(began) != want {
				t.Errorf("with %+v, got %v after %v", seats, err, time.Since(began))
			}
			if _, err := h.askControlSeats(t.Context(), new(control.SetShards)); err != nil || !seats.othersRefuse && time.Since(began) != want {
				t.Errorf("the next change gave %v after %v", err, time.Since(began)-want)
			}
		})
	}
}

func TestACallerThatCannotWaitOutAHungSeatReachesAnotherNextTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &handler{Config: Config{Node: &slowSeat{m: mapOfThreeSeats()}, Others: clientOver(threeSeats{firstTakes: time.Hour})}}
		for _, succeeds := range []bool{false, true} {
			ctx, cancel := context.WithTimeout(t.Context(), askNextAfter/2)
			if _, err := h.askControlSeats(ctx, new(control.NoteTopics)); (err == nil) != succeeds {
				t.Errorf("got %v", err)
			}
			cancel()
		}
	})
}
