package transfer

import (
	"context"
	"errors"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/rpc"
)

// A Sender has the calls that any node can serve, and moves a call on when its node fails.
type Sender struct {
	*rpc.Nodes
	call        rpc.Caller
	fingerprint string
}

// NewSender uses the client's node and the map's. The fingerprint is that of the secret that events are hashed under.
// A call gives up once no node has done it, or stored any chunk, within the patience.
func NewSender(client Client, m *cluster.Map, fingerprint string, patience time.Duration) *Sender {
	s := &Sender{rpc.NewNodes(client.Addr, patience), client.Call, fingerprint}
	s.Follow(m)
	return s
}

// OnAnyNode is rpc.Nodes.Do with a Client for each node.
func (s *Sender) OnAnyNode(ctx context.Context, what string, call func(Client) error) error {
	return s.Do(ctx, what, func(addr string) error { return call(Client{Addr: addr, Call: s.call}) })
}

// Import is Client.Import on any node, of events that were encoded under a schema.
func (s *Sender) Import(ctx context.Context, chunk *Chunk, under *feature.Schema) error {
	chunk.names = namesOf(under)
	err := s.OnAnyNode(ctx, "the events", func(node Client) error { return node.Import(ctx, s.fingerprint, chunk) })
	if err == nil {
		s.Progress.Note() // a node with little memory turns the other chunks away meanwhile
	}
	return err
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
		ctx, cancel := context.WithTimeoutCause(ctx, rpc.SilenceLimit, rpc.ErrSilent)
		defer cancel()
		view, err = node.Cluster(ctx, purpose)
		return err
	})
	if err == nil {
		s.Follow(view.Map)
	}
	return view, err
}
