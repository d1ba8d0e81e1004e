package admin

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/replica/serve"
	"example.com/velocity/internal/server/httpapi"
)

const (
	erasePath        = Prefix + "erase"
	erasePreviewPath = erasePath + "/preview"
	erasuresPath     = Prefix + "erasures"
	localErasePath   = localPrefix + "erase"
)

// An Erasure confirms that the cluster has stored some tombstones. The rest happens by itself.
type Erasure struct {
	// Number is that of the last tombstone, to compare with Erasures.
	Number int `json:"number"`
	// Resumed is the map's. Number can be compared only while MapResumed equals it.
	Resumed uint64    `json:"resumed,omitempty"`
	At      time.Time `json:"at"`    // events up to this time lose the identifiers
	Marks   []string  `json:"marks"` // the tombstones' hashes, in the order of the fields' names
}

// Erasures counts the tombstones, from the oldest, that have reached each stage.
type Erasures struct {
	Stored   int `json:"stored"`
	InEffect int `json:"in_effect"` // their keys read zero
	OffDisk  int `json:"off_disk"`  // their hashes are in no file of any member
	// WaitingFor names the nodes that are down, or have yet to clean their files.
	WaitingFor []string `json:"waiting_for"`
	// MapResumed changes when an accepted risk may have lost some tombstones, whose numbers then go to others.
	MapResumed uint64 `json:"map_resumed,omitempty"`
}

// An EraseRequest names identifiers, each with the field that loses it.
type EraseRequest struct {
	Fields Fields `json:"fields"`
	// EveryField has all other fields lose them too.
	EveryField bool `json:"every_field,omitempty"`
}

// An ErasePreview says what an erasure would take. It lists only the fields that would lose something.
type ErasePreview struct {
	Losses []Loss `json:"losses"`
	// KeptLogs are from before an accepted risk. Any erasure deletes them whole.
	KeptLogs []KeptLog `json:"kept_logs,omitempty"`
	// Unasked names the nodes that didn't answer, and may have such logs too. It is empty unless a risk was ever accepted.
	Unasked []string `json:"unasked,omitempty"`
}

// A KeptLog is a folder on a node.
type KeptLog struct {
	Node   string `json:"node"`
	Folder string `json:"folder"`
}

// A Loss sums up the stored events that would lose one field.
type Loss struct {
	Field  string    `json:"field"`
	Copies int64     `json:"copies"` // an event that was logged twice counts twice
	Oldest time.Time `json:"oldest"`
	Newest time.Time `json:"newest"`
}

// Erase erases identifiers, and returns once a new event would keep them.
func (c *Client) Erase(ctx context.Context, request EraseRequest) (*Erasure, error) {
	erasure := new(Erasure)
	return erasure, c.post(ctx, c.addr, erasePath, request, erasure)
}

// PreviewErasure changes nothing. It reads the whole log of each shard.
func (c *Client) PreviewErasure(ctx context.Context, request EraseRequest) (*ErasePreview, error) {
	preview := new(ErasePreview)
	return preview, c.post(ctx, c.addr, erasePreviewPath, request, preview)
}

// Erasures asks how far erasures have come.
func (c *Client) Erasures(ctx context.Context) (*Erasures, error) {
	return fetch[Erasures](ctx, c, http.MethodGet, erasuresPath)
}

func (h *handler) previewErasure(r *http.Request, view current.View) (*ErasePreview, error) {
	marks, err := h.readMarks(r, view.Map.Features)
	if err != nil {
		return nil, err
	}
	found, err := h.newFanout(view.Map).losses(r.Context(), marks)
	if err != nil {
		return nil, err
	}
	preview := &ErasePreview{Losses: []Loss{}}
	for number, name := range view.Map.LatestFeatures().FieldNames() {
		if s, seen := found[uint8(number)]; seen {
			preview.Losses = append(preview.Losses, Loss{name, s.Copies, time.UnixMilli(s.Oldest).UTC(), time.UnixMilli(s.Newest).UTC()})
		}
	}
	h.previewKeptLogs(r.Context(), view.Map, preview)
	return preview, nil
}

func (h *handler) previewKeptLogs(ctx context.Context, m *cluster.Map, preview *ErasePreview) {
	locals, errs := AskAll(ctx, h.Others, m, h.Self, localStatusPath, h.ownStatus)
	for i, n := range m.Nodes {
		if errs[i] != nil && m.Risks() != (cluster.Risks{}) {
			preview.Unasked = append(preview.Unasked, n.Name)
		}
		for _, folder := range slices.DeleteFunc(locals[i].Status.KeptLogs, files.OfControlShard) {
			preview.KeptLogs = append(preview.KeptLogs, KeptLog{n.Name, folder})
		}
	}
}

func (h *handler) erase(r *http.Request, view current.View) (*Erasure, error) {
	marks, err := h.readMarks(r, view.Map.Features)
	if err != nil {
		return nil, err
	}
	erasure := &Erasure{At: time.UnixMilli(h.erasureTime(r.Context(), view, marks)).UTC()}
	var added event.TombstoneList
	for _, mark := range marks {
		added = added.With(event.Tombstone{Mark: mark, At: erasure.At.UnixMilli()})
		erasure.Marks = append(erasure.Marks, mark.String())
	}
	m, err := h.askControlSeats(r.Context(), localErasePath, added)
	if err != nil {
		return nil, err
	}
	erasure.Number, erasure.Resumed = m.Tombstones.Len(), m.Resumed
	h.Log.Info("erasing identifiers", "number", erasure.Number, "at", erasure.At, "marks", erasure.Marks)
	// The caller's next event must count, also through a node whose clock is a little behind.
	time.Sleep(erasure.At.Sub(view.Clock.Now()) + membership.ClockTolerance)
	return erasure, nil
}

// erasureTime returns a time that no stored event with one of the identifiers is dated after.
func (h *handler) erasureTime(ctx context.Context, view current.View, marks []event.Hash) int64 {
	began := view.Clock.Now()
	found, err := h.newFanout(view.Map).sight(ctx, inspect.Query{Marks: marks, Since: began.UnixMilli()})
	// A caller whose clock is ahead may be stamping an event with a time that is still to come.
	at := view.Clock.Now().Add(serve.MaxAhead).UnixMilli()
	if err != nil {
		h.Log.Warn("an erasure covers the next minute too, since a shard may hold events that are dated so far ahead", "error", err)
		return max(at, began.Add(serve.MaxAhead+intake.MaxFuture).UnixMilli())
	}
	for _, sighting := range found.Sightings {
		at = max(at, sighting.Newest)
	}
	return at
}

func (h *handler) localErase(r *http.Request) (*cluster.Map, error) {
	added, err := httpapi.ReadBody(r, maxLocalBody)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), commitTimeout)
	defer cancel()
	err = h.ChangeMap(ctx, func(m *cluster.Map) (*cluster.Map, error) { return control.Erase(m, added) })
	return h.Node.Map(), err
}

func (h *handler) erasures(r *http.Request, view current.View) (*Erasures, error) {
	m := view.Map
	locals, errs := AskAll(r.Context(), h.Others, m, h.Self, localStatusPath, h.ownStatus)
	stored := m.Tombstones.Len()
	e := &Erasures{Stored: stored, InEffect: stored, OffDisk: stored, WaitingFor: []string{}, MapResumed: m.Resumed}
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
	for _, s := range Summarize(m, locals, errs).Shards {
		e.InEffect = min(e.InEffect, s.inEffect())
	}
	return e, nil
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
