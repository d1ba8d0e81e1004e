package inspect

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/storage/shardlog"
)

// mostWholeCopies bounds one shard's answer to a WholeQuery.
const mostWholeCopies = 5000

// A WholeQuery asks for the copies of some ids with all their fields. The log has no index by id, so it also names a key.
type WholeQuery struct {
	IDs []event.Hash
	Key []byte // an event with only the fields that the copies must share with it
	// Since is a time before which no wanted copy is dated.
	Since int64
}

// A WholeCopy is an encoded event, without the fields that were erased.
type WholeCopy struct {
	Encoded  []byte
	Arrived  int64
	Imported bool
}

// Weight returns how many of an explanation's usual copies take as much memory. On its way to a reply, it is held about eight times.
func (c *WholeCopy) Weight() int { return 1 + 8*len(c.Encoded)/copyBytes }

// WholeCopies has the first arrival of each distinct copy, by its encoding. A carried copy is distinct from its original.
type WholeCopies map[string]WholeCopy

// Add takes in a copy, given its decoded event.
func (w WholeCopies) Add(e *event.Event, c WholeCopy) {
	name := fmt.Sprintf("%v %s%s %d %d %s", e.Copy.ID(), e.CarriedAs(), e.Tags(), e.Type, e.Time, e.Content())
	if known, seen := w[name]; !seen || c.Arrived < known.Arrived {
		w[name] = c
	}
}

// Whole answers a query from the events whose home the shard is, and those that may lack one.
func (v View) Whole(ctx context.Context, q WholeQuery) ([]WholeCopy, error) {
	var key event.Event
	if err := key.Decode(q.Key); err != nil {
		return nil, err
	}
	wanted, found, step, weight := map[event.Hash]bool{}, WholeCopies{}, v.pacer(ctx), 0
	for _, id := range q.IDs {
		wanted[id] = true
	}
	within := shardlog.Span{From: v.open.LastBefore(q.Since-loggedEarly, 0, v.through) + 1, To: v.through}
	err := v.rowsOfKey(ctx, &key, key.Present(), within, func(_ uint64, logged int64, row *event.Row) error {
		if e := &row.Event; wanted[e.Copy.ID()] && v.isWhole(row) && hasAllOf(e, &key) {
			stamp, _ := e.Stamp()
			c, had := WholeCopy{slices.Clone(e.WithoutStamp()), entry.Arrival(e, logged), stamp.Imported}, len(found)
			if found.Add(e, c); len(found) > had {
				weight += c.Weight()
			}
		}
		if len(found) > mostWholeCopies {
			return tooManyEvents(mostWholeCopies)
		}
		return cmp.Or(v.claim.Grow(weight), step())
	})
	return slices.Collect(maps.Values(found)), err
}

// hasAllOf reports whether an event has each of a key's fields, with the same value.
func hasAllOf(e, key *event.Event) bool {
	for field := range uint8(event.MaxFields) {
		if key.Present().Has(field) && (!e.Present().Has(field) || e.Digest(field) != key.Digest(field)) {
			return false
		}
	}
	return true
}

// isWhole reports that the shard is the home of a row's event, or that the event may lack one.
func (v View) isWhole(row *event.Row) bool {
	return row.Flags&event.Home != 0 || row.MayLackHome(v.snapshot.Rules.Defs.RenewedIn)
}
