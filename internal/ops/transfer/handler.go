package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/counters/audit"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/limits"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/node/ingest"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/rpc"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/server/httpapi"
)

// Prefix is the path under which a node mounts the handler.
const Prefix = "/v1/admin/history/"

const (
	// A node takes so many chunks at once, if they fit in a share of its memory for counters, and one in any case.
	// Their rows take two or three times as much again.
	concurrentImports, memoryPerChunkByte = 16, 16
	// concurrentQuestions bounds the memory for the comparisons with earlier copies.
	concurrentQuestions = 2
	readLimit           = time.Minute
)

// A Node is what the handler needs of the node that it runs on.
type Node interface {
	Map() *cluster.Map
	Memory() int64
	Rows(ctx context.Context, shard cluster.ShardID, visit func(*event.Row) error) error
	Tail(ctx context.Context, shard cluster.ShardID, q inspect.TailQuery, emit func([]byte) error) (inspect.TailEnd, error)
	Expired(shard cluster.ShardID) (bool, error)
	Recompute(ctx context.Context, shard cluster.ShardID) error
	Buckets(ctx context.Context, shard cluster.ShardID, asOf int64, of []event.Event, visit func(audit.Bucket) error) error
	Import(ctx context.Context, events [][]byte) error
	LogEnd(ctx context.Context, shard cluster.ShardID) (uint64, error)
	Outranked(ctx context.Context, shard cluster.ShardID, through uint64, events []event.Event) ([]int, error)
	Uptime() region.Uptime
	NoteLook(backup string, at int64)
}

type handler struct {
	self       cluster.NodeID
	node       Node
	cluster    current.Source
	peers      rpc.Caller
	changer    Changer
	importRoom int64
	imports    *semaphore.Weighted
	questions  chan struct{}
}

// NewHandler serves exports and imports. It limits the size of requests and the duration of writes itself.
func NewHandler(self cluster.NodeID, node Node, source current.Source, peers rpc.Caller, changer Changer) http.Handler {
	room := node.Memory() / memoryPerChunkByte
	h := &handler{self, node, source, peers, changer, room, semaphore.NewWeighted(room), make(chan struct{}, concurrentQuestions)}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+Prefix+"cluster", h.describe)
	mux.HandleFunc("GET "+Prefix+"events", h.stream(h.events))
	mux.HandleFunc("GET "+Prefix+"expired", h.stream(h.expired))
	mux.HandleFunc("GET "+Prefix+"buckets", h.stream(h.buckets))
	mux.HandleFunc("POST "+Prefix+"buckets", h.stream(h.buckets))
	mux.HandleFunc("POST "+Prefix+"events", h.load)
	mux.HandleFunc("GET "+Prefix+"tail", h.fromAnyReplica(h.tail))
	mux.HandleFunc("GET "+Prefix+"log-end", h.fromAnyReplica(h.logEnd))
	mux.HandleFunc("POST "+Prefix+"outranked", h.fromAnyReplica(h.outranked))
	mux.HandleFunc("GET "+Prefix+"tombstones", h.tombstones)
	for _, kind := range control.Kinds {
		if kind.Direct {
			mux.HandleFunc("POST "+Prefix+kind.Name, h.change(kind.Decode))
		}
	}
	mux.HandleFunc("GET "+Prefix+"uptime", h.uptime)
	mux.HandleFunc("POST "+Prefix+"look", h.noteLook)
	return mux
}

func (h *handler) describe(w http.ResponseWriter, r *http.Request) {
	if view, err := h.cluster.View(r.Context(), current.Purpose(r.FormValue("to"))); err != nil {
		current.WriteUnavailable(w, err)
	} else {
		httpapi.WriteValue(w, view)
	}
}

// readsMarksQuery says that a command can read the stamp of an imported row, as all can since release 0.6.
const readsMarksQuery = "imported"

// IsReadBeforeThirdVersion reports that a command of release 0.5 or earlier asks for events.
func IsReadBeforeThirdVersion(r *http.Request) bool {
	readsEvents := r.Method == http.MethodGet && (r.URL.Path == Prefix+"events" || r.URL.Path == Prefix+"tail")
	return readsEvents && !r.URL.Query().Has(readsMarksQuery)
}

