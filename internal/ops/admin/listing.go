package admin

import (
	"context"
	"net/http"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/current"
)

// ListingPath needs only the role that reads, like ExplainPath.
const ListingPath = "/v1/features"

// A Listing is the cluster's feature file, as text and in parts.
type Listing struct {
	Version  uint32          `json:"version"`
	File     string          `json:"file"`
	Fields   []ListedField   `json:"fields"`
	Types    []string        `json:"types"`
	Features []ListedFeature `json:"features"`
}

// A ListedField has its type as a feature file spells it.
type ListedField struct {
	Name string `json:"name"`
	Type string `json:"type"`
}

// A ListedFeature says what a caller must send to get a feature. Rule has all of its definition, as a feature file spells it.
type ListedFeature struct {
	Name   string   `json:"name"`
	Events []string `json:"events"`
	By     []string `json:"by"`
	Rule   string   `json:"rule"`
	feature.Notes
}

// ListFeatures returns the features that were applied last, even if they are still being backfilled.
func (c *Client) ListFeatures(ctx context.Context) (*Listing, error) {
	return fetch[Listing](ctx, c, http.MethodGet, ListingPath)
}

func listFeatures(_ *http.Request, view current.View) (Listing, error) {
	defs := view.Map.LatestFeatures()
	listing := Listing{Version: defs.FileVersion(), File: defs.File(), Types: defs.Types}
	for _, field := range defs.Fields {
		listing.Fields = append(listing.Fields, ListedField{field.Name, field.Kind()})
	}
	for _, f := range defs.Features {
		listing.Features = append(listing.Features, ListedFeature{f.Name, f.Events, f.By, feature.QuoteNames(f.Rule()), f.Notes})
	}
	return listing, nil
}
