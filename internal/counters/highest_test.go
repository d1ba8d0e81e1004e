package counters_test

import (
	"errors"
	"maps"
	"math"
	"slices"
	"testing"

	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/counters/highest"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/testing/must"
)

// searchInPages takes so few keys at a time that nearly every search needs several pages.
func searchInPages(search *highest.Search) (keys []highest.Key, _ error) {
	const size = 3
	for after := (*highest.Key)(nil); ; after = &keys[len(keys)-1] {
		page, err := search.Page(math.MinInt64, after, size)
		if keys = append(keys, page.Keys...); err != nil || len(page.Keys) < size {
			return keys, err
		}
	}
}

// loggedValues asks for each key that has been sent, and calls done with the values that a search must list.
func (w *world) loggedValues(f *feature.Feature, done func(map[event.Hash]int64)) {
	values, asked, answered := map[event.Hash]int64{}, map[event.Hash]bool{}, 0
	for _, a := range w.sent {
		var row event.Row
		must.Get(row.Decode(w.frameOf([]auth{{device: a.device, card: a.card, version: w.defs().Version}}).Rows))
		if row.Event.Erasures = w.erased; !f.Group.HasKey(&row.Event) || asked[f.Group.Key(&row.Event)] {
			continue
		}
		key := f.Group.Key(&row.Event)
		if asked[key] = true; len(w.erasures) == 0 && f.Group.DigestIn(key) != f.Group.KeyDigest(&row.Event) {
			w.errorf("the key of %+v in %s can't be undone", a, f.Name)
		}
		w.LoggedValue(f, &row.Event, w.now, func(value *int64, _ bool, err error) {
			if err != nil {
				return
			} else if value != nil && (*value != 0 || !slices.Contains([]feature.Kind{feature.Count, feature.Sum, feature.Distinct}, f.Kind)) {
				values[key] = *value
			}
			if answered++; answered == len(asked) {
				done(values)
			}
		})
	}
}

// rank compares a search with each key's own value at the same moment. It adds the keys that it has compared to a count.
func (w *world) rank(compared *int) {
	f := pick(w, w.defs().Features...)
	if w.swept < len(w.erasures) || w.rebuilding || f.Kind == feature.Same || f.AwaitsBackfill() {
		return
	}
	snapshot, h, asOf, expired := w.Snapshot(), w.host, w.now, w.expired
	tail, job := w.Tail(snapshot)
	var got, want map[event.Hash]int64
	compare := func() {
		if got == nil || want == nil || w.expired != expired {
			return
		} else if *compared += len(want); !maps.Equal(got, want) {
			w.errorf("a search of %s gave %v, want %v", f.Rule(), got, want)
		}
	}
	w.loggedValues(f, func(values map[event.Hash]int64) { want = values; compare() })
	h.Go(host.Stream, func() {
		var keys []highest.Key
		search, err := highest.NewSearch(f, asOf, tail, job)
		if err == nil {
			keys, err = searchInPages(search)
		}
		snapshot.Release()
		h.After(0, func() {
			if errors.Is(err, counters.ErrClosed) {
				return
			}
			got = map[event.Hash]int64{}
			for i, key := range keys {
				if got[key.Hash] = key.Value; len(got) != i+1 || key.Value > keys[max(i-1, 0)].Value {
					err = errors.New("they are out of order")
				}
			}
			if compare(); err != nil {
				w.errorf("a search of %s gave %v: %v", f.Rule(), keys, err)
			}
		})
	})
}

func TestTheHighestKeysHaveTheirOwnValuesWhateverThePathsAreDoing(t *testing.T) {
	compared := 0
	for seed := *firstSeed; seed < *firstSeed+*seeds/10; seed++ {
		w := newWorld(seed, t.Errorf)
		if seed%3 == 0 {
			w.withRecents(seed)
		}
		rank := func() { w.rank(&compared) }
		w.actions = append(w.actions, rank, rank, rank, rank)
		w.simulate(seed)
	}
	if t.Logf("%d values were compared", compared); compared == 0 {
		t.Error("no search had a key")
	}
}
