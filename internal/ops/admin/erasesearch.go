package admin

import (
	"context"
	"sync"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/inspect"
)

// A search for missed events reads whatever part of the log has no index, and nearly always finds nothing. If each erasure
// had its own, many at once would take a replica's cores. So those on one node search together, one round at a time.

// mostMarksInRound are few enough for a replica to seek them in its indexes.
const mostMarksInRound = 1 << 12

// searchRounds are a node's.
type searchRounds struct {
	mu    sync.Mutex
	next  *searchRound  // that which may still be joined, or nil
	ended chan struct{} // the done of the last round that has begun, or nil
}

// A searchRound seeks all of its members' marks, from the earliest of their times. It begins only after each has joined.
type searchRound struct {
	members int
	query   inspect.Query
	m       *cluster.Map // the latest of theirs

	after, done chan struct{}
	found       *inspect.Found
	err         error
}

// join returns nil if a query doesn't fit into the next round. The first member must run that.
func (s *searchRounds) join(m *cluster.Map, q inspect.Query) (r *searchRound, isFirst bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r = s.next; r == nil {
		r = &searchRound{query: inspect.Query{Since: q.Since}, m: m, after: s.ended, done: make(chan struct{})}
	}
	if len(r.query.Marks)+len(q.Marks) > mostMarksInRound || m.Resumed != r.m.Resumed || m.Forks(r.m) || r.m.Forks(m) {
		return nil, false
	}
	if m.Follows(r.m) {
		r.m = m
	}
	r.query.Marks, r.query.Since = append(r.query.Marks, q.Marks...), min(r.query.Since, q.Since)
	r.members++
	s.next = r
	return r, r.members == 1
}

// A sightFunc is fanout.sight under some map.
type sightFunc func(context.Context, *cluster.Map, inspect.Query) (*inspect.Found, error)

// sight answers a query that has only Marks and Since. If a round finds anything, each of its members searches again by itself.
func (s *searchRounds) sight(ctx context.Context, m *cluster.Map, q inspect.Query, search sightFunc) (*inspect.Found, error) {
	r, isFirst := s.join(m, q)
	if r == nil {
		return search(ctx, m, q)
	}
	if isFirst {
		s.run(ctx, r, search)
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-r.done:
	}
	if r.err == nil && r.members > 1 && len(r.found.Sightings) > 0 {
		return search(ctx, m, q)
	}
	return r.found, r.err
}

func (s *searchRounds) run(ctx context.Context, r *searchRound, search sightFunc) {
	defer close(r.done)
	if r.after != nil {
		<-r.after
	}
	s.mu.Lock()
	s.next, s.ended = nil, r.done
	s.mu.Unlock()
	r.found, r.err = search(ctx, r.m, r.query)
}