// A producer emits the records of the local replica of a shard.
type producer func(r *http.Request, shard cluster.ShardID, emit func(record []byte) error) error

// stream serves ?shard=S from the replica on ?node=N, so a caller needs to reach only one node.
func (h *handler) stream(produce producer) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		m := h.node.Map()
		if r.Method == http.MethodPost { // the body can't be read once the reply has begun
			body, _ := io.ReadAll(io.LimitReader(newUpload(w, r), frameHeaderSize+maxFrame)) // a cut one fails its checksum
			r.Body = io.NopCloser(bytes.NewReader(body))
		}
		shard, shardErr := strconv.ParseUint(r.FormValue("shard"), 10, 16)
		id, nodeErr := strconv.ParseUint(r.FormValue("node"), 10, 16)
		holder := m.Node(cluster.NodeID(id))
		w.Header().Set("Content-Type", "application/octet-stream")
		switch {
		case shardErr == nil && cluster.ShardID(shard) <= m.LastShard && m.Shard(cluster.ShardID(shard)) == nil:
			httpapi.WriteError(w, http.StatusGone, "retired", "the shard has been retired since this command began; run it again")
		case shardErr != nil || nodeErr != nil || cluster.ShardID(shard) == cluster.Control || m.Shard(cluster.ShardID(shard)) == nil || holder == nil:
			httpapi.WriteError(w, http.StatusBadRequest, "invalid_request", "shard and node must be numbers from the cluster map")
		case holder.ID == h.self:
			ctx, cancel := node.Interruptible(r.Context())
			defer cancel(nil)
			writeStream(ctx, promptWriter{w}, func(emit func([]byte) error) error {
				return produce(r.WithContext(ctx), cluster.ShardID(shard), emit)
			})
		case r.Form.Has("relayed"):
			w.Header().Set("Connection", "close") // so that the caller looks the name up again
			httpapi.WriteError(w, http.StatusBadGateway, "wrong_node", "another node answers at the address of "+holder.Name)
		default:
			h.relay(w, r, holder)
		}
	}
}

func (h *handler) relay(w http.ResponseWriter, r *http.Request, to *cluster.Node) {
	response, err := h.peers(r.Context(), to.Addr, r.Method, r.URL.Path+"?relayed&"+r.URL.RawQuery, r.Body)
	if err != nil {
		httpapi.WriteError(w, http.StatusBadGateway, "unreachable", err.Error())
		return
	}
	defer response.Body.Close()
	w.WriteHeader(response.StatusCode)
	_, _ = io.Copy(promptWriter{w}, response.Body) // the reader misses the end frame
}

func (h *handler) events(r *http.Request, shard cluster.ShardID, emit func([]byte) error) error {
	prefix, guests := []byte(r.FormValue("id_prefix")), r.FormValue("guests") == "true"
	renewedIn, _ := strconv.ParseUint(r.FormValue("renewed_in"), 10, 32)
	if r.FormValue("arrived") == "true" {
		var e event.Event
		_, err := h.node.Tail(r.Context(), shard, inspect.TailQuery{Bytes: math.MaxInt, RenewedIn: uint32(renewedIn)}, func(stamped []byte) error {
			if err := e.Decode(stamped); err != nil || !bytes.HasPrefix(e.ID(), prefix) {
				return err
			}
			return emit(stamped)
		})
		return err
	}
	return h.node.Rows(r.Context(), shard, func(row *event.Row) error {
		wanted := row.Flags&event.Home != 0 || guests && row.MayLackHome(uint32(renewedIn))
		if !wanted || !bytes.HasPrefix(row.Event.ID(), prefix) {
			return nil
		}
		return emit(row.Event.WithoutStamp())
	})
}

// expired emits one empty record if the log has let any events go, and otherwise none.
func (h *handler) expired(_ *http.Request, shard cluster.ShardID, emit func([]byte) error) error {
	if expired, err := h.node.Expired(shard); err != nil || !expired {
		return err
	}
	return emit(nil)
}

