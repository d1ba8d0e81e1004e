package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/current"
)

const (
	retryPause = 100 * time.Millisecond
	// shunFor is how long a node that failed gets no chunks while others work.
	shunFor = 20 * time.Second
)

// A Sender spreads chunks and other calls over the nodes, and moves one on when its node fails.
type Sender struct {
	fingerprint string
	patience    time.Duration

	mu       sync.Mutex
	nodes    []*target
	storedAt time.Time // any chunk
}

type target struct {
	client   Client
	inFlight int
	failedAt time.Time
}

// NewSender also uses the client's address, which behind a tunnel is the only one that works. The fingerprint is that of the
// secret that events are hashed under. A call gives up once no node has done it, or stored any chunk, within the patience.
func NewSender(client Client, m *cluster.Map, fingerprint string, patience time.Duration) *Sender {
	s := &Sender{fingerprint: fingerprint, patience: patience, nodes: []*target{{client: Client{Addr: client.Addr, Call: client.Call}}}}
	s.Follow(m)
	return s
}

// Follow makes the nodes after the first those of a map.
func (s *Sender) Follow(m *cluster.Map) {
	s.mu.Lock()
	defer s.mu.Unlock()
	nodes := []*target{s.nodes[0]}
	for _, node := range m.Nodes {
		if i := slices.IndexFunc(s.nodes, func(t *target) bool { return t.client.Addr == node.Addr }); i < 0 {
			nodes = append(nodes, &target{client: Client{Addr: node.Addr, Call: nodes[0].client.Call}})
		} else if i > 0 {
			nodes = append(nodes, s.nodes[i])
		}
	}
	s.nodes = nodes
}

// Import is Client.Import on any node, of events that were encoded under a schema.
func (s *Sender) Import(ctx context.Context, chunk *Chunk, under *feature.Schema) error {
	chunk.names = namesOf(under)
	return s.OnAnyNode(ctx, "the events", func(node Client) error {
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
func (s *Sender) outOfPatience(began time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return min(time.Since(began), time.Since(s.storedAt)) > s.patience
}

// TakeNote is Client.TakeNote on any node.
func (s *Sender) TakeNote(ctx context.Context, note control.Note, completes uint32) (m *cluster.Map, err error) {
	err = s.OnAnyNode(ctx, "the note of what the history lacks", func(node Client) (err error) {
		m, err = node.TakeNote(ctx, note, completes)
		return err
	})
	return m, err
}

// ErrRiskAccepted says that events which the cluster acknowledged may be gone.
var ErrRiskAccepted = errors.New("a risk was accepted meanwhile, so events that were loaded may be lost; load them all again")

// Confirm is View after loading events. It returns ErrRiskAccepted unless every shard still has all that it acknowledged
// since the given map.
func (s *Sender) Confirm(ctx context.Context, since *cluster.Map) (current.View, error) {
	view, err := s.view(ctx, current.ToConfirm)
	if err == nil && view.Map.Risks() != since.Risks() {
		err = ErrRiskAccepted
	}
	return view, err
}

// View returns the cluster as it is now, whose nodes the Sender uses from then on.
func (s *Sender) View(ctx context.Context) (current.View, error) { return s.view(ctx, current.ToRead) }

func (s *Sender) view(ctx context.Context, purpose current.Purpose) (view current.View, err error) {
	err = s.OnAnyNode(ctx, "the request for the cluster's map", func(node Client) (err error) {
		ctx, cancel := context.WithTimeoutCause(ctx, silenceLimit, errSilent)
		defer cancel()
		view, err = node.Cluster(ctx, purpose)
		return err
	})
	if err == nil {
		s.Follow(view.Map)
	}
	return view, err
}

// Final marks an error that another node can't mend.
func Final(err error) error { return &Error{Status: http.StatusConflict, Message: err.Error()} }

// OnAnyNode calls store with one node after another until it succeeds. what is for messages.
func (s *Sender) OnAnyNode(ctx context.Context, what string, store func(Client) error) error {
	for began := time.Now(); ; time.Sleep(retryPause) {
		node := s.pick()
		err := store(node.client)
		s.release(node, err)
		if err == nil || ctx.Err() != nil {
			return err
		}
		refusal, refused := errors.AsType[*Error](err)
		if refused && isFinal(refusal.Status) {
			return fmt.Errorf("%s refused %s: %w", node.client.Addr, what, err)
		}
		awaitsItsTurn := refused && refusal.Code == busyCode // the chunks ahead of it end by themselves
		if !awaitsItsTurn && s.outOfPatience(began) {
			return fmt.Errorf("no node took %s for %s; the last tried was %s: %w", what, s.patience, node.client.Addr, err)
		}
	}
}

func isFinal(status int) bool {
	return status < http.StatusInternalServerError && status != http.StatusTooManyRequests
}

// pick returns the least busy node that hasn't failed lately, or else the one that failed longest ago.
func (s *Sender) pick() *target {
	s.mu.Lock()
	defer s.mu.Unlock()
	forgiven := time.Now().Add(-shunFor)
	best := slices.MinFunc(s.nodes, func(a, b *target) int {
		if a.failedAt.After(forgiven) || b.failedAt.After(forgiven) {
			return a.failedAt.Compare(b.failedAt)
		}
		return cmp.Or(a.inFlight-b.inFlight, a.failedAt.Compare(b.failedAt)) // so a lone caller doesn't keep going back to one that hangs
	})
	best.inFlight++
	return best
}

func (s *Sender) release(node *target, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	node.inFlight, node.failedAt = node.inFlight-1, time.Time{}
	if err != nil {
		node.failedAt = time.Now()
	}
}
