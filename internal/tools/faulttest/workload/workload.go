// Package workload sends requests to a cluster as its users would, and records them with their replies.
package workload

import (
	"context"
	"crypto/tls"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/velocity/internal/tools/faulttest/record"
	"example.com/velocity/internal/tools/faulttest/rules"
)

const (
	// patientTimeout is so long that a slow machine is no excuse for a failed request.
	patientTimeout = 30 * time.Second
	// A hurried request has a timeout of up to this, so that some give up half-way or settle for stale values.
	hurriedTimeout = 100 * time.Millisecond
	// maxWaiting bounds each lane, so that a stuck node holds up no other and a slow machine gets less load.
	maxWaiting = 48
	// A node that takes HTTP requests links to every other, which hundreds can't all do on one machine.
	// So only as many take them throughout as entryLinks allows, and a third as many while they are of interest.
	maxEntries, entryLinks = 12, 900
)

// A Node is a node's name and its HTTP address.
type Node struct{ Name, Addr string }

// A Target says how to reach a cluster.
type Target struct {
	Nodes  []Node
	TLS    *tls.Config
	CAFile string // the authority in TLS, for the commands
	Token  string
	Binary string // velocity itself, which runs the export, recompute and audit commands
	// Exclusive says that the cluster has had no other callers, so that all it exports must come from this run.
	Exclusive bool
}

// Names returns the names of all nodes.
func (t *Target) Names() (names []string) {
	for _, node := range t.Nodes {
		names = append(names, node.Name)
	}
	return names
}

type caller interface {
	call(ctx context.Context, op *record.Op, timeout time.Duration) record.Reply
}

// A lane is one route's patient or hurried requests.
type lane struct {
	route
	hurried bool
}

func laneOf(op *record.Op) lane { return lane{route{op.Caller, op.Way}, op.Hurried} }

// A Workload is the callers of one cluster.
type Workload struct {
	target   Target
	rules    *rules.Set
	recorder *record.Recorder
	http     *http.Client
	routes   map[route]caller
	closers  []func()

	mu        sync.Mutex
	generator *generator
	entries   []string                     // the nodes that get HTTP requests
	inFlight  map[*record.Op]chan struct{} // closed once the op is recorded
	waiting   map[lane]int
	turns     map[string]int // by caller
}

// Dial waits for every node to be ready, and connects the callers. The features and the seed are those
// in the recorder's header.
func Dial(ctx context.Context, target Target, recorder *record.Recorder) (*Workload, error) {
	header := recorder.Record().Header
	set, err := rules.Parse([]byte(header.Features))
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{
		TLSClientConfig: target.TLS.Clone(), MaxIdleConnsPerHost: maxWaiting, IdleConnTimeout: 5 * time.Second,
	}
	w := &Workload{
		target: target, rules: set, recorder: recorder, http: &http.Client{Transport: transport},
		generator: newGenerator(set, header.Seed), inFlight: map[*record.Op]chan struct{}{}, waiting: map[lane]int{},
		routes: map[route]caller{}, turns: map[string]int{},
	}
	w.Focus(nil)
	if err := w.AwaitReady(ctx, target.Names()); err != nil {
		return nil, err
	}
	if err := w.connect(ctx); err != nil {
		w.Close()
		return nil, err
	}
	return w, nil
}

// Close ends the connections, and the proxy.
func (w *Workload) Close() {
	for _, end := range w.closers {
		end()
	}
	w.http.CloseIdleConnections()
}

func (w *Workload) node(name string) *httpCaller {
	scheme := "http://"
	if w.target.TLS != nil {
		scheme = "https://"
	}
	return &httpCaller{client: w.http, url: scheme + w.target.node(name).Addr, token: w.target.Token}
}

// Focus makes sure that some of the nodes get HTTP requests, until the next Focus. In a small cluster all do.
func (w *Workload) Focus(nodes []string) {
	all := w.target.Names()
	steady := min(maxEntries, max(entryLinks/len(all), 3))
	entries := slices.Clone(nodes[:min(len(nodes), steady/3)])
	for i := range steady {
		entries = append(entries, all[i*len(all)/steady])
	}
	slices.Sort(entries)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.entries = slices.Compact(entries)
}

// Callers returns the Go client and the nodes that get HTTP requests.
func (w *Workload) Callers() []string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return append(slices.Clone(w.entries), record.GoClient)
}

// anyCallerLocked is the Go client for a third of the requests.
func (w *Workload) anyCallerLocked() string {
	if w.generator.percent(33) {
		return record.GoClient
	}
	return pick(w.generator.random, w.entries)
}

// Start sends about rate requests a second, and asks for recomputes, in the background. The returned
// function stops that, and waits for the last replies.
func (w *Workload) Start(ctx context.Context, rate int) (stop func()) {
	sending, cancel := context.WithCancel(ctx)
	var requests sync.WaitGroup
	requests.Go(func() { w.recomputeOften(sending) })
	requests.Go(func() {
		const tick = 5 * time.Millisecond
		ticker := time.NewTicker(tick)
		defer ticker.Stop()
		for owed := 0.0; sending.Err() == nil; <-ticker.C {
			for owed += float64(rate) * tick.Seconds(); owed >= 1; owed-- {
				for _, op := range w.admitNext() {
					requests.Go(func() { w.perform(ctx, op) })
				}
			}
		}
	})
	return func() {
		cancel()
		requests.Wait()
	}
}

// admitNext returns those of the generator's next requests whose lanes have room.
func (w *Workload) admitNext() (admitted []*record.Op) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, op := range w.generator.next(time.Now()) {
		op.Caller = w.anyCallerLocked()
		op.Way = w.nextWayLocked(op.Caller)
		if w.waiting[laneOf(op)] < maxWaiting {
			admitted = append(admitted, op)
		}
	}
	return admitted
}

func (w *Workload) perform(ctx context.Context, op *record.Op) {
	done, opLane := make(chan struct{}), laneOf(op)
	w.mu.Lock()
	w.inFlight[op] = done
	w.waiting[opLane]++
	w.mu.Unlock()

	timeout := patientTimeout
	if op.Hurried {
		timeout = time.Millisecond + rand.N(hurriedTimeout)
	}
	op.Start = w.recorder.Now()
	op.Reply = w.routes[opLane.route].call(ctx, op, timeout)
	op.End = w.recorder.Now()
	op.Hurried = op.Hurried || ctx.Err() != nil // the run gave up on it
	w.recorder.AddOp(op)

	w.mu.Lock()
	delete(w.inFlight, op)
	w.waiting[opLane]--
	w.mu.Unlock()
	close(done)
}

// Drain waits for the requests now in flight, other than those of some callers. Done before a fault
// ends, it makes a request that can't get past the fault fail, where it would have outlasted it.
func (w *Workload) Drain(except ...string) {
	w.mu.Lock()
	inFlight := maps.Clone(w.inFlight)
	w.mu.Unlock()
	for op, done := range inFlight {
		if !slices.Contains(except, op.Caller) {
			<-done
		}
	}
}
