package server

import (
	"context"
	"sync"
	"time"
)

// A node that is cut off can't tell that from being the last one running, so it passes /routez. But it keeps no connection for long,
// and so its callers' balancer gives them a better node if there is one.
// It does so only while a balancer probes it, since other callers might be sent to dead nodes.

// briefStay is how long it keeps one, and how long it first waits for its peers.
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
