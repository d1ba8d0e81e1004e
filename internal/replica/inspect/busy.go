package inspect

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"strings"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// The busiest keys are found in a sample of the log's latest entries, so requests keep no count of them.
const (
	// BusyOver is the time, in milliseconds, that their rates are of.
	BusyOver = 5 * feature.Second
	// sampledRows take a few milliseconds. Among them, a key with 1% of the events has its rate within a tenth.
	sampledRows = 16 << 10
	// leastSightings in the sample make a key worth showing.
	leastSightings = 3
	shownIDs       = 3
)

// A BusyQuery asks for so many of the busiest keys of each kind. With a Field, it is only for the kinds that have it.
type BusyQuery struct {
	Field string
	Limit int
	// Followers asks every replica, and not only each shard's leader.
	Followers bool
}

// A BusyKey is a key that has had many events lately.
type BusyKey struct {
	By        []string `json:"by"`  // its kind
	Key       []string `json:"key"` // for each of those fields, a label or an identifier's hash, as exports have it
	PerSecond float64  `json:"per_second"`
	IDs       []string `json:"ids"` // of a few of its events
}

// Kind names the key's fields.
func (k *BusyKey) Kind() string { return strings.Join(k.By, " + ") }

// Busiest keeps so many keys of each kind, busiest first. Of one that two shards have while it moves, it keeps one.
func Busiest(keys []BusyKey, limit int) []BusyKey {
	slices.SortFunc(keys, func(a, b BusyKey) int {
		return cmp.Or(cmp.Compare(b.PerSecond, a.PerSecond), slices.Compare(a.By, b.By), slices.Compare(a.Key, b.Key))
	})
	kept, ofKind := []BusyKey{}, map[string][][]string{}
	for _, k := range keys {
		others := ofKind[k.Kind()]
		if len(others) < limit && !slices.ContainsFunc(others, func(other []string) bool { return slices.Equal(other, k.Key) }) {
			kept, ofKind[k.Kind()] = append(kept, k), append(others, k.Key)
		}
	}
	return kept
}

// A tally counts the sampled rows by key.
type tally struct {
	defs     *feature.Set
	field    string
	earliest int64 // an older event is history that is being loaded, unless it is live
	rows     int
	seen     map[keyOfKind]int32
	shown    map[keyOfKind]*BusyKey // those that have been seen twice
}

type keyOfKind struct {
	by     event.FieldMask
	digest event.Hash
}

// BusyKeys answers a query.
func (v View) BusyKeys(ctx context.Context, q BusyQuery) ([]BusyKey, error) {
	since := v.open.Host.Wall() - BusyOver
	t := tally{defs: v.snapshot.Rules.Defs, field: q.Field, earliest: since - feature.Minute, seen: map[keyOfKind]int32{}, shown: map[keyOfKind]*BusyKey{}}
	after, step := v.open.LastBefore(since, 0, v.through), v.pacer(ctx)
	entries, read := v.through-after, uint64(0)
	// Counting with the bits reversed spreads the sample evenly, wherever it ends.
	for n := uint64(0); read < entries && t.rows < sampledRows; n++ {
		offset := bits.Reverse64(n) >> bits.LeadingZeros64(entries)
		if offset >= entries {
			continue
		}
		read++
		err := v.open.RowsOf(v.through-offset, func(row *event.Row, live bool) error {
			t.note(row, live)
			return step()
		})
		if err != nil {
			return nil, err
		}
	}
	var keys []BusyKey
	for key, busy := range t.shown {
		if t.seen[key] >= leastSightings {
			busy.PerSecond = float64(uint64(t.seen[key])*entries) / float64(read) / float64(BusyOver/feature.Second)
			keys = append(keys, *busy)
		}
	}
	return Busiest(keys, q.Limit), nil
}

func (t *tally) note(row *event.Row, live bool) {
	e := &row.Event
	if t.rows++; !live && e.Time < t.earliest || len(e.ID()) == 0 { // a slim row repeats a whole one
		return
	}
	kinds := make([]event.FieldMask, 0, feature.MaxGroups)
	for m := row.Groups; m != 0; m &= m - 1 {
		group := t.defs.CountedOn(m.First(), e)
		if group != nil && !slices.Contains(kinds, group.ByMask) && (t.field == "" || slices.Contains(group.Features[0].By, t.field)) {
			kinds = append(kinds, group.ByMask)
			t.noteKey(group, e)
		}
	}
}

func (t *tally) noteKey(group *feature.Group, e *event.Event) {
	key := keyOfKind{group.ByMask, group.KeyDigest(e)}
	t.seen[key]++
	switch seen := t.seen[key]; {
	case seen == 2:
		t.shown[key] = &BusyKey{By: group.Features[0].By, Key: group.KeyText(e), IDs: []string{string(e.ID())}}
	case seen > 2 && seen <= 1+shownIDs && !slices.Contains(t.shown[key].IDs, string(e.ID())):
		t.shown[key].IDs = append(t.shown[key].IDs, string(e.ID()))
	}
}
