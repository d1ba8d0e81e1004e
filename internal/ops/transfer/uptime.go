package transfer

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/rpc"
	"example.com/velocity/internal/server/httpapi"
)

const askAnotherAfter = 500 * time.Millisecond

// An Uptime is one node's, with its map. Unlike a view, it takes only a majority of any one shard.
type Uptime struct {
	region.Uptime
	Map *cluster.Map `json:"map"`
}

// A look has the arguments of region.Uptime.NoteLook.
type look struct {
	Cluster string `json:"cluster"`
	Backup  string `json:"backup"`
	At      int64  `json:"at_ms"`
}

// Uptime returns that of any node which knows the cluster to be up. The Sender uses its map's nodes from then on.
// Values may be flagged meanwhile, so it doesn't wait for a silent node before it asks another.
func (s *Sender) Uptime(ctx context.Context) (Uptime, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		Uptime
		err error
	}
	for first := make(chan answer, 1); ; {
		go func() {
			u, err := s.askUptime(ctx)
			select {
			case first <- answer{u, err}:
			default:
			}
		}()
		select {
		case a := <-first:
			return a.Uptime, a.err
		case <-time.After(askAnotherAfter):
		}
	}
}

func (s *Sender) askUptime(ctx context.Context) (u Uptime, err error) {
	err = s.OnAnyNode(ctx, "the request for the cluster's uptime", func(node Client) error {
		u = Uptime{}
		err := node.exchange(ctx, http.MethodGet, "uptime", nil, rpc.Into(&u))
		if err == nil && u.Map != nil {
			s.Follow(u.Map)
		}
		if err == nil && (u.Map == nil || u.From == 0) {
			err = errors.New("it has heard of no shard's majority")
		}
		return err
	})
	return u, err
}

// NoteLook says that a backup, which was read after an Uptime was given, tells of no promotion.
func (s *Sender) NoteLook(ctx context.Context, after Uptime, backup string) error {
	body, _ := json.Marshal(look{after.Map.ID, backup, after.Until}) // it holds only names and numbers
	return s.OnAnyNode(ctx, "the word that no standby was promoted", func(node Client) error {
		return node.exchange(ctx, http.MethodPost, "look", body, rpc.Discard)
	})
}

func (h *handler) uptime(w http.ResponseWriter, _ *http.Request) {
	httpapi.WriteValue(w, Uptime{h.node.Uptime(), h.node.Map()})
}

func (h *handler) noteLook(w http.ResponseWriter, r *http.Request) {
	var l look
	switch err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 1<<10)).Decode(&l); {
	case err != nil:
		httpapi.WriteError(w, http.StatusBadRequest, "invalid_request", err.Error())
	case l.Cluster != h.node.Map().ID || !new(h.node.Uptime()).Lasts(l.At):
		httpapi.WriteError(w, http.StatusServiceUnavailable, "unavailable", "this node has heard of no majority of that cluster at that time")
	default:
		h.node.NoteLook(l.Backup, l.At)
	}
}
