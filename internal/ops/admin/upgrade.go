package admin

import (
	"context"
	"net/http"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
)

const (
	upgradePath      = Prefix + "upgrade/finish"
	localUpgradePath = localPrefix + "upgrade/finish"
)

// FinishUpgrade returns a map whose active version is the one that all nodes now speak. A refusal wraps control.ErrRefused.
func (c *Client) FinishUpgrade(ctx context.Context) (*cluster.Map, error) {
	return fetch[cluster.Map](ctx, c, http.MethodPost, upgradePath)
}

func (h *handler) finishUpgrade(r *http.Request) (*cluster.Map, error) {
	return h.askControlSeats(r.Context(), localUpgradePath, nil)
}

func (h *handler) localFinishUpgrade(r *http.Request) (*cluster.Map, error) {
	speaks := map[cluster.NodeID]version.Cluster{}
	for _, n := range h.status(r.Context()).Nodes {
		speaks[n.ID] = n.Speaks
	}
	return h.commit(r, repeatable, func(m *cluster.Map) (*cluster.Map, error) { return control.FinishUpgrade(m, speaks) })
}
