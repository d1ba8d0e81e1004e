package admin

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"example.com/velocity/internal/api/jsonbody"
	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/cluster/control"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/shard"
)

const (
	erasePath      = Prefix + "erase"
	erasuresPath   = Prefix + "erasures"
	localErasePath = localPrefix + "erase"
)

// An Erasure confirms that the cluster has stored some tombstones. The rest happens by itself.
type Erasure struct {
	// Number is that of the last tombstone, to compare with Erasures.
	Number int       `json:"number"`
	At     time.Time `json:"at"`    // events up to this time lose the identifiers
	Marks  []string  `json:"marks"` // the tombstones' hashes, in the order of the fields' names
}

// Erasures counts the tombstones, from the oldest, that have reached each stage.
type Erasures struct {
	Stored   int `json:"stored"`
	InEffect int `json:"in_effect"` // their keys read zero
	OffDisk  int `json:"off_disk"`  // their hashes are in no file of any member
	// WaitingFor names the nodes that are down, or have yet to clean their files.
	WaitingFor []string `json:"waiting_for"`
}

type eraseRequest struct {
	Fields Fields `json:"fields"`
}

// Erase erases each field's value, wherever it appears.
func (c *Client) Erase(ctx context.Context, fields Fields) (*Erasure, error) {
	erasure := new(Erasure)
	return erasure, c.post(ctx, c.addr, erasePath, eraseRequest{fields}, erasure)
}

// Erasures asks how far erasures have come.
func (c *Client) Erasures(ctx context.Context) (*Erasures, error) {
	return fetch[Erasures](ctx, c, http.MethodGet, erasuresPath)
}

func (h *handler) erase(r *http.Request) (*Erasure, error) {
	identifiers, err := h.readIdentifiers(r)
	if err != nil {
		return nil, err
	}
	// A caller whose clock is ahead may have stamped an event with a time that is still to come.
	erasure := &Erasure{At: time.Now().Add(shard.MaxAhead).Truncate(time.Millisecond).UTC()}
	var added event.TombstoneList
	for _, identifier := range identifiers {
		t := event.Tombstone{Mark: h.Hasher.Marker().Mark(identifier), At: erasure.At.UnixMilli()}
		added, erasure.Marks = added.With(t), append(erasure.Marks, t.Mark.String())
	}
	m, err := h.askControlSeats(r.Context(), localErasePath, added)
	if err != nil {
		return nil, err
	}
	erasure.Number = m.Tombstones.Len()
	h.Log.Info("erasing identifiers", "number", erasure.Number, "at", erasure.At, "marks", erasure.Marks)
	time.Sleep(time.Until(erasure.At) + time.Millisecond) // so that the caller's next event counts
	return erasure, nil
}

func (h *handler) readIdentifiers(r *http.Request) (identifiers []event.Hash, _ error) {
	var request eraseRequest
	if err := decodeBody(r, `{"fields": {NAME: VALUE}}`, &request); err != nil {
		return nil, err
	}
	defs := h.Node.Map().Features
	key, err := h.encodeKey(defs, request.Fields)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(request.Fields)) {
		number, _ := defs.FieldNumber(name)
		if !key.Identifiers.Has(number) {
			return nil, fmt.Errorf("%w: %s must have a value, and be of the type %s, %s or %s",
				errInvalid, name, feature.Key, feature.Email, feature.IP)
		}
		identifiers = append(identifiers, key.Identifier(number))
	}
	if identifiers == nil {
		return nil, fmt.Errorf("%w: name a field and its value", errInvalid)
	}
	return identifiers, nil
}

func (h *handler) localErase(r *http.Request) (*cluster.Map, error) {
	added, err := io.ReadAll(io.LimitReader(r.Body, jsonbody.MaxSize))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), commitTimeout)
	defer cancel()
	err = h.ChangeMap(ctx, func(m *cluster.Map) (*cluster.Map, error) { return control.Erase(m, added) })
	return h.Node.Map(), err
}

func (h *handler) erasures(r *http.Request) (*Erasures, error) {
	m := h.Node.Map()
	locals, errs := AskAll(r.Context(), h.Others, m, h.Self, localStatusPath, h.ownStatus)
	stored := m.Tombstones.Len()
	e := &Erasures{Stored: stored, InEffect: stored, OffDisk: stored, WaitingFor: []string{}}
	for i, n := range m.Nodes {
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
		if replica.Phase == shard.Serving {
			logged = append(logged, replica.Erasures.Logged)
		}
	}
	slices.Sort(logged)
	return logged[len(logged)-cluster.Majority(len(s.Seats))]
}
