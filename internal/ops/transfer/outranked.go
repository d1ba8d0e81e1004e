package transfer

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
)

// An AnyReplica names a shard, and leaves the replica to the node that is asked. That takes its own if it has one.
type AnyReplica struct {
	Shard cluster.ShardID
	Turn  uint32 // or else picks a seat
}

// LogEnd returns an entry of a shard's log up to which it holds every acknowledged event.
func (c Client) LogEnd(ctx context.Context, from AnyReplica) (end uint64, err error) {
	err = c.numbers(ctx, fmt.Sprintf("log-end?shard=%d&turn=%d", from.Shard, from.Turn), nil, func(n uint64) { end = n })
	return end, err
}

// Outranked returns the positions in a chunk of the events whose amount or member loses to a copy in the log up to an entry.
func (c Client) Outranked(ctx context.Context, from AnyReplica, through uint64, chunk *Chunk) (positions []uint64, err error) {
	path := fmt.Sprintf("outranked?shard=%d&turn=%d&through=%d", from.Shard, from.Turn, through)
	err = c.numbers(ctx, path, chunk, func(n uint64) { positions = append(positions, n) })
	return positions, err
}

// numbers reads a stream whose records are one uvarint each.
func (c Client) numbers(ctx context.Context, path string, chunk *Chunk, visit func(uint64)) error {
	return c.stream(ctx, path, chunk, func(record []byte) error {
		r := codec.NewReader(record)
		visit(r.Uvarint())
		return r.Err()
	})
}

// fromAnyReplica is stream for a caller that names no node, and so needs no map of the seats.
func (h *handler) fromAnyReplica(produce producer) http.HandlerFunc {
	serve := h.stream(produce)
	return func(w http.ResponseWriter, r *http.Request) {
		query, m := r.URL.Query(), h.node.Map()
		if shard, err := strconv.ParseUint(query.Get("shard"), 10, 16); err == nil && m.Shard(cluster.ShardID(shard)) != nil && !query.Has("node") {
			seats, holder := m.Shard(cluster.ShardID(shard)).Seats, h.self
			if !slices.Contains(seats, holder) {
				turn, _ := strconv.ParseUint(query.Get("turn"), 10, 32) // any seat will do
				holder = seats[turn%uint64(len(seats))]
			}
			r = r.Clone(r.Context())
			r.URL.RawQuery += fmt.Sprint("&node=", uint64(holder))
			r.Form = nil
		}
		serve(w, r)
	}
}

func (h *handler) logEnd(r *http.Request, shard cluster.ShardID, emit func([]byte) error) error {
	end, err := h.node.LogEnd(r.Context(), shard)
	if err != nil {
		return err
	}
	return emit(binary.AppendUvarint(nil, end))
}

func (h *handler) outranked(r *http.Request, shard cluster.ShardID, emit func([]byte) error) error {
	through, err := strconv.ParseUint(r.FormValue("through"), 10, 64)
	if err != nil {
		return fmt.Errorf("through must be an entry of the log: %w", err)
	}
	select {
	case h.questions <- struct{}{}:
		defer func() { <-h.questions }()
	case <-r.Context().Done():
		return r.Context().Err()
	}
	events, err := readChunk(r.Body)
	if err != nil {
		return fmt.Errorf("reading the events to compare: %w", err)
	}
	positions, err := h.node.Outranked(r.Context(), shard, through, events)
	for i := 0; i < len(positions) && err == nil; i++ {
		err = emit(binary.AppendUvarint(nil, uint64(positions[i])))
	}
	return err
}
