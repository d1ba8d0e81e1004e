package admin

import (
	"context"
	"net/http"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
)

const upgradePath = Prefix + "upgrade/finish"

// FinishUpgrade returns a map whose active version is the one that all nodes now speak. A refusal wraps control.ErrRefused.
func (c *Client) FinishUpgrade(ctx context.Context) (*cluster.Map, error) {
	return fetch[cluster.Map](ctx, c, http.MethodPost, upgradePath)
}

func parseUpgrade(*http.Request) (control.Change, error) { return new(control.Upgrade), nil }

// Speaks implements control.Survey.
func (s *Status) Speaks() map[cluster.NodeID]version.Cluster {
	speaks := map[cluster.NodeID]version.Cluster{}
	for _, n := range s.Nodes {
		speaks[n.ID] = n.Speaks
	}
	return speaks
}
