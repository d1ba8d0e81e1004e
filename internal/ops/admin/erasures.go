package admin

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/replica/membership"
)

const (
	erasuresPath = Prefix + "erasures"
	// ErasurePoll is how often whoever waits for an erasure asks about it.
	ErasurePoll = 200 * time.Millisecond
)

// ErrErasuresResumed ends such a wait, since the tombstones' numbers may have gone to others.
var ErrErasuresResumed = errors.New("a risk was accepted meanwhile, which may have lost the latest erasures")

// Erasures counts the tombstones, from the oldest, that have reached each stage.
type Erasures struct {
	Stored   int `json:"stored"`
	InEffect int `json:"in_effect"` // their keys read zero
	OffDisk  int `json:"off_disk"`  // their hashes are in no file of any member
	// OnStandbys is nil unless the cluster knows of a standby.
	OnStandbys *int `json:"on_standbys,omitempty"`
	// WaitingFor names the nodes that are down, or have yet to clean their files.
	WaitingFor []string `json:"waiting_for"`
	// MapResumed changes when an accepted risk may have lost some tombstones, whose numbers then go to others.
	MapResumed uint64 `json:"map_resumed,omitempty"`
}

// Erasures asks how far erasures have come.
func (c *Client) Erasures(ctx context.Context) (*Erasures, error) {
	return fetch[Erasures](ctx, c, http.MethodGet, erasuresPath)
}

// ErasuresInEffect is a transfer.ErasureCheck. It passes over a shard that is down, which gives no value meanwhile.
func (c *Client) ErasuresInEffect(ctx context.Context, addr string, stored int) (bool, error) {
	var status Status
	err := c.decode(ctx, addr, http.MethodGet, statusPath, &status)
	return err == nil && status.hasInEffect(stored), err
}

func (s *Status) hasInEffect(stored int) bool {
	return !slices.ContainsFunc(s.Shards, func(shard ShardStatus) bool {
		return shard.Serving >= cluster.Majority(len(shard.Seats)) && shard.inEffect() < stored
	})
}

func (h *handler) erasures(r *http.Request, view current.View) (*Erasures, error) {
	progress, _ := h.progress(r.Context(), view.Map)
	return progress, nil
}

// progress asks all nodes how far a map's tombstones have come. drained counts those for which every replica has drained.
func (h *handler) progress(ctx context.Context, m *cluster.Map) (e *Erasures, drained int) {
	locals, errs := AskAll(ctx, h.Others, m, h.Self, localStatusPath, h.ownStatus)
	stored := m.Erased.Count
	e = &Erasures{Stored: stored, InEffect: stored, OffDisk: stored, WaitingFor: []string{}, MapResumed: m.Resumed}
	e.OnStandbys = onStandbys(m)
	for i, n := range m.Nodes {
		if errs[i] == nil && locals[i].Status.MapResumed != m.Resumed {
			errs[i] = errors.New("it numbers the tombstones otherwise")
		}
		clean := 0
		if errs[i] == nil {
			clean = locals[i].Status.ErasuresOffDisk()
		}
		if clean < stored {
			e.OffDisk, e.WaitingFor = min(e.OffDisk, clean), append(e.WaitingFor, n.Name)
		}
	}
	drained = stored
	for _, s := range Summarize(m, locals, errs).Shards {
		e.InEffect, drained = min(e.InEffect, s.inEffect()), min(drained, s.drained(m.Shard(s.ID).Nodes()))
	}
	return e, drained
}

// polledProgress is the last answer to any erasure's poll.
type polledProgress struct {
	mu       sync.Mutex
	erasures *Erasures
	drained  int
	at       time.Time
}

// sharedProgress is progress for the erasures that are under way on this node. However many they are, the nodes are asked once in a poll.
// An answer that is a moment old only counts fewer.
func (h *handler) sharedProgress(ctx context.Context, m *cluster.Map) (*Erasures, int) {
	p := &h.polled
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.erasures == nil || p.erasures.MapResumed != m.Resumed || time.Since(p.at) >= ErasurePoll {
		p.erasures, p.drained = h.progress(context.WithoutCancel(ctx), m)
		p.at = time.Now()
	}
	return p.erasures, p.drained
}

// drained counts the tombstones for which the replicas on some nodes have all drained.
func (s *ShardStatus) drained(nodes []cluster.NodeID) int {
	each := make([]int, len(nodes)) // zeros stand in for silent ones
	for _, replica := range s.Replicas {
		if i := slices.Index(nodes, replica.NodeID); i >= 0 {
			each[i] = replica.Erasures.Drained
		}
	}
	return slices.Min(each)
}

// inEffect counts the tombstones that a majority has, so that every read meets them.
func (s *ShardStatus) inEffect() int {
	logged := make([]int, len(s.Seats)) // zeros stand in for replicas that don't serve
	for _, replica := range s.Replicas {
		if replica.Phase == membership.Serving {
			logged = append(logged, replica.Erasures.Logged)
		}
	}
	slices.Sort(logged)
	return logged[len(logged)-cluster.Majority(len(s.Seats))]
}
