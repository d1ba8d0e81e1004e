package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/limits"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/replica/membership"
)

const (
	currentPath    = Prefix + "current"
	localProofPath = localPrefix + "proof"
	localClockPath = localPrefix + "clock"

	// proofPatience is for each step of a view, which takes a fraction of it in a healthy cluster.
	proofPatience = 2 * time.Second
	askAgainAfter = membership.BeatEvery
)

var (
	errClockUnconfirmed = errors.New("no majority agrees with its clock")
	errClockLate        = errors.New("its time took too long to arrive")
	errRetired          = errors.New("the control shard has yet to upgrade the cluster map")
)

// A Witness is what a Prover needs of the node that it runs on. The methods are node.Operator's.
type Witness interface {
	Map() *cluster.Map
	ProveMap(ctx context.Context, shard cluster.ShardID) (version uint64, err error)
	AwaitMap(ctx context.Context, version uint64) error
	AgreedTime() int64
}

// A Prover is a node's current.Source. It asks replicas, on this node or on others, so it needs no seat and no right clock.
type Prover struct {
	Self   cluster.NodeID
	Node   Witness
	Others *Client
}

// Current asks for a current map and the cluster's time.
func (c *Client) Current(ctx context.Context) (*current.View, error) {
	return fetch[current.View](ctx, c, http.MethodGet, currentPath)
}

// View implements current.Source.
func (p Prover) View(ctx context.Context, purpose current.Purpose) (current.View, error) {
	err := p.catchUp(ctx, p.Node.Map(), cluster.Control)
	if err != nil && purpose == current.ToRead || purpose == current.ToConfirm {
		var proofs errgroup.Group
		m := p.Node.Map()
		for _, s := range m.Shards {
			proofs.Go(func() error { return p.catchUp(ctx, m, s.ID) })
		}
		err = proofs.Wait()
	}
	if err == nil && p.Node.Map().Active.Retired() {
		err = errRetired
	}
	if err != nil {
		return current.View{}, p.Decline(err)
	}
	clock, err := p.Clock(ctx)
	return current.View{Map: p.Node.Map(), Clock: clock}, err
}

// catchUp returns once this node's map has all that a shard's majority had confirmed.
func (p Prover) catchUp(ctx context.Context, m *cluster.Map, shard cluster.ShardID) error {
	ctx, cancel := context.WithTimeout(ctx, proofPatience)
	defer cancel()
	version, err := firstAnswer(ctx, m, shard, func(ctx context.Context, n *cluster.Node) (version uint64, err error) {
		if n.ID == p.Self {
			return p.Node.ProveMap(ctx, shard)
		}
		path := fmt.Sprintf("%s?node=%d&shard=%s", localProofPath, n.ID, ShardName(shard))
		err = p.Others.decode(ctx, n.Addr, http.MethodPost, path, &version)
		return version, err
	})
	if err != nil {
		return fmt.Errorf("no majority of shard %s vouches for the cluster map: %w", ShardName(shard), err)
	}
	return p.Node.AwaitMap(ctx, version)
}

// Clock implements current.Source. If no majority confirms this node's own, it takes that of a node with a seat.
func (p Prover) Clock(ctx context.Context) (clock current.Clock, err error) {
	if clock, err = promptly(p.ownClock); err == nil {
		return clock, nil
	}
	m := p.Node.Map()
	for _, shard := range []cluster.ShardID{m.Shards[0].ID, cluster.Control} {
		attempt, cancel := context.WithTimeout(ctx, proofPatience/2)
		clock, err = firstAnswer(attempt, m, shard, func(ctx context.Context, n *cluster.Node) (current.Clock, error) {
			return promptly(func() (clock current.Clock, err error) {
				err = p.Others.decode(ctx, n.Addr, http.MethodGet, localClockPath, &clock)
				return clock, err
			})
		})
		if cancel(); err == nil {
			return clock, nil
		}
	}
	return clock, p.Decline(fmt.Errorf("no node has a time that a majority agrees with: %w", err))
}

func (p Prover) ownClock() (current.Clock, error) {
	agreed := p.Node.AgreedTime()
	if agreed == 0 {
		return current.Clock{}, errClockUnconfirmed
	}
	return current.NewClock(agreed), nil
}

// promptly refuses a reading that may have been held up, as by a pause.
func promptly(read func() (current.Clock, error)) (current.Clock, error) {
	began := time.Now()
	clock, err := read()
	if err == nil && time.Since(began) > limits.ClockTolerance {
		err = errClockLate
	}
	return clock, err
}

// Decline says that the node has done nothing. It names the control seats and the first shard's, which are few, and are likely to reach a majority.
func (p Prover) Decline(cause error) error {
	m := p.Node.Map()
	d := &current.DeclinedError{Cause: cause, ClusterID: m.ID}
	for _, id := range slices.Concat(m.Control.Nodes(), m.Shards[0].Nodes()) {
		if addr := m.Node(id).Addr; id != p.Self && !slices.Contains(d.Others, addr) {
			d.Others = append(d.Others, addr)
		}
	}
	return d
}

// firstAnswer asks all of a shard's nodes at once, again and again, until one answers or ctx ends.
func firstAnswer[T any](
	ctx context.Context, m *cluster.Map, shard cluster.ShardID, ask func(context.Context, *cluster.Node) (T, error),
) (first T, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodes := m.Shard(shard).Nodes()
	answers, failures := make(chan T, len(nodes)), make(chan error, len(nodes))
	for _, id := range nodes {
		go func() {
			var failure error
			for ; failure == nil || ctx.Err() == nil; time.Sleep(askAgainAfter) {
				answer, err := ask(ctx, m.Node(id))
				if err == nil {
					answers <- answer
					return
				} else if failure == nil || ctx.Err() == nil {
					failure = fmt.Errorf("%s: %w", m.Node(id).Name, err)
				}
			}
			failures <- failure
		}()
	}
	var all []error
	for range nodes {
		select {
		case answer := <-answers:
			return answer, nil
		case err := <-failures:
			all = append(all, err)
		}
	}
	return first, errors.Join(all...)
}
