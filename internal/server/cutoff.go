package server

import (
	"context"
	"sync"
	"time"
)

// A node that is cut off from its peers can't tell that from being the last one running, so it still passes /routez. But it
// asks its callers to connect anew after a short stay, so that their balancer can give them a better node if there is one.
// It does that only while a balancer probes it, since callers without one might be sent to dead nodes.

// briefStay is how long a node that is cut off keeps a connection, and how long it first waits for its peers.
const briefStay = 2 * time.Second

// watchPeers keeps saying whether the node is cut off, until ctx ends.
func (s *server) watchPeers(ctx context.Context) (wait func()) {
	joinedAt := time.Now()
	return repeat(ctx, briefStay/4, func() {
		if !s.operator.CutOff() {
			joinedAt = time.Now()
		}
		probedAt := s.routeProbedAt.Load()
		s.cutOff.Store(time.Since(joinedAt) >= briefStay && probedAt != nil && time.Since(*probedAt) < time.Minute)
	})
}

// sendsAway reports that a caller should now be asked to connect anew, however young its connection would otherwise be.
func (e *entrance) sendsAway(age time.Duration) bool { return age >= briefStay && e.cutOff.Load() }

func repeat(ctx context.Context, every time.Duration, check func()) (wait func()) {
	var watching sync.WaitGroup
	watching.Go(func() {
		for tick := time.Tick(every); ctx.Err() == nil; {
			check()
			select {
			case <-ctx.Done():
			case <-tick:
			}
		}
	})
	return watching.Wait
}
