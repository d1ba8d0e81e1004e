package transfer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/rpc"
	"example.com/velocity/internal/server/httpapi"
)

const (
	// MaxChange bounds the JSON of a change, in which definitions may come in two forms.
	MaxChange = 4 * cluster.MaxBytes
	// changeWithin ends an attempt before its sender would take the node for silent.
	changeWithin = rpc.SilenceLimit - 2*rpc.HeartbeatEvery
)

// A Changer makes the change that a request asks for, and returns a map that has it. The real one is admin.Handler's.
type Changer func(*http.Request, control.Change) (*cluster.Map, error)

// change serves the route of a Direct kind.
func (h *handler) change(decode func([]byte) (control.Change, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		text, err := io.ReadAll(http.MaxBytesReader(w, r.Body, MaxChange))
		c, malformed := decode(text)
		if err = cmp.Or(err, malformed); err != nil {
			httpapi.WriteError(w, http.StatusBadRequest, "invalid_request", err.Error())
			return
		}
		ctx, cancel := context.WithTimeout(r.Context(), changeWithin)
		defer cancel()
		if m, err := h.changer(r.WithContext(ctx), c); err != nil {
			rpc.WriteError(w, err)
		} else {
			httpapi.WriteValue(w, m)
		}
	}
}

// Change has the cluster make a change of a Direct kind that was worked out from a map, and returns a map that has it.
// It sets the basis of a CoverageChange.
func (s *Sender) Change(ctx context.Context, from *cluster.Map, c control.Change) (m *cluster.Map, err error) {
	if coverage, is := c.(control.CoverageChange); is {
		coverage.GoBy(control.BasisOf(from))
	}
	route, body := control.KindOf(c).Name, control.Encode(c)
	err = s.OnAnyNode(ctx, "the change", func(node Client) error {
		m = new(cluster.Map)
		return node.exchange(ctx, http.MethodPost, route, body, rpc.Into(m))
	})
	return m, err
}

// NoteTopics adds some to the cluster's map.
func (s *Sender) NoteTopics(ctx context.Context, topics cluster.Topics) error {
	_, err := s.Change(ctx, nil, new(control.NoteTopics(topics)))
	return err
}

// TakeNote has the cluster's map take in a note, as control.TakeNote says, and returns that map. It is safe to repeat.
// The note is news whenever it is sent, so if it was overtaken on its way it is sent again.
func (c Client) TakeNote(ctx context.Context, note control.Note, completes uint32) (*cluster.Map, error) {
	for ; note.Tombstones.Len() > event.BatchTombstones; note.Tombstones = note.Tombstones.From(event.BatchTombstones) {
		if _, err := c.TakeNote(ctx, control.Note{Tombstones: note.Tombstones.First(event.BatchTombstones)}, 0); err != nil {
			return nil, err
		}
	}
	for change := (&control.NoteHistory{Note: note, Completes: completes}); ; {
		m := new(cluster.Map)
		err := c.exchange(ctx, http.MethodPost, control.KindOf(change).Name, control.Encode(change), rpc.Into(m))
		if !errors.Is(err, control.ErrOvertaken) {
			return m, err
		}
		view, err := c.Cluster(ctx, current.ToRead)
		if err != nil {
			return nil, err
		}
		change.Settled = view.Map.Features.Settled
	}
}
