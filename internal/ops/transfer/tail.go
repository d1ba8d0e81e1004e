package transfer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/inspect"
)

// Tail visits a shard's own events after an entry of its log, and those that may lack a home. It stops after about so many bytes.
// The event is valid only during visit.
func (c Client) Tail(ctx context.Context, from AnyReplica, q inspect.TailQuery, visit func(*event.Event) error) (end inspect.TailEnd, _ error) {
	path := fmt.Sprintf("tail?shard=%d&turn=%d&after=%d&entries=%d&bytes=%d&renewed_in=%d&"+readsMarksQuery,
		from.Shard, from.Turn, q.After, q.Entries, q.Bytes, q.RenewedIn)
	var e event.Event
	eventsEnded := false
	err := c.stream(ctx, path, nil, func(record []byte) error {
		if eventsEnded {
			return json.Unmarshal(record, &end)
		} else if len(record) == 0 {
			eventsEnded = true
			return nil
		} else if err := e.Decode(record); err != nil {
			return err
		}
		return visit(&e)
	})
	return end, err
}

// tail emits the events, an empty record, and the JSON of where they end.
func (h *handler) tail(r *http.Request, shard cluster.ShardID, emit func([]byte) error) error {
	after, afterErr := strconv.ParseUint(r.FormValue("after"), 10, 63)
	entries, entriesErr := strconv.ParseUint(r.FormValue("entries"), 10, 63)
	bytes, bytesErr := strconv.Atoi(r.FormValue("bytes"))
	renewedIn, renewedErr := strconv.ParseUint(r.FormValue("renewed_in"), 10, 32)
	if err := errors.Join(afterErr, entriesErr, bytesErr, renewedErr); err != nil {
		return err
	}
	end, err := h.node.Tail(r.Context(), shard, inspect.TailQuery{After: after, Entries: entries, Bytes: bytes, RenewedIn: uint32(renewedIn)}, emit)
	if err != nil {
		return err
	}
	trailer, _ := json.Marshal(end) // numbers always encode
	return errors.Join(emit(nil), emit(trailer))
}
