package importer

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/history/transfer"
)

const (
	retryPause = 100 * time.Millisecond
	// shunFor is how long a node that failed gets no chunks while others work.
	shunFor = 20 * time.Second
)

// A sender spreads chunks over the nodes, and moves a chunk on when its node fails.
type sender struct {
	fingerprint string
	patience    time.Duration

	mu       sync.Mutex
	nodes    []*target
	storedAt time.Time // any chunk
}

type target struct {
	client   transfer.Client
	inFlight int
	failedAt time.Time
}

// newSender also uses the address that the user gave, which behind a tunnel is the only one that works.
func newSender(o Options, m *cluster.Map) *sender {
	addrs := []string{o.Client.Addr}
	for _, node := range m.Nodes {
		if !slices.Contains(addrs, node.Addr) {
			addrs = append(addrs, node.Addr)
		}
	}
	s := &sender{fingerprint: o.Hasher.Fingerprint(), patience: o.Patience}
	for _, addr := range addrs {
		s.nodes = append(s.nodes, &target{client: transfer.Client{Addr: addr, Call: o.Client.Call}})
	}
	return s
}

func (s *sender) send(ctx context.Context, chunk *transfer.Chunk) error {
	return s.onAnyNode(ctx, "the events", func(node transfer.Client) error {
		err := node.Import(ctx, s.fingerprint, chunk)
		if err == nil {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.storedAt = time.Now()
		}
		return err
	})
}

// outOfPatience counts from the last chunk that was stored, since a node with little memory turns the others away meanwhile.
func (s *sender) outOfPatience(began time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return min(time.Since(began), time.Since(s.storedAt)) > s.patience
}

func (s *sender) sendNote(ctx context.Context, note control.Note, completes uint32) (m *cluster.Map, err error) {
	err = s.onAnyNode(ctx, "the note of what the history lacks", func(node transfer.Client) (err error) {
		m, err = node.TakeNote(ctx, note, completes)
		return err
	})
	return m, err
}

func (s *sender) view(ctx context.Context) (view current.View, err error) {
	err = s.onAnyNode(ctx, "the end of the import", func(node transfer.Client) (err error) {
		view, err = node.Cluster(ctx, current.ToRead)
		return err
	})
	return view, err
}

func (s *sender) onAnyNode(ctx context.Context, what string, store func(transfer.Client) error) error {
	for began := time.Now(); ; time.Sleep(retryPause) {
		node := s.pick()
		err := store(node.client)
		s.release(node, err)
		if err == nil || ctx.Err() != nil {
			return err
		}
		if refusal, ok := errors.AsType[*transfer.Error](err); ok && isFinal(refusal.Status) {
			return fmt.Errorf("%s refused %s: %w", node.client.Addr, what, err)
		}
		if s.outOfPatience(began) {
			return fmt.Errorf("no node took %s for %s; the last tried was %s: %w", what, s.patience, node.client.Addr, err)
		}
	}
}

func isFinal(status int) bool {
	return status < http.StatusInternalServerError && status != http.StatusTooManyRequests
}

// pick returns the least busy node that hasn't failed lately, or else the one that failed longest ago.
func (s *sender) pick() *target {
	s.mu.Lock()
	defer s.mu.Unlock()
	forgiven := time.Now().Add(-shunFor)
	best := slices.MinFunc(s.nodes, func(a, b *target) int {
		if a.failedAt.After(forgiven) || b.failedAt.After(forgiven) {
			return a.failedAt.Compare(b.failedAt)
		}
		return a.inFlight - b.inFlight
	})
	best.inFlight++
	return best
}

func (s *sender) release(node *target, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	node.inFlight, node.failedAt = node.inFlight-1, time.Time{}
	if err != nil {
		node.failedAt = time.Now()
	}
}
