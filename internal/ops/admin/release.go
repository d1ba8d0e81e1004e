package admin

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/ops/rpc"
	"example.com/velocity/internal/ops/transfer"
)

// publicRoutes begin the paths under Prefix that the manual documents. Any program may call those, since the node does all their work.
var publicRoutes = []string{
	"accept-risk", "audit", "current", "erase", "erasures", "explain", "features", "init", "map", "nodes", "recompute", "shards", "status", "top", "upgrade",
}

// isNodesOwnJoin tells a node that asks to join from another program that asks for it. Only NodeChange.path adds onward to a join.
func isNodesOwnJoin(r *http.Request) bool {
	return r.URL.Path == nodesPath+string(Join) && r.URL.Query().Has("onward")
}

// CheckRelease refuses a command whose release doesn't speak the cluster's active version.
// Such a command would pass over whatever it doesn't know in the map and the logs, and so load or export wrong data.
// It also refuses such a node's join, which would leave a member that can't start.
func CheckRelease(m *cluster.Map, r *http.Request) error {
	route, isAdmin := strings.CutPrefix(r.URL.Path, Prefix)
	if route, _, _ = strings.Cut(route, "/"); !isAdmin || slices.Contains(publicRoutes, route) && !isNodesOwnJoin(r) {
		return nil
	}
	speaks := version.Third // commands before release 0.7 don't say
	if said, err := strconv.ParseUint(r.Header.Get(rpc.SpeaksHeader), 10, 16); err == nil {
		speaks = version.Cluster(said)
	} else if transfer.IsReadBeforeThirdVersion(r) {
		speaks = version.Second
	}
	if speaks < m.Active {
		return fmt.Errorf("this command is of an earlier release, and the cluster has been upgraded to %s; use the nodes' release", m.Active.Formats().Release)
	}
	return nil
}
