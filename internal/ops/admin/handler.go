package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/counters/audit"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/rpc"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/server/httpapi"
)

// Prefix is the path under which a node mounts the handler.
const Prefix = "/v1/admin/"

// These paths answer for the whole cluster.
const (
	mapPath        = Prefix + "map"
	statusPath     = Prefix + "status"
	recomputePath  = Prefix + "recompute"
	auditPath      = Prefix + "audit"
	acceptRiskPath = Prefix + "accept-risk"
)

// These answer for the node that is asked, and other nodes call them.
const (
	localPrefix         = Prefix + "local/"
	localStatusPath     = localPrefix + "status"
	localRecomputePath  = localPrefix + "recompute"
	localAuditPath      = localPrefix + "audit"
	localAcceptRiskPath = localPrefix + "accept-risk"
)

// IsStatusOrInit reports whether a path is that of "velocity status" or "velocity init".
func IsStatusOrInit(path string) bool { return path == statusPath || path == initPath }

var pathsOfANewNode = []string{mapPath, statusPath, localStatusPath, initPath, localInitPath}

// CheckCluster refuses a call that was meant for another cluster. A node that has yet to find its own only describes itself, or founds one.
func CheckCluster(m *cluster.Map, r *http.Request) error {
	switch path := r.URL.Path; {
	case !m.MayBe(r.Header.Get(rpc.ClusterIDHeader)):
		return cluster.ErrAnother
	case m.Founded || !strings.HasPrefix(path, "/v1/") || slices.Contains(pathsOfANewNode, path):
	case m.Provisional():
		return cluster.ErrProvisional
	case path != acceptRiskPath && path != localAcceptRiskPath:
		return errBeingFounded
	}
	return nil
}

// A Node is what the handler needs of the node that it runs on.
type Node interface {
	Witness
	Founder
	Status() node.Status
	Uptime() region.Uptime
	Recompute(ctx context.Context, shard cluster.ShardID) error
	Audit(ctx context.Context, shard cluster.ShardID, asOf int64) (audit.Result, error)
	AcceptRisk(shard cluster.ShardID) error
	HurryErasures(shard cluster.ShardID) error
}

// Config connects a handler to its node.
type Config struct {
	Self      cluster.NodeID
	Version   string
	Node      Node
	Explainer Explainer
	Others    *Client
	Hasher    *event.Hasher
	Log       *slog.Logger
	Memory    int64 // that of the node's counters
	MostSeats int   // that this allows
	// ChangeMap is node.Operator's.
	ChangeMap func(context.Context, func(*cluster.Map) (*cluster.Map, error)) error
	// Audited is told how many buckets differed, after each audit of one of this node's replicas.
	Audited func(shard cluster.ShardID, differences int64)
}

type handler struct {
	Config
	prover     Prover
	explaining chan struct{}
	standIn    atomic.Pointer[standIn]
	tickets    sync.Map      // has the ids of those that hold
	gathering  *inspect.Room // for the copies that shards send
	sampling   sync.Mutex    // held while the cluster is asked for its busiest keys
	polled     polledProgress
	searches   searchRounds
}

// A Handler also finds the busiest keys for callers that don't use HTTP, and changes the map for the routes of package transfer.
type Handler interface {
	http.Handler
	Top(context.Context, inspect.BusyQuery) (*Top, error)
	Change(*http.Request, control.Change) (*cluster.Map, error)
}

