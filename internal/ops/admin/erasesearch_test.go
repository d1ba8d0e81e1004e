package admin

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/testing/must"
)

// searchTogether has 100 erasures come in ten seconds, where a search takes one. Erasure i seeks mark i from the time i on.
// The log gets an event for each of the missed just before its erasure asks. It returns those that found theirs.
func searchTogether(t *testing.T, missed ...int64) (finders []int64, searches int) {
	var mu sync.Mutex
	var logged []int64
	search := func(_ context.Context, _ *cluster.Map, q inspect.Query) (*inspect.Found, error) {
		defer time.Sleep(time.Second)
		mu.Lock()
		defer mu.Unlock()
		searches++
		found := &inspect.Found{Sightings: inspect.Sightings{}}
		for _, i := range logged {
			if i >= q.Since && slices.Contains(q.Marks, event.Hash{Hi: uint64(i)}) {
				found.AddEvent(1, i, 1)
			}
		}
		return found, nil
	}
	synctest.Test(t, func(t *testing.T) {
		var rounds searchRounds
		var erasing sync.WaitGroup
		for i := range int64(100) {
			erasing.Go(func() {
				time.Sleep(time.Duration(i) * 101 * time.Millisecond)
				mu.Lock()
				if slices.Contains(missed, i) {
					logged = append(logged, i)
				}
				mu.Unlock()
				found := must.Get(rounds.sight(t.Context(), new(cluster.Map), inspect.Query{Marks: []event.Hash{{Hi: uint64(i)}}, Since: i}, search))
				mu.Lock()
				defer mu.Unlock()
				if len(found.Sightings) > 0 {
					finders = append(finders, i)
				}
			})
		}
		erasing.Wait()
	})
	return finders, searches
}

func TestErasuresThatAreUnderWayTogetherShareTheirSearches(t *testing.T) {
	t.Parallel()
	if finders, searches := searchTogether(t); finders != nil || searches > 11 {
		t.Errorf("there were %d searches, and %v found an event", searches, finders)
	}
}

func TestASharedSearchShowsEachErasureOnlyTheEventsThatItMissed(t *testing.T) {
	t.Parallel()
	missed := []int64{0, 1, 25, 59, 99}
	if finders, _ := searchTogether(t, missed...); !slices.Equal(finders, missed) {
		t.Errorf("%v found an event", finders)
	}
}
