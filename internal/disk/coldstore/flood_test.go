package coldstore

import (
	"math"
	"testing"

	"example.com/velocity/internal/disk/simfs"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/must"
)

// A shardTraffic uses a store as one of 20 shards does: it reads each key of each event, and soon commits them.
type shardTraffic struct {
	cacheBench
	visits  map[event.Hash]int
	touched []event.Hash
}

func (s *shardTraffic) visit(keys ...event.Hash) {
	v := s.store.Current()
	defer v.Release()
	for _, key := range keys {
		_, _, err := v.Get(key, nil)
		must.Succeed(s, err)
		s.visits[key]++
	}
	s.touched = append(s.touched, keys...)
}

func (s *shardTraffic) commit() {
	w := s.store.NewWriter(nil)
	for _, key := range sortedSet(s.touched) {
		put := w.Put
		if s.visits[key] == 1 {
			put = w.PutRare
		}
		must.Succeed(s, put(key, make([]byte, 10+min(35*s.visits[key], 400)), forever))
	}
	must.Succeed(s, w.Commit(nil))
	compactFully(s, s.store, 0)
	s.touched = s.touched[:0]
}

// Each event of the flood has a fresh device, and three keys of everyday traffic that compete for the cache.
func TestKeysReadOnceAMinuteStayCachedUnderAFlood(t *testing.T) {
	skipIfShort(t)
	const shards, eventsPerSecond, everydayKeys = 20, 27_778, 200_000_000
	cache, r := NewCache(86<<20/shards), newRand(1)
	s := &shardTraffic{cacheBench{t, openStore(t, simfs.New(1), cache), cache}, map[event.Hash]int{}, nil}
	regular := keyRange(math.MinInt32, math.MinInt32+60_000/shards)
	for range 3 {
		s.visit(regular...)
		s.commit()
	}
	for second := range 241 {
		if second%60 == 0 {
			before := cache.Stats().Hits
			s.visit(regular...)
			if percent := int(cache.Stats().Hits-before) * 100 / len(regular); percent < 90 {
				t.Errorf("after %d s, %d%% of the regular keys are cached", second, percent)
			}
		}
		for i := range eventsPerSecond / shards {
			s.visit(keyOf(-1 - second*eventsPerSecond - i))
		}
		for i := range 3 * eventsPerSecond {
			if rank := zipf(r, everydayKeys)*3 + i%3; rank%shards == shards-1 {
				s.visit(keyOf(rank))
			}
		}
		if second%2 == 0 {
			s.commit()
		}
	}
}
