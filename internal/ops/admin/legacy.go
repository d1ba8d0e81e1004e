package admin

import (
	"net/http"
	"strconv"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/transfer"
	"example.com/velocity/internal/server/httpapi"
)

// In release 0.5, a seat takes each change on a route of its own, in the form of the public route.
const (
	localNodesPath    = localPrefix + "nodes/"
	localShardsPath   = localPrefix + "shards"
	localFeaturesPath = localPrefix + "features"
	localUpgradePath  = localPrefix + "upgrade/finish"
	localErasePath    = localPrefix + "erase"
)

var legacyRoutes = map[string]parser{
	localNodesPath + "{action}": parseNodeChange,
	localShardsPath:             parseShards,
	localFeaturesPath:           parseFeatures,
	localUpgradePath:            parseUpgrade,
	localErasePath: func(r *http.Request) (control.Change, error) {
		added, err := httpapi.ReadBody(r, maxLocalBody)
		return &control.AddTombstones{Tombstones: added}, err
	},
}

// legacyRequest returns the path and the body by which a seat of either release takes a change.
func legacyRequest(c control.Change) (path string, body []byte, _ error) {
	switch c := c.(type) {
	case *control.AddNode:
		return NodeChange{Action: Join, Name: c.Name, Addr: c.Addr, Zone: c.Zone}.path(localNodesPath), nil, nil
	case *control.SetDeparture:
		action := map[cluster.Departure]NodeAction{cluster.Draining: Drain, cluster.Staying: Undrain, cluster.Removing: Remove}[c.How]
		if c.Heir != "" {
			action = Replace
		}
		return NodeChange{Action: action, Name: c.Name, With: c.Heir, Onward: c.Onward}.path(localNodesPath), nil, nil
	case *control.SetShards:
		if c.Count == 0 {
			return localShardsPath + "?count=" + AutoShards, nil, nil
		}
		return localShardsPath + "?count=" + strconv.Itoa(c.Count), nil, nil
	case *control.ApplyFeatures:
		if c.IfVersion != nil {
			return "", nil, control.ErrIfVersionTooEarly
		}
		return localFeaturesPath + consentQuery(c.Consent), c.File, nil
	case *control.Upgrade:
		return localUpgradePath, nil, nil
	case *control.AddTombstones:
		return localErasePath, c.Tombstones, nil
	}
	route, body, err := transfer.LegacyRequest(c)
	return transfer.Prefix + route + "?relayed", body, err
}