// NewHandler serves the paths under Prefix, ExplainPath, ListingPath and TopPath. Authentication is the server's job.
func NewHandler(config Config) Handler {
	h := &handler{Config: config, prover: Prover{config.Self, config.Node, config.Others}, explaining: make(chan struct{}, explainsAtOnce)}
	h.gathering = inspect.NewRoom(config.Memory)
	mux := http.NewServeMux()
	mux.Handle("GET "+mapPath, reply(func(*http.Request) (*cluster.Map, error) { return h.Node.Map(), nil }))
	mux.Handle("GET "+statusPath, reply(func(r *http.Request) (*Status, error) { return h.status(r.Context()), nil }))
	mux.Handle("GET "+currentPath, withView(h, current.ToChange, func(_ *http.Request, v current.View) (current.View, error) { return v, nil }))
	mux.Handle("POST "+recomputePath, withView(h, current.ToRead, h.recompute))
	mux.Handle("POST "+auditPath, withView(h, current.ToRead, h.audit))
	mux.Handle("GET "+initPath, reply(h.init))
	mux.Handle("POST "+initPath, reply(h.init))
	mux.Handle("POST "+acceptRiskPath, reply(h.acceptRisk))
	mux.Handle("POST "+nodesPath+"{action}", h.change(parseNodeChange))
	mux.Handle("POST "+upgradePath, h.change(parseUpgrade))
	mux.Handle("POST "+shardsPath, h.change(parseShards))
	mux.Handle("POST "+featuresPath, h.change(parseFeatures))
	mux.Handle("POST "+ifVersionPath+"{version}", h.change(parseFeatures))
	mux.Handle("GET "+ListingPath, withView(h, current.ToRead, listFeatures))
	mux.Handle("POST "+erasePath, withView(h, current.ToChange, h.erase))
	mux.Handle("POST "+erasePreviewPath, withView(h, current.ToRead, h.previewErasure))
	mux.Handle("POST "+hurryPath, withView(h, current.ToRead, h.hurry))
	mux.Handle("GET "+erasuresPath, withView(h, current.ToChange, h.erasures))
	mux.Handle("POST "+ExplainPath, query(h, h.explain, explained))
	mux.Handle("POST "+adminExplainPath, query(h, h.explain, explained))
	mux.Handle("POST "+explainEventPath, query(h, h.explainEvent, (*EventReport).features))
	mux.Handle("GET "+highestPath, query(h, h.highest, (*Highest).features))
	mux.Handle("GET "+TopPath, reply(h.top))
	mux.Handle("GET "+localTopPath, reply(h.localTop))

	mux.Handle("GET "+localStatusPath, reply(h.localStatus))
	mux.Handle("GET "+localInitPath, reply(h.describeStart))
	mux.Handle("POST "+localInitPath, reply(h.allowFounding))
	mux.Handle("GET "+localClockPath, reply(func(*http.Request) (current.Clock, error) { return h.prover.ownClock() }))
	mux.Handle("GET "+localTicketPath, reply(func(r *http.Request) (done, error) { return done{}, h.checkTicket(ticketOf(r).id) }))
	mux.Handle("POST "+localProofPath, onReplica(h, func(r *http.Request, shard cluster.ShardID) (uint64, error) {
		return h.Node.ProveMap(r.Context(), shard)
	}))
	for _, kind := range control.Kinds {
		mux.Handle("POST "+changePrefix+kind.Name, h.change(parseKind(kind)))
	}
	mux.Handle("POST "+localSightPath, onReplica(h, h.localSight))
	mux.Handle("POST "+localExplainPath, onReplica(h, h.localExplain))
	mux.Handle("POST "+localPastPath, onReplica(h, h.localPast))
	mux.Handle("POST "+localWholePath, onReplica(h, h.localWhole))
	mux.Handle("POST "+localHighestPath, onReplica(h, h.localHighest))
	mux.Handle("POST "+localIDsPath, onReplica(h, h.localIDs))
	mux.Handle("POST "+localRecomputePath, onReplica(h, func(r *http.Request, shard cluster.ShardID) (done, error) {
		return done{}, h.Node.Recompute(r.Context(), shard)
	}))
	mux.Handle("POST "+localHurryPath, onReplica(h, func(_ *http.Request, shard cluster.ShardID) (done, error) {
		return done{}, h.Node.HurryErasures(shard)
	}))
	mux.Handle("POST "+localAuditPath, onReplica(h, h.localAudit))
	mux.Handle("POST "+localAcceptRiskPath, onReplica(h, func(_ *http.Request, shard cluster.ShardID) (done, error) {
		return done{}, h.Node.AcceptRisk(shard)
	}))
	return struct {
		*handler
		*http.ServeMux
	}{h, mux}
}

