// Package statuspage serves a live view of the whole cluster to a browser.
//
// The page's files hold no data. Its script polls OverviewPath, and the node that is asked gathers a sample from
// every node's SamplePath, at most once a round however many are watching. With nobody watching, nothing runs.
//
// The files are served as they are. "npm run check" checks the scripts' types, and the tests need chromium on the PATH.
package statuspage

import (
	"context"
	"embed"
	"net/http"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/node/traffic"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/server/httpapi"
)

// The patterns and paths at which a node mounts the page. Authentication is the server's job.
const (
	IndexPattern = "GET /{$}"
	AssetPattern = "GET /assets/{file}"
	OverviewPath = "/status/overview"
	SamplePath   = "/status/sample"
)

// contentPolicy allows the page's own files and requests. It also makes the browser refuse to parse a string as markup.
const contentPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed index.html assets
var files embed.FS

// Files serves IndexPattern and AssetPattern.
func Files() http.Handler {
	server := http.FileServerFS(files)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", contentPolicy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Referrer-Policy", "no-referrer")
		w.Header().Set("Cache-Control", "no-cache")
		server.ServeHTTP(w, r)
	})
}

// A Node is what the page needs of the node that it runs on.
type Node interface {
	Map() *cluster.Map
	Status() node.Status
	Traffic() traffic.Totals
	BusyKeys(context.Context, inspect.BusyQuery) admin.BusyKeys
}

// Config connects the page to its node.
type Config struct {
	Self    cluster.NodeID
	Version string
	Node    Node
	Others  *admin.Client
}

// ServeOverview describes the cluster to the page's script.
func (p *Page) ServeOverview(w http.ResponseWriter, r *http.Request) {
	o := p.overview(r.Context())
	if o.removed {
		w.Header().Set("Cache-Control", "no-store") // its address may become a member's again
		httpapi.WriteError(w, http.StatusGone, "removed", "this node was removed from the cluster")
		return
	}
	writeJSON(w, o)
}

// ServeSample describes this node to another.
func (p *Page) ServeSample(w http.ResponseWriter, r *http.Request) {
	writeJSON(w, p.sample(r.Context()))
}

func writeJSON(w http.ResponseWriter, body any) {
	w.Header().Set("Cache-Control", "no-store")
	httpapi.WriteValue(w, body)
}
