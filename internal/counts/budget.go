package counts

import (
	"sync/atomic"

	"example.com/velocity/internal/counts/inline"
	"example.com/velocity/internal/counts/stream"
	"example.com/velocity/internal/disk/coldstore"
)

// mostSpares is how many dropped generations a node keeps for their memory.
const mostSpares = 2

// A Budget divides a node's memory among its stores: half for their live views in equal shares, three eighths for
// one cache of cold keys, and an eighth for a job that reads a whole log. It is safe for concurrent use.
type Budget struct {
	bytes  int64
	cache  *coldstore.Cache
	stores atomic.Int64
	spares chan liveViews
}

// NewBudget returns a budget of so many bytes. It takes memory only as it is needed.
func NewBudget(bytes int64) *Budget {
	return &Budget{bytes: bytes, cache: coldstore.NewCache(bytes / 8 * 3), spares: make(chan liveViews, mostSpares)}
}

// Bytes returns the budget's size.
func (b *Budget) Bytes() int64 { return b.bytes }

// CacheStats describes the cache of cold keys.
func (b *Budget) CacheStats() coldstore.CacheStats { return b.cache.Stats() }

func (b *Budget) liveShare() int64 { return max(b.bytes/2/max(b.stores.Load(), 1), 1) }

func (b *Budget) jobShare() int64 { return b.bytes / 8 }

// liveViews are a generation's share of the inline and stream views.
type liveViews struct {
	inline *inline.Generation
	stream *stream.Generation
}

// takeViews returns empty views, with the memory of dropped ones if there are any. Fresh memory costs page faults
// on the request path, and garbage makes the heap grow to several times what is in use.
func (b *Budget) takeViews() liveViews {
	select {
	case views := <-b.spares:
		return views
	default:
		return liveViews{new(inline.Generation), new(stream.Generation)}
	}
}

// recycle takes back views that nothing uses any more. It is too slow to call under a lock.
func (b *Budget) recycle(views liveViews) {
	views.inline.Reset()
	views.stream.Reset()
	select {
	case b.spares <- views:
	default:
	}
}
