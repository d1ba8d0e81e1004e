package admin

import (
	"context"
	"time"

	"example.com/velocity/internal/model/cluster"
)

const (
	// commitTimeout is how long one control seat tries to commit a change, before the next is asked.
	commitTimeout = 3 * time.Second
	// attemptTimeout is how long it has in all.
	attemptTimeout = statusTimeout + 2*commitTimeout
)

// commit is one control seat's attempt at a change. Once it has seen that committed, it goes on to prove it:
// the proof takes three times as many syncs, and another seat could only begin it again.
func (h *handler) commit(ctx context.Context, change func(*cluster.Map) (*cluster.Map, error)) (*cluster.Map, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	giveUp, proposed := time.AfterFunc(commitTimeout, cancel), false
	defer giveUp.Stop()
	err := h.ChangeMap(ctx, func(m *cluster.Map) (*cluster.Map, error) {
		next, err := change(m)
		if proposed && next == nil {
			giveUp.Stop()
		}
		proposed = next != nil
		return next, err
	})
	return h.Node.Map(), err
}
