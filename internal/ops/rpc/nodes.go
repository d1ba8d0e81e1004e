package rpc

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/velocity/internal/model/cluster"
)

// shunFor is how long a node that failed gets no calls while others work.
const shunFor = 20 * time.Second

// Nodes spreads calls over a cluster's nodes, and moves a call on when its node fails. It is safe for concurrent use.
type Nodes struct {
	// Progress renews the patience of the calls that are waiting.
	Progress Progress
	patience time.Duration

	mu      sync.Mutex
	targets []*target
}

type target struct {
	addr     string
	inFlight int
	failedAt time.Time
}

// NewNodes takes the address that the operator gave. That stays in use, since behind a tunnel it is the only one that works.
func NewNodes(addr string, patience time.Duration) *Nodes {
	return &Nodes{patience: patience, targets: []*target{{addr: addr}}}
}

// Follow makes the nodes after the first those of a map.
func (n *Nodes) Follow(m *cluster.Map) {
	n.mu.Lock()
	defer n.mu.Unlock()
	targets := []*target{n.targets[0]}
	for _, node := range m.Nodes {
		if i := slices.IndexFunc(n.targets, func(t *target) bool { return t.addr == node.Addr }); i < 0 {
			targets = append(targets, &target{addr: node.Addr})
		} else if i > 0 {
			targets = append(targets, n.targets[i])
		}
	}
	n.targets = targets
}

// Do makes a call to one node after another until it succeeds. The call must be safe to repeat. Messages name it by what.
func (n *Nodes) Do(ctx context.Context, what string, call func(addr string) error) error {
	var node *target
	retry := Retry{Patience: n.patience, Pause: retryPause, Progress: &n.Progress}
	err := retry.Do(ctx, func() error {
		node = n.pick()
		err := call(node.addr)
		n.release(node, err)
		return err
	})
	switch {
	case err == nil || ctx.Err() != nil:
		return err
	case retry.StopsAt(err):
		return fmt.Errorf("%s refused %s: %w", node.addr, what, err)
	}
	return fmt.Errorf("no node took %s for %s; the last tried was %s: %w", what, n.patience, node.addr, err)
}

// pick returns the least busy node that hasn't failed lately, or else the one that failed longest ago.
func (n *Nodes) pick() *target {
	n.mu.Lock()
	defer n.mu.Unlock()
	forgiven := time.Now().Add(-shunFor)
	best := slices.MinFunc(n.targets, func(a, b *target) int {
		if a.failedAt.After(forgiven) || b.failedAt.After(forgiven) {
			return a.failedAt.Compare(b.failedAt)
		}
		return cmp.Or(a.inFlight-b.inFlight, a.failedAt.Compare(b.failedAt)) // so a lone caller doesn't keep going back to one that hangs
	})
	best.inFlight++
	return best
}

func (n *Nodes) release(node *target, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	node.inFlight--
	node.failedAt = time.Time{}
	if err != nil {
		node.failedAt = time.Now()
	}
}
