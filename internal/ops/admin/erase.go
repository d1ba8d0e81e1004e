package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/limits"
	"example.com/velocity/internal/ops/current"
)

const (
	erasePath = Prefix + "erase"

	// batchTakes is time enough to store a batch of tombstones.
	batchTakes      = 100 * time.Millisecond
	mostMarksLogged = 16
)

// An Erasure confirms that the cluster has stored some tombstones. The rest happens by itself.
type Erasure struct {
	// Number is that of the last tombstone, to compare with Erasures.
	Number int `json:"number"`
	// Resumed is the map's. Number can be compared only while MapResumed equals it.
	Resumed uint64    `json:"resumed,omitempty"`
	At      time.Time `json:"at"`    // events up to this time lose the identifiers
	Marks   []string  `json:"marks"` // the tombstones' hashes, by the fields' names: first of values, then of hashes
}

// An EraseRequest names identifiers, each with the field that loses it.
type EraseRequest struct {
	Fields Fields `json:"fields"`
	Hashes Hashes `json:"hashes,omitempty"`
	// EveryField has all other fields lose them too.
	EveryField bool `json:"every_field,omitempty"`
}

// Erase erases identifiers, and returns once a new event would keep them. It waits for shards that are down,
// and fails if another region isn't known to have the erasure after a minute.
func (c *Client) Erase(ctx context.Context, requests ...EraseRequest) (*Erasure, error) {
	erasure := new(Erasure)
	return erasure, c.postErase(ctx, erasePath, requests, erasure)
}

// erase stores tombstones, and then more for any events that those have missed.
func (h *handler) erase(r *http.Request, view current.View) (*Erasure, error) {
	marks, err := h.readMarks(r, view)
	if err != nil {
		return nil, err
	}
	e := eraser{handler: h, clock: view.Clock, marks: marks, lead: time.Duration(len(marks)/event.BatchTombstones) * batchTakes}
	if err := e.store(r.Context(), 0); err != nil {
		return nil, err
	}
	if err := e.coverMissed(r.Context()); err != nil {
		return nil, fmt.Errorf("the erasure is stored, but may have missed events, so repeat it: %w", err)
	}
	if err := e.adoptLaterTombstones(r.Context()); err != nil {
		return nil, fmt.Errorf("the erasure is stored, but may still take new events, so repeat it: %w", err)
	}
	// The caller's next event must count, also through a node whose clock is a little behind.
	if err := e.poll(r.Context(), func() bool { return e.clock.Now().After(e.stored.At.Add(limits.ClockTolerance)) }); err != nil {
		return nil, fmt.Errorf("the erasure is stored, but may still take new events, so repeat it: %w", err)
	}
	return &e.stored, e.awaitOtherRegions(r.Context())
}

// An eraser is one request's erasure.
type eraser struct {
	*handler
	// clock is read again at each poll, since the cluster's may step. So spans of time are taken on this machine's monotonic clock.
	clock current.Clock
	marks []event.Hash

	stored Erasure
	began  time.Time    // the storing of that
	m      *cluster.Map // has it
	// lead is how much further ahead the next is dated, so that a cluster which stays slow is in time at last.
	lead time.Duration
	// inStep says that no wait for another cluster's events, or for its word, has been given up.
	inStep bool
}

// store adds tombstones for the events up to now, or to a later time.
func (e *eraser) store(ctx context.Context, through int64) error {
	// A caller whose clock is ahead may be stamping an event with a time that is still to come.
	e.began = time.Now()
	at := max(through, e.clock.Now().Add(limits.MaxAhead+e.lead).UnixMilli())
	erasure := Erasure{At: time.UnixMilli(at).UTC()}
	var added event.TombstoneList
	for _, mark := range e.marks {
		added = event.Tombstone{Mark: mark, At: at}.Append(added)
		erasure.Marks = append(erasure.Marks, mark.String())
	}
	for batch := range slices.Chunk(added, event.BatchTombstones*event.TombstoneSize) {
		m, err := e.askControlSeats(ctx, &control.AddTombstones{Tombstones: batch})
		if err != nil {
			return err
		} else if e.m != nil && m.Resumed != e.m.Resumed {
			return ErrErasuresResumed
		}
		e.m = m
	}
	erasure.Number, erasure.Resumed = e.m.Erased.Count, e.m.Resumed
	e.stored = erasure
	e.Log.Info("erasing identifiers", "number", e.stored.Number, "at", e.stored.At, "marks", erasure.Marks[:min(len(e.marks), mostMarksLogged)])
	return nil
}

// adoptLaterTombstones has the erasure end no sooner than any other of the same identifiers. One that was dated ahead,
// and whose command was stopped, still takes new events.
func (e *eraser) adoptLaterTombstones(ctx context.Context) error {
	if err := e.poll(ctx, func() bool { return e.m.Tombstones.Len() >= e.stored.Number }); err != nil {
		return err
	}
	until := e.m.Tombstones.ErasesUntil(e.marks, e.m.LatestFeatures().FieldNames(), e.stored.At.UnixMilli())
	e.stored.At = time.UnixMilli(until).UTC()
	return nil
}
