package counts

import (
	"math"
	"sync/atomic"

	"example.com/velocity/internal/counts/inline"
	"example.com/velocity/internal/disk/coldstore"
)

// mostHurried is how many of a node's recomputes may jump the queue at once. Each takes buffers and a core.
const mostHurried = 2

// A Budget divides a node's memory among its stores: three eighths for one cache of cold keys, an eighth for a job that
// reads a whole log, and half for their filters and, in equal shares, their live views. It is safe for concurrent use.
type Budget struct {
	bytes    int64
	cache    *coldstore.Cache
	stores   atomic.Int64
	admitted atomic.Int64
	filters  atomic.Int64 // bytes, in all the stores
	hurried  atomic.Int64
}

// NewBudget returns a budget of so many bytes. It takes memory only as it is needed.
func NewBudget(bytes int64) *Budget {
	return &Budget{bytes: bytes, cache: coldstore.NewCache(bytes / 8 * 3)}
}

// Bytes returns the budget's size.
func (b *Budget) Bytes() int64 { return b.bytes }

// CacheStats describes the cache of cold keys.
func (b *Budget) CacheStats() coldstore.CacheStats { return b.cache.Stats() }

// admit counts a new store, and gives it a fraction. However many there are, their fractions are spread evenly.
func (b *Budget) admit() float64 {
	b.stores.Add(1)
	_, fraction := math.Modf(float64(b.admitted.Add(1)-1) * math.Phi)
	return fraction
}

// liveShare never leaves the live views less than an eighth, however large the filters are.
func (b *Budget) liveShare() int64 {
	return max(max(b.bytes/2-b.filters.Load(), b.bytes/8)/max(b.stores.Load(), 1), 1)
}

// pendingCells gives the pending cells of a few dozen stores about a fiftieth of a small budget.
func (b *Budget) pendingCells() int { return int(min(b.bytes>>17, inline.MostCells)) }

func (b *Budget) jobShare() int64 { return b.bytes / 8 }

func (b *Budget) beginHurry() bool {
	if b.hurried.Add(1) > mostHurried {
		b.endHurry()
		return false
	}
	return true
}

func (b *Budget) endHurry() { b.hurried.Add(-1) }
