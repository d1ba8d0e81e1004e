package transfer

import (
	"context"
	"encoding/json"
	"io"
	"net/http"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/rpc"
	"example.com/velocity/internal/server/httpapi"
)

// A coverageRequest may instead have definitions for a standby to take.
type coverageRequest struct {
	control.CoverageChange
	Definitions *feature.Set `json:"definitions,omitempty"`
	// Replaces is the version of the definitions that the sender went by, so that a late request undoes no later one.
	Replaces *uint32 `json:"replaces,omitempty"`
}

// ChangeCoverage has the cluster make a change that was worked out from a map, and returns a map that has it.
func (s *Sender) ChangeCoverage(ctx context.Context, from *cluster.Map, change control.CoverageChange) (*cluster.Map, error) {
	return s.postCoverage(ctx, from, coverageRequest{CoverageChange: change})
}

// FollowFeatures has a standby take its source's definitions, as control.FollowFeatures says, and returns its map.
// It changes nothing if the standby no longer has those of from.
func (s *Sender) FollowFeatures(ctx context.Context, from *cluster.Map, wanted *feature.Set) (*cluster.Map, error) {
	request := coverageRequest{Definitions: wanted, Replaces: new(from.LatestFeatures().Version)}
	return s.postCoverage(ctx, from, request)
}

func (s *Sender) postCoverage(ctx context.Context, from *cluster.Map, request coverageRequest) (*cluster.Map, error) {
	request.Term, request.Incarnation = from.Coverage.Term, from.Incarnation()
	body, _ := json.Marshal(request) // it holds only names and numbers
	m := new(cluster.Map)
	return m, s.OnAnyNode(ctx, "the change", func(node Client) error {
		return node.exchange(ctx, http.MethodPost, "coverage", body, rpc.Into(m))
	})
}

func (h *handler) changeCoverage(ctx context.Context, w http.ResponseWriter, body io.Reader, now int64) {
	var request coverageRequest
	if err := json.NewDecoder(body).Decode(&request); err != nil {
		httpapi.WriteError(w, http.StatusBadRequest, "invalid_request", err.Error())
		return
	}
	wanted := request.Definitions
	h.replyWithMap(w, h.node.ChangeMap(ctx, func(m *cluster.Map) (*cluster.Map, error) {
		if request.Replaces != nil && *request.Replaces != m.LatestFeatures().Version {
			return nil, nil
		} else if wanted != nil && m.Coverage.Standby != nil && !control.HasFeaturesOf(m, wanted) {
			return control.FollowFeatures(m, wanted, now)
		}
		return control.ChangeCoverage(m, request.CoverageChange, now)
	}))
}
