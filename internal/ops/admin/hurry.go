package admin

import (
	"context"
	"net/http"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/current"
)

const (
	hurryPath      = erasuresPath + "/hurry"
	localHurryPath = localPrefix + "hurry"
)

// HurryErasures has every replica that it reaches sweep the stored erasures without resting first.
func (c *Client) HurryErasures(ctx context.Context) error {
	_, err := fetch[done](ctx, c, http.MethodPost, hurryPath)
	return err
}

func (h *handler) hurry(r *http.Request, view current.View) (done, error) {
	f := h.newFanout(view.Map)
	ctx, cancel := context.WithTimeout(r.Context(), statusTimeout)
	defer cancel()
	eachShard(f, func(shard cluster.ShardID) []Failure { // a replica that starts doesn't rest anyway
		_, failures := askReplicas[done](ctx, f, shard, f.m.Shard(shard).Nodes(), localHurryPath, "")
		return failures
	})
	return done{}, nil
}
