package transfer

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/server/httpapi"
)

// A coverageRequest may also have a feature file for a standby to take, whose digest is the change's Features.
type coverageRequest struct {
	control.CoverageChange
	FeatureFile string `json:"feature_file,omitempty"`
}

// ChangeCoverage has the cluster make a change that was worked out from a map, and returns a map that has it.
func (s *Sender) ChangeCoverage(ctx context.Context, from *cluster.Map, change control.CoverageChange) (*cluster.Map, error) {
	return s.postCoverage(ctx, from, coverageRequest{CoverageChange: change})
}

// FollowFeatures has a standby take its source's feature file, and returns a map that has or announces its features.
func (s *Sender) FollowFeatures(ctx context.Context, from *cluster.Map, file, digest string) (*cluster.Map, error) {
	return s.postCoverage(ctx, from, coverageRequest{control.CoverageChange{Features: digest}, file})
}

func (s *Sender) postCoverage(ctx context.Context, from *cluster.Map, request coverageRequest) (*cluster.Map, error) {
	request.Term, request.Life = from.Coverage.Term, from.Life()
	body, _ := json.Marshal(request) // it holds only names and numbers
	m := new(cluster.Map)
	return m, s.OnAnyNode(ctx, "the change", func(node Client) error {
		return node.exchange(ctx, http.MethodPost, "coverage", bytes.NewReader(body), func(reply io.Reader) error {
			return json.NewDecoder(reply).Decode(m)
		})
	})
}

func (h *handler) changeCoverage(ctx context.Context, w http.ResponseWriter, body io.Reader, now int64) {
	var request coverageRequest
	var wanted *feature.Set
	err := json.NewDecoder(body).Decode(&request)
	if err == nil && request.FeatureFile != "" {
		wanted, err = featurefile.Parse("the source's feature file", []byte(request.FeatureFile))
	}
	if err != nil {
		httpapi.WriteError(w, http.StatusBadRequest, "invalid_request", err.Error())
		return
	}
	h.replyWithMap(w, h.node.ChangeMap(ctx, func(m *cluster.Map) (*cluster.Map, error) {
		if wanted != nil && m.Coverage.Standby != nil && !m.LatestFeatures().Matches(wanted) {
			return control.ChangeFeatures(m, wanted)
		}
		return control.ChangeCoverage(m, request.CoverageChange, now)
	}))
}
