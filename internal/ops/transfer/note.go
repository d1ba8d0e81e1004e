package transfer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/rpc"
	"example.com/velocity/internal/server/httpapi"
)

const (
	maxNote       = 4 * cluster.MaxBytes // definitions may come in two forms
	askAgainAfter = 20 * time.Millisecond
	// noteSlack allows for a gap that ends in the future, as that of a new network does, and for clocks that differ.
	noteSlack = 5 * time.Minute
)

// A noteRequest has the arguments of control.TakeNote.
type noteRequest struct {
	control.Note
	Completes uint32 `json:"completes,omitempty"`
	// Settled must be that of the definitions. A request that its sender has given up on may arrive at any later time.
	Settled uint64 `json:"settled,omitempty"`
}

const overtakenCode = "overtaken"

var errOvertaken = fmt.Errorf("%w: a restore has ended or a gap was closed since the note was made, or the command is an earlier release's", control.ErrRefused)

// TakeNote has the cluster's map take in a note, as control.TakeNote says, and returns that map. It is safe to repeat.
func (c Client) TakeNote(ctx context.Context, note control.Note, completes uint32) (*cluster.Map, error) {
	for ; note.Tombstones.Len() > event.BatchTombstones; note.Tombstones = note.Tombstones.From(event.BatchTombstones) {
		if _, err := c.TakeNote(ctx, control.Note{Tombstones: note.Tombstones.First(event.BatchTombstones)}, 0); err != nil {
			return nil, err
		}
	}
	for request := (noteRequest{Note: note, Completes: completes}); ; {
		m, err := c.postNote(ctx, request)
		if rpc.AnswerIn(err).Code != overtakenCode {
			return m, err
		}
		view, err := c.Cluster(ctx, current.ToRead)
		if err != nil {
			return nil, err
		}
		request.Settled = view.Map.Features.Settled
	}
}

// NoteGaps is TakeNote for gaps that were worked out from a map. It fails if any gap has been closed since.
func (s *Sender) NoteGaps(ctx context.Context, from *cluster.Map, gaps feature.Gaps) (m *cluster.Map, err error) {
	err = s.OnAnyNode(ctx, "the note of what the backup lacks", func(node Client) (err error) {
		m, err = node.postNote(ctx, noteRequest{Note: control.Note{Gaps: gaps}, Settled: from.Features.Settled})
		return err
	})
	return m, err
}

func (c Client) postNote(ctx context.Context, request noteRequest) (*cluster.Map, error) {
	body, _ := json.Marshal(request) // it holds only names, numbers and bytes
	m := new(cluster.Map)
	return m, c.exchange(ctx, http.MethodPost, "note", body, rpc.Into(m))
}

// onControlSeat passes a request to change the map on to a node that can. That one serves it with the cluster's time.
func (h *handler) onControlSeat(serve func(ctx context.Context, w http.ResponseWriter, body io.Reader, now int64)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		r.Body = http.MaxBytesReader(w, r.Body, maxNote)
		m := h.node.Map()
		if seats := m.Control.Seats; !slices.Contains(seats, h.self) && !r.URL.Query().Has("relayed") {
			h.relay(w, r, m.Node(seats[rand.IntN(len(seats))]))
			return
		}
		clock, err := h.cluster.Clock(r.Context())
		if err != nil {
			current.WriteUnavailable(w, err)
			return
		}
		ctx, cancel := context.WithTimeout(r.Context(), rpc.SilenceLimit/2)
		defer cancel()
		serve(ctx, w, r.Body, clock.Millis())
	}
}

func (h *handler) takeNote(ctx context.Context, w http.ResponseWriter, body io.Reader, now int64) {
	request, err := readNote(body, now)
	if err != nil {
		httpapi.WriteError(w, http.StatusBadRequest, "invalid_note", err.Error())
		return
	}
	h.replyWithMap(w, h.putInForce(ctx, request, now))
}

// replyWithMap follows a change of the map.
func (h *handler) replyWithMap(w http.ResponseWriter, err error) {
	switch {
	case errors.Is(err, errOvertaken):
		httpapi.WriteError(w, http.StatusConflict, overtakenCode, err.Error())
	case errors.Is(err, control.ErrRefused):
		httpapi.WriteError(w, http.StatusConflict, "refused", err.Error())
	case err != nil:
		httpapi.WriteError(w, http.StatusServiceUnavailable, "unavailable", err.Error())
	default:
		httpapi.WriteValue(w, h.node.Map())
	}
}

// putInForce returns once the map has the note, and the shards refuse every coordinator that lacks its gaps.
func (h *handler) putInForce(ctx context.Context, request noteRequest, now int64) error {
	for {
		err := h.node.ChangeMap(ctx, func(m *cluster.Map) (*cluster.Map, error) {
			next, err := control.TakeNote(m, request.Note, request.Completes, now)
			if next != nil && request.Settled != m.Features.Settled {
				return nil, errOvertaken
			}
			return next, err
		})
		if !errors.Is(err, control.ErrNotYetNoted) || ctx.Err() != nil {
			return err
		}
		time.Sleep(askAgainAfter)
	}
}

// readNote refuses times that would keep a feature unavailable, or an identifier uncounted, far into the future.
func readNote(body io.Reader, now int64) (request noteRequest, err error) {
	if err := json.NewDecoder(body).Decode(&request); err != nil {
		return request, fmt.Errorf("the note doesn't decode: %w", err)
	}
	if max(request.End(), request.Tombstones.Newest()) > now+noteSlack.Milliseconds() {
		return request, errors.New("the note has a time in the future")
	}
	return request, nil
}