// buckets emits those of every key, or if a chunk is posted those of its events' keys.
func (h *handler) buckets(r *http.Request, shard cluster.ShardID, emit func([]byte) error) error {
	asOf, err := strconv.ParseInt(r.FormValue("as_of"), 10, 64)
	if err != nil {
		return fmt.Errorf("as_of must be Unix milliseconds: %w", err)
	}
	var of []event.Event
	if r.Method == http.MethodPost {
		if of, err = readChunk(r.Body); err != nil {
			return fmt.Errorf("reading the keys to export: %w", err)
		}
	}
	if err := h.node.Recompute(r.Context(), shard); err != nil {
		return err
	}
	var record []byte
	return h.node.Buckets(r.Context(), shard, asOf, of, func(b audit.Bucket) error {
		record = appendBucket(record[:0], b)
		return emit(record)
	})
}

// load stores one chunk. Its reply is a stream without records, which ends once every key has the events.
func (h *handler) load(w http.ResponseWriter, r *http.Request) {
	m := h.node.Map()
	if r.URL.Query().Get("fingerprint") != m.Fingerprint {
		httpapi.WriteError(w, http.StatusConflict, "wrong_secret", "the events were hashed with another cluster's secret")
		return
	}
	release, err := h.awaitRoom(r)
	if err != nil {
		httpapi.WriteError(w, http.StatusServiceUnavailable, rpc.BusyCode, "the node is busy with other imports")
		return
	}
	defer release()
	var records []byte
	if _, err := readFrame(newUpload(w, r), &records); err != nil {
		httpapi.WriteError(w, http.StatusBadRequest, "invalid_chunk", fmt.Sprintf("a chunk is one frame of at most %d bytes: %v",
			MaxChunk, err))
		return
	}
	clock, err := h.cluster.Clock(r.Context())
	if err != nil {
		current.WriteUnavailable(w, err)
		return
	}
	events, err := checkedEvents(m, clock, records)
	if errors.Is(err, errBehind) {
		httpapi.WriteError(w, http.StatusServiceUnavailable, "catching_up", err.Error())
		return
	}
	if err == nil {
		err = checkNames(&m.Features.Schema, r.URL.Query().Get("names"))
	}
	if err != nil {
		httpapi.WriteError(w, http.StatusConflict, "invalid_event", err.Error())
		return
	}
	if h.refusesAsStandby(events) {
		httpapi.WriteError(w, http.StatusConflict, StandbyCode, ErrStandby.Error())
		return
	}
	stampImported(events)
	writeStream(r.Context(), promptWriter{w}, func(func([]byte) error) error {
		return h.node.Import(r.Context(), events)
	})
}

// StandbyCode is that of an rpc.Error for ErrStandby.
const StandbyCode = "standby"

// ErrStandby is the refusal of events that don't come from a backup.
var ErrStandby = ingest.ErrStandby

// refusesAsStandby takes well-formed events.
func (h *handler) refusesAsStandby(events [][]byte) bool {
	var e event.Event
	return h.node.Map().Coverage.Standby != nil && slices.ContainsFunc(events, func(encoded []byte) bool {
		_ = e.Decode(encoded)
		return !e.IsRestored()
	})
}

// awaitRoom gives up before the sender would take the node for silent.
func (h *handler) awaitRoom(r *http.Request) (release func(), _ error) {
	size := r.ContentLength
	if size < 0 {
		size = MaxChunk
	}
	size = min(max(size, h.importRoom/concurrentImports), h.importRoom)
	ctx, cancel := context.WithTimeout(r.Context(), rpc.SilenceLimit/2)
	defer cancel()
	return func() { h.imports.Release(size) }, h.imports.Acquire(ctx, size)
}

func checkedEvents(m *cluster.Map, clock current.Clock, records []byte) (events [][]byte, err error) {
	latest := clock.Now().Add(limits.MaxImportedFuture).UnixMilli()
	events = make([][]byte, 0, countRecords(records))
	err = eachRecord(records, func(encoded []byte) error {
		events = append(events, encoded)
		return checkEvent(m, encoded, latest)
	})
	return events, err
}