// done is the reply of an action that has nothing to report.
type done struct{}

var errInvalid = errors.New("invalid request")

// reply serves a function's result as JSON.
func reply[T any](answer func(*http.Request) (T, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		switch result, err := answer(r); {
		case errors.As(err, new(*intake.Error)):
			httpapi.WriteMistake(w, err)
		case errors.Is(err, errInvalid):
			if errors.Is(err, errWrongNode) { // so that the caller looks the name up again
				w.Header().Set("Connection", "close")
			}
			httpapi.WriteError(w, http.StatusBadRequest, "invalid_request", err.Error())
		case err != nil:
			rpc.WriteError(w, err)
		default:
			writeResult(w, result)
		}
	}
}

func writeResult(w http.ResponseWriter, result any) {
	if past, streamed := result.(pastReply); streamed {
		w.Header().Set("Content-Type", "application/json")
		_ = past.writeJSON(w) // the reader finds it cut short
		return
	}
	httpapi.WriteValue(w, result)
}

// withView serves an action that needs a current map or the cluster's time. Without them, the node declines.
func withView[T any](h *handler, purpose current.Purpose, act func(*http.Request, current.View) (T, error)) http.HandlerFunc {
	return reply(func(r *http.Request) (result T, err error) {
		view, err := h.prover.View(r.Context(), purpose)
		if err != nil {
			return result, err
		}
		return act(r, view)
	})
}

// onReplica serves an action on the replica of ?shard=S, if this is ?node=N.
func onReplica[T any](h *handler, act func(*http.Request, cluster.ShardID) (T, error)) http.HandlerFunc {
	return reply(func(r *http.Request) (result T, err error) {
		if err := h.checkAddressee(r); err != nil {
			return result, err
		}
		shard, err := parseShard(h.Node.Map(), r.URL.Query().Get("shard"))
		if err != nil {
			return result, err
		}
		if result, err = act(r, shard); err != nil {
			return result, err
		}
		return result, checkKnowsLosses(r, h.Node.Map(), shard)
	})
}

// checkKnowsLosses refuses an asker that would flag the answer by its ?map=V, which lacks one of the shard's.
func checkKnowsLosses(r *http.Request, m *cluster.Map, shard cluster.ShardID) error {
	if known, err := strconv.ParseUint(r.URL.Query().Get("map"), 10, 64); err == nil && m.Losses.After(known, shard) {
		return errors.New("a risk was accepted meanwhile; try again")
	}
	return nil
}

var errWrongNode = fmt.Errorf("%w", errInvalid)

func (h *handler) checkAddressee(r *http.Request) error {
	if meant := r.URL.Query().Get("node"); meant != "" && meant != strconv.Itoa(int(h.Self)) {
		return fmt.Errorf("%w: this is node %d, not %s", errWrongNode, h.Self, meant)
	}
	return nil
}

const controlName = "control"

// ShardName returns a shard's number, or "control".
func ShardName(id cluster.ShardID) string {
	if id == cluster.Control {
		return controlName
	}
	return strconv.Itoa(int(id))
}

func parseShard(m *cluster.Map, name string) (cluster.ShardID, error) {
	if name == controlName {
		return cluster.Control, nil
	}
	id, err := strconv.ParseUint(name, 10, 16)
	if err != nil || m.Shard(cluster.ShardID(id)) == nil {
		return 0, fmt.Errorf("%w: %q isn't a shard; \"velocity status --shards\" lists them", errInvalid, name)
	}
	return cluster.ShardID(id), nil
}
