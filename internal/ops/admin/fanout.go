package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/rpc"
	"example.com/velocity/internal/replica/inspect"
)

const (
	// An action may take hours, so only a node's silence ends it: no answer to a health check within silenceLimit.
	pulseEvery   = time.Second
	silenceLimit = 10 * time.Second
	// shardsAtOnce is how many shards an action works on together, in a cluster with no more nodes than that.
	shardsAtOnce = 4
)

// A Failure is a replica on which an action couldn't be done.
type Failure struct {
	Shard cluster.ShardID `json:"shard"`
	Node  string          `json:"node"`
	Error string          `json:"error"`
}

// A fanout carries one action to replicas. It doesn't ask a node again once that has gone silent.
type fanout struct {
	client    *Client
	m         *cluster.Map
	gathering *inspect.Room

	mu     sync.Mutex
	silent map[cluster.NodeID]error
}

func (h *handler) newFanout(m *cluster.Map) *fanout {
	return &fanout{client: h.Others, m: m, gathering: h.gathering, silent: map[cluster.NodeID]error{}}
}

// eachShard returns what work gives for each of the map's shards, in their order, doing a few at a time.
func eachShard[T any](f *fanout, work func(cluster.ShardID) T) []T {
	results := make([]T, len(f.m.Shards))
	var group errgroup.Group
	group.SetLimit(max(shardsAtOnce, len(f.m.Nodes)))
	for i := range results {
		group.Go(func() error {
			results[i] = work(f.m.Shards[i].ID)
			return nil
		})
	}
	_ = group.Wait() // failures are in the results
	return results
}

// askEach makes a call for each of some nodes, all at once, and returns the replies and the errors in their order.
func askEach[N, T any](nodes []N, ask func(node N, reply *T) error) ([]T, []error) {
	replies, errs := make([]T, len(nodes)), make([]error, len(nodes))
	var asking sync.WaitGroup
	for i, n := range nodes {
		asking.Go(func() { errs[i] = ask(n, &replies[i]) })
	}
	asking.Wait()
	return replies, errs
}

// An answer is one replica's reply.
type answer[T any] struct {
	node  *cluster.Node
	reply T
}

// askReplicas posts to some nodes' replicas of a shard, all at once. The query may be empty, or start with "&".
func askReplicas[T any](
	ctx context.Context, f *fanout, shard cluster.ShardID, nodes []cluster.NodeID, path, query string,
) (answers []answer[T], failures []Failure) {
	replies, errs := askEach(nodes, func(id cluster.NodeID, reply *T) error {
		return f.post(ctx, f.m.Node(id), fmt.Sprintf("%s?node=%d&shard=%d%s", path, id, shard, query), reply)
	})
	for i, id := range nodes {
		if errs[i] == nil {
			answers = append(answers, answer[T]{f.m.Node(id), replies[i]})
		} else {
			failures = append(failures, Failure{shard, f.m.Node(id).Name, errs[i].Error()})
		}
	}
	return answers, failures
}

func (f *fanout) post(ctx context.Context, to *cluster.Node, path string, reply any) error {
	return f.unlessSilent(ctx, to, func(ctx context.Context) error {
		return f.client.decode(ctx, to.Addr, http.MethodPost, path, reply)
	})
}

// unlessSilent makes a call that ends if the node stops answering health checks.
func (f *fanout) unlessSilent(ctx context.Context, to *cluster.Node, call func(context.Context) error) error {
	f.mu.Lock()
	err := f.silent[to.ID]
	f.mu.Unlock()
	if err != nil {
		return err
	}
	ctx, watchdog := rpc.Watch(ctx, silenceLimit)
	go watchdog.Probe(pulseEvery, pulseEvery, f.client.probe(to.Addr))
	if err = watchdog.End(call(ctx)); errors.Is(err, rpc.ErrSilent) {
		f.mu.Lock()
		f.silent[to.ID] = err
		f.mu.Unlock()
	}
	return err
}
