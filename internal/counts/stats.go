package counts

import (
	"cmp"
	"slices"
	"time"

	"example.com/velocity/internal/counts/inline"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
)

// Stats describes a store. Batch ≤ Stream ≤ Applied are the log positions that divide the views.
type Stats struct {
	Applied      uint64 `json:"applied"`
	Stream       uint64 `json:"stream"`
	Batch        uint64 `json:"batch"`
	StreamBehind int64  `json:"stream_behind"` // applied copies that the stream hasn't consumed

	StreamLag    time.Duration `json:"stream_lag_ns"`    // the age of the oldest such copy; 0 if there is none
	RecomputeLag time.Duration `json:"recompute_lag_ns"` // the age of the oldest applied copy that no recompute covers

	Recomputes        int64         `json:"recomputes"`        // since Open
	RecomputedCopies  int64         `json:"recomputed_copies"` // since Open
	LastRecompute     int64         `json:"last_recompute_ms"` // when it ended, in Unix milliseconds; 0 if none since Open
	LastRecomputeTook time.Duration `json:"last_recompute_ns"`

	Pending     int64 `json:"pending"`      // copies
	LiveKeys    int64 `json:"live_keys"`    // keys in the inline view
	ColdKeys    int64 `json:"cold_keys"`    // an estimate of the batch view's keys, with large keys' pages and members
	MemoryBytes int64 `json:"memory_bytes"` // without the node's cache; see Budget.CacheStats
	DiskBytes   int64 `json:"disk_bytes"`
	Segments    int   `json:"segments"`
}

// Stats returns the store's figures.
func (s *Store) Stats() Stats {
	r, cold := &s.recompute, s.view.Stats()
	stats := Stats{
		Applied: s.applied, Stream: s.applied, Batch: s.batch.Position,
		Recomputes: r.count, RecomputedCopies: r.copies, LastRecompute: r.endedAt, LastRecomputeTook: r.took,
		Pending: int64(s.held), ColdKeys: cold.Keys, DiskBytes: cold.DiskBytes, Segments: cold.Segments,
		MemoryBytes: s.liveBytes() + s.pending.Bytes() + cold.MemoryBytes,
	}
	now := s.cfg.Host.Now()
	for _, g := range s.generations {
		if entry, found := g.inline.EntryOf(g.stream.Consumed() + 1); found {
			stats.Stream, stats.StreamLag = min(stats.Stream, entry.Index-1), max(stats.StreamLag, now-entry.At)
		}
		if entry, found := g.inline.EntryOf(1); found {
			stats.RecomputeLag = max(stats.RecomputeLag, now-entry.At)
		}
		stats.LiveKeys += int64(g.inline.Keys())
		stats.StreamBehind += int64(g.inline.Last() - g.stream.Consumed())
	}
	return stats
}

// A HotKey is a key that has had many copies lately.
type HotKey struct {
	Family *feature.Family
	Key    event.Hash // the hash that it is stored under
	Copies int
	Over   time.Duration // the time in which they came
}

// HotKeys returns the n keys with the most copies in the oldest live generation, busiest first.
func (s *Store) HotKeys(n int) []HotKey {
	g, end := s.generations[0], s.cfg.Host.Now()
	if g != s.current() {
		end = s.current().born
	}
	var hot []HotKey
	g.inline.EachBusy(func(k inline.KeyRef, copies int) {
		at, _ := slices.BinarySearchFunc(hot, copies, func(h HotKey, copies int) int { return cmp.Compare(copies, h.Copies) })
		if at < n {
			hot = slices.Insert(hot, at, HotKey{g.inline.Family(k), g.inline.Hash(k), copies, end - g.born})
			hot = hot[:min(n, len(hot))]
		}
	})
	return hot
}
