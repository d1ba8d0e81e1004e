package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/ops/rpc"
	"example.com/velocity/internal/replica/membership"
)

const (
	initPath      = Prefix + "init"
	localInitPath = localPrefix + "init"
	initEvery     = 100 * time.Millisecond
	// lostFor is how long a founding must have seemed lost. Replicas judge by each other's last beats, which may be a second old.
	lostFor  = 3 * time.Second
	noOthers = "no_others"
)

var errBeingFounded = errors.New(`the cluster is still being founded; "velocity status" says what its shards wait for`)

var errFoundingLost = errors.New("most of a shard's disks were lost during the founding: " +
	"stop the cluster, empty every node's folder, start them and run init again")

var errAwaitsNothing = errors.New("the cluster was founded, but doesn't await its history, since a node runs an earlier release " +
	"or another init came first: stop the cluster, empty every node's folder, start them and run init again")

// A Founder is a node's part in founding a cluster.
type Founder interface {
	// HasBelonged reports whether the node knows of its cluster, or its folder has anything of one.
	HasBelonged() (bool, error)
	// JustStarted reports that members of its cluster may be running, and have yet to call it.
	JustStarted() bool
	// MapDigest is equal on nodes that were given the same settings for a new cluster.
	MapDigest() string
	// FoundAs comes before AllowFounding.
	FoundAs(control.Founding)
	AllowFounding()
}

// Init reports on the founding of a cluster.
type Init struct {
	// New says that the nodes were all empty, and were told to found a cluster.
	New bool `json:"new"`
	// WaitsFor is empty once the cluster is founded.
	WaitsFor  string `json:"waits_for,omitempty"`
	ClusterID string `json:"cluster_id,omitempty"`
	// HasGaps says that the founded cluster knows of events that it lacks.
	HasGaps bool `json:"has_gaps,omitempty"`
	// Lost says that a founding has begun, and that a shard lacks the disks to end it.
	Lost bool `json:"lost,omitempty"`
}

// InitOptions say what is to be founded.
type InitOptions struct {
	Standby, AwaitsHistory bool
	// NoOthers says that the caller has made all the cluster's nodes, so that they needn't wait for another's call.
	NoOthers bool
	// MayFound, if set, is asked with the cluster's name if the node is empty. After an error Init founds nothing: it waits
	// as usual for the nodes to find their cluster, and returns that error at the point where it would have founded one.
	MayFound func(name string) error
}

// Init founds a cluster once all its nodes run, unless it is founded already. It returns when the client's node is ready to
// take requests. Until then it keeps calling waiting, whose error ends it.
func (c *Client) Init(ctx context.Context, options InitOptions, waiting func(forWhat string) error) (*Init, error) {
	run := initRun{client: c, options: options}
	var last Init
	for hopefulAt := time.Now(); ; {
		step, err := run.step(ctx)
		failed, _ := errors.AsType[*net.OpError](err)
		switch {
		case ctx.Err() != nil:
			return nil, fmt.Errorf("stopped waiting for %s: %w", cmp.Or(last.WaitsFor, c.addr), ctx.Err())
		case failed != nil && failed.Op == "dial":
			step = &Init{WaitsFor: c.addr + " to start"}
		case err != nil:
			return nil, err
		}
		if !step.Lost {
			hopefulAt = time.Now()
		} else if time.Since(hopefulAt) > lostFor {
			return nil, errFoundingLost
		}
		last = Init{New: last.New || step.New, WaitsFor: step.WaitsFor, ClusterID: step.ClusterID, HasGaps: step.HasGaps}
		if last.WaitsFor == "" {
			if last.New && options.AwaitsHistory && !last.HasGaps {
				return nil, errAwaitsNothing
			}
			return &last, nil
		}
		if err := waiting(last.WaitsFor); err != nil {
			return nil, err
		}
		time.Sleep(initEvery)
	}
}

// An initRun is one call of Init.
type initRun struct {
	client  *Client
	options InitOptions
	asked   bool  // MayFound has been, or needn't be
	refusal error // what it said
}

func (r *initRun) step(ctx context.Context) (*Init, error) {
	if r.options.MayFound != nil && !r.asked {
		status, err := r.client.Status(ctx) // an empty node may answer nothing else
		if err != nil {
			return nil, err
		}
		const firstMap = 1 // which a node makes from its settings
		if r.asked = true; status.MapVersion == firstMap {
			r.refusal = r.options.MayFound(status.Cluster)
		}
	}
	path := initPath + foundingQuery(control.Founding{Standby: r.options.Standby, AwaitsHistory: r.options.AwaitsHistory})
	if r.options.NoOthers {
		path += "&" + noOthers
	}
	if r.refusal == nil {
		return fetch[Init](ctx, r.client, http.MethodPost, path)
	}
	step, err := fetch[Init](ctx, r.client, http.MethodGet, path)
	if err != nil || step.New {
		return nil, errors.Join(r.refusal, err)
	}
	return step, nil
}

func foundingQuery(f control.Founding) string {
	return fmt.Sprintf("?standby=%t&awaiting_history=%t&active=%d", f.Standby, f.AwaitsHistory, f.Active)
}

func foundingIn(r *http.Request) control.Founding {
	query := r.URL.Query()
	active, _ := strconv.ParseUint(query.Get("active"), 10, 16) // without one, the cluster takes the oldest
	return control.Founding{
		Standby: query.Get("standby") == "true", AwaitsHistory: query.Get("awaiting_history") == "true",
		Active: min(version.Cluster(active), version.Newest().Cluster),
	}
}

