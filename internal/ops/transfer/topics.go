package transfer

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/rpc"
	"example.com/velocity/internal/server/httpapi"
)

// NoteTopics adds some to the cluster's map.
func (s *Sender) NoteTopics(ctx context.Context, topics cluster.Topics) error {
	body, _ := json.Marshal(topics) // it holds only numbers
	return s.OnAnyNode(ctx, "the topics' ids", func(node Client) error {
		return node.exchange(ctx, http.MethodPost, "topics", body, rpc.Discard)
	})
}

func (h *handler) noteTopics(ctx context.Context, w http.ResponseWriter, body io.Reader, _ int64) {
	var more cluster.Topics
	if err := json.NewDecoder(body).Decode(&more); err != nil {
		httpapi.WriteError(w, http.StatusBadRequest, "invalid_request", err.Error())
		return
	}
	h.replyWithMap(w, h.node.ChangeMap(ctx, func(m *cluster.Map) (*cluster.Map, error) {
		next := m.Next()
		if next.Topics = m.Topics.With(more); slices.Equal(next.Topics, m.Topics) {
			return nil, nil
		}
		return next, nil
	}))
}
