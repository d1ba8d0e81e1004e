package server

import (
	"errors"
	"net/http"
	"time"

	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/ops/current"
)

// loopPatience is longer than starved cores hold the loop up, and leaves "velocity status" time to ask another node.
const loopPatience = 4 * time.Second

var errHeldUp = errors.New("this node has stalled, as it does while its file system is frozen")

// unlessHeldUp declines an operator's call that would wait for a stalled loop. Commands then ask another node.
func (s *server) unlessHeldUp(prover admin.Prover, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if admin.IsBetweenNodes(r.URL.Path) || s.operator.Responds(loopPatience) {
			next.ServeHTTP(w, r)
		} else {
			current.WriteUnavailable(w, prover.Decline(errHeldUp))
		}
	})
}
