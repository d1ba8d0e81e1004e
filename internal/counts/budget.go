package counts

import (
	"math"
	"sync/atomic"

	"example.com/velocity/internal/counts/inline"
	"example.com/velocity/internal/disk/coldstore"
)

// mostHurried is how many of a node's recomputes may jump the queue at once. Each takes buffers and a core.
const mostHurried = 2

// A Budget divides a node's memory among its stores. An eighth is for a job that reads a whole log, and their filters
// take what they need. Of the rest, the cache of cold keys gets three sevenths and the live views four, both in equal
// shares. It is safe for concurrent use.
type Budget struct {
	bytes    int64
	cache    *coldstore.Cache
	stores   atomic.Int64
	admitted atomic.Int64
	filters  atomic.Int64 // bytes, in all the stores
	live     atomic.Int64 // the same
	hurried  atomic.Int64
	longJobs atomic.Int64
}

// NewBudget returns a budget of so many bytes. It takes memory only as it is needed.
func NewBudget(bytes int64) *Budget {
	b := &Budget{bytes: bytes}
	b.cache = coldstore.NewCache(b.cacheBytes())
	return b
}

// CacheStats describes the cache of cold keys.
func (b *Budget) CacheStats() coldstore.CacheStats { return b.cache.Stats() }

// admit counts a new store, and gives it a fraction. However many there are, their fractions are spread evenly.
func (b *Budget) admit() float64 {
	b.stores.Add(1)
	_, fraction := math.Modf(float64(b.admitted.Add(1)-1) * math.Phi)
	return fraction
}

// spare is never less than a quarter, however large the filters are.
func (b *Budget) spare() int64 { return max(b.bytes-b.jobShare()-b.filters.Load(), b.bytes/4) }

func (b *Budget) cacheBytes() int64 { return b.spare() / 7 * 3 }

func (b *Budget) liveBytes() int64 { return b.spare() / 7 * 4 }

func (b *Budget) liveShare() int64 { return max(b.liveBytes()/max(b.stores.Load(), 1), 1) }

// exhausted reports whether a store whose live views take so many bytes should stop. Stores fill and empty in turns,
// so one whose recompute is late may borrow from the others.
func (b *Budget) exhausted(own int64) bool {
	return own >= b.liveShare()/2*3 || b.live.Load() >= b.liveBytes()/10*9
}

// tight reports that recomputes have fallen behind, so that shards will soon stop.
func (b *Budget) tight() bool { return b.hurried.Load() > 0 || b.live.Load() >= b.liveBytes()/100*65 }

func (b *Budget) chargeFilters(moreBytes int64) {
	b.filters.Add(moreBytes)
	b.cache.SetLimit(b.cacheBytes())
}

// pendingCells gives the pending cells of a few dozen stores about a fiftieth of a small budget.
func (b *Budget) pendingCells() int { return int(min(b.bytes>>17, inline.MostCells)) }

func (b *Budget) jobShare() int64 { return b.bytes / 8 }

// beginLongJob counts a job that reads a whole log, until it ends.
func (b *Budget) beginLongJob() (end func()) {
	b.longJobs.Add(1)
	return func() { b.longJobs.Add(-1) }
}

// longJobShare is what each of those that are running may take. It leaves a quarter of the jobs' share to recomputes.
func (b *Budget) longJobShare() int64 { return b.jobShare() / 4 * 3 / max(b.longJobs.Load(), 1) }

func (b *Budget) beginHurry() bool {
	if b.hurried.Add(1) > mostHurried {
		b.endHurry()
		return false
	}
	return true
}

func (b *Budget) endHurry() { b.hurried.Add(-1) }