// A start is what a node says about the settings and the folder that it began with.
type start struct {
	Name        string `json:"name"`
	Cluster     string `json:"cluster"`
	Fingerprint string `json:"fingerprint"`
	MapDigest   string `json:"map_digest"`
	HasBelonged bool   `json:"has_belonged"`
	// Speaks is its newest cluster version.
	Speaks      version.Cluster `json:"speaks"`
	JustStarted bool            `json:"just_started"`
	MostSeats   int             `json:"most_seats,omitempty"`
}

func (h *handler) describeStart(*http.Request) (start, error) {
	m := h.Node.Map()
	belonged, err := h.Node.HasBelonged()
	name := cmp.Or(m.Node(h.Self), &cluster.Node{}).Name
	return start{name, m.Cluster, m.Fingerprint, h.Node.MapDigest(), belonged, version.Newest().Cluster, h.Node.JustStarted(), h.MostSeats}, err
}

func (h *handler) allowFounding(r *http.Request) (done, error) {
	h.Node.FoundAs(foundingIn(r))
	h.Node.AllowFounding()
	return done{}, nil
}

// init allows the founding only if every node answers, none has belonged to a cluster, and all have the same settings.
// A GET only says whether it would.
func (h *handler) init(r *http.Request) (*Init, error) {
	m := h.Node.Map()
	if m.Founded {
		gaps := m.Features.Gaps(time.Now().UnixMilli(), false)
		return &Init{ClusterID: m.ID, HasGaps: !gaps.Empty()}, nil
	} else if !m.Provisional() {
		return &Init{WaitsFor: "every shard to start", Lost: h.foundingIsLost(r.Context())}, nil
	}
	starts, silent := askAll[start](r.Context(), h.Others, m, http.MethodGet, localInitPath)
	for i, s := range starts {
		switch n := m.Nodes[i]; {
		case s == nil:
		case s.Cluster != m.Cluster || s.Fingerprint != m.Fingerprint:
			return nil, fmt.Errorf("%w: the node at %s has another --cluster or hashing secret", control.ErrRefused, n.Addr)
		case s.HasBelonged:
			return &Init{WaitsFor: fmt.Sprintf("the cluster whose data %s has. If that goes on and you meant to found another cluster, empty every folder", n.Name)}, nil
		}
	}
	if silent != "" {
		return &Init{WaitsFor: silent}, nil
	}
	memorySeats := 0
	for i, s := range starts {
		memorySeats = control.FewerSeats(memorySeats, s.MostSeats)
		switch n := m.Nodes[i]; {
		case s.Name != n.Name:
			return nil, fmt.Errorf("%w: --peers gives %s the address %s, where %s runs", control.ErrRefused, n.Name, n.Addr, s.Name)
		case s.MapDigest != starts[0].MapDigest:
			return nil, fmt.Errorf("%w: %s and %s have different --peers, --features, --seats or --shards",
				control.ErrRefused, m.Nodes[0].Name, n.Name)
		}
	}
	if err := control.CheckFounding(m, memorySeats); err != nil {
		return nil, err
	}
	if !r.URL.Query().Has(noOthers) && slices.ContainsFunc(starts, func(s *start) bool { return s.JustStarted }) {
		return &Init{WaitsFor: "a moment, in case a running cluster has these nodes as members"}, nil
	}
	founding := foundingIn(r)
	founding.Active = slices.MinFunc(starts, func(a, b *start) int { return cmp.Compare(a.Speaks, b.Speaks) }).Speaks
	if r.Method != http.MethodPost {
		return &Init{New: true}, nil
	}
	_, silent = askAll[done](r.Context(), h.Others, m, http.MethodPost, localInitPath+foundingQuery(founding))
	return &Init{New: true, WaitsFor: cmp.Or(silent, "every shard to start"), Lost: h.foundingIsLost(r.Context())}, nil
}

// foundingIsLost reports a shard that init can't start. Going on by itself wouldn't be safe, since the lost nodes may have
// finished the founding, and taken events, without this one's knowing.
func (h *handler) foundingIsLost(ctx context.Context) bool {
	hasID := !h.Node.Map().Provisional()
	for _, s := range h.status(ctx).AllShards() {
		for _, r := range s.Replicas {
			if r.WaitingFor == membership.TooManyLost || r.WaitingFor == membership.AwaitsInit && s.ID == cluster.Control && hasID {
				return true
			}
		}
	}
	return false
}

// askAll calls a path on every node. The reply of one that fails is nil, and silent names those.
func askAll[T any](ctx context.Context, c *Client, m *cluster.Map, method, path string) (replies []*T, silent string) {
	ctx, cancel := context.WithTimeout(ctx, rpc.ConnectTimeout)
	defer cancel()
	replies, errs := askEach(m.Nodes, func(n cluster.Node, reply **T) error { return c.decode(ctx, n.Addr, method, path, reply) })
	var names []string
	for i, err := range errs {
		if err != nil {
			replies[i], names = nil, append(names, m.Nodes[i].Name)
		}
	}
	if names == nil {
		return replies, ""
	}
	return replies, fmt.Sprintf("%s (%v)", strings.Join(names, ", "), cmp.Or(errs...))
}
