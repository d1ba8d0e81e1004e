package server

import (
	"fmt"
	"net/http"

	"example.com/velocity/internal/server/httpapi"
)

// ready reports that the node has caught up and serves.
func (s *server) ready() bool {
	ready := s.takesCalls() && s.isWarm() && s.operator.Ready()
	if ready {
		s.wasReady.Store(true)
	}
	return ready
}

// routable reports that callers should be sent here. Without a majority, this node's flagged answers may be the only ones.
// A node that has just started sees no majority either, and must not let a rolling restart go on.
func (s *server) routable() bool {
	return s.ready() || s.wasReady.Load() && s.takesCalls() && s.operator.Stranded()
}

func (s *server) isWarm() bool {
	select {
	case <-s.Warm:
		return true
	default:
		return s.Warm == nil
	}
}

func (s *server) takesCalls() bool {
	return !s.draining.Load() && !s.clockWrong.Load() && !s.awaitsRevocations.Load()
}

func reportAlive(w http.ResponseWriter, _ *http.Request) { writeState(w, "alive") }

// probe answers with a state while the node is in it.
func (e *entrance) probe(state string, holds func() bool) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		switch {
		case e.draining.Load():
			httpapi.WriteError(w, http.StatusServiceUnavailable, "draining", "this node is shutting down")
		case !holds():
			httpapi.WriteError(w, http.StatusServiceUnavailable, "not_ready",
				`some of this node's replicas aren't serving; "velocity status" says why`)
		default:
			writeState(w, state)
		}
	}
}

func writeState(w http.ResponseWriter, state string) {
	w.Header().Set("Content-Type", "application/json")
	fmt.Fprintf(w, "{\"status\":%q}\n", state)
}
