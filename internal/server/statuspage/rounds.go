package statuspage

import (
	"context"
	"fmt"
	"sync"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/node/traffic"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/replica/inspect"
)

// A round asks every node. Large clusters get fewer rounds, so that watching costs a node at most nodesPerSecond requests.
const (
	shortestRound  = time.Second
	nodesPerSecond = 50
)

func roundEvery(nodes int) time.Duration {
	return max(shortestRound, time.Duration(nodes)*time.Second/nodesPerSecond)
}

const busyKeysOfAKind = 2

// A sample is what one node says of itself.
type sample struct {
	admin.LocalStatus
	Started  int64          `json:"started_ns"` // tells one run of the node from the next
	Uptime   time.Duration  `json:"uptime_ns"`
	Traffic  traffic.Totals `json:"traffic"`
	BusyKeys admin.BusyKeys `json:"busy_keys"`
}

// A Page gathers the data of one node's status page. It is safe for concurrent use.
type Page struct {
	config  Config
	started time.Time

	mu      sync.Mutex // held for a whole round, which the other viewers then share
	began   time.Time
	samples map[cluster.NodeID]*sample
	latest  *overview
}

// New returns a page that has yet to ask anybody.
func New(config Config) *Page { return &Page{config: config, started: time.Now()} }

func (p *Page) sample(ctx context.Context) sample {
	n := p.config.Node
	return sample{
		Started: p.started.UnixNano(), Uptime: time.Since(p.started), Traffic: n.Traffic(),
		LocalStatus: admin.LocalStatus{Version: p.config.Version, Status: n.Status()},
		BusyKeys:    n.BusyKeys(ctx, inspect.BusyQuery{Limit: busyKeysOfAKind}),
	}
}

// overview returns the last round's result, unless the next round is due.
func (p *Page) overview(ctx context.Context) *overview {
	p.mu.Lock()
	defer p.mu.Unlock()
	m := p.config.Node.Map()
	every := roundEvery(len(m.Nodes))
	if time.Since(p.began) < every*9/10 { // a browser's timer may be a little early
		return p.latest
	}
	p.began = time.Now()
	ctx = context.WithoutCancel(ctx)
	samples, errs := admin.AskAll(ctx, p.config.Others, m, p.config.Self, SamplePath, func() sample { return p.sample(ctx) })
	earlier := p.samples
	p.samples = map[cluster.NodeID]*sample{}
	for i, n := range m.Nodes {
		if id := samples[i].Status.ID; errs[i] == nil && id != n.ID {
			errs[i] = fmt.Errorf("%s is node %d, not %d", n.Addr, id, n.ID)
		}
		if errs[i] == nil {
			p.samples[n.ID] = &samples[i]
		}
	}
	p.latest = describeCluster(m, samples, errs, measure(earlier, p.samples, every))
	p.latest.Time, p.latest.EveryMS = p.began.UnixMilli(), every.Milliseconds()
	if self := m.Node(p.config.Self); self != nil {
		p.latest.ServedBy = self.Name
	}
	own := p.samples[p.config.Self]
	p.latest.removed = own == nil || own.Status.Removed
	return p.latest
}
