package coldstore

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"example.com/velocity/internal/disk/simfs"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/must"
)

var injectedErrors = []error{simfs.ErrCrashed, syscall.ENOSPC, syscall.EIO}

type modelValue struct {
	data      []byte
	expiresAt int64
}

// A model is what a version must hold.
type model struct {
	values map[event.Hash]modelValue
	meta   []byte
}

type pinnedVersion struct {
	*Version
	model
}

// A history drives a store and a map through the same random operations and faults.
type history struct {
	*testing.T
	rand  *rand.Rand
	files *simfs.FS
	cache *Cache
	store *Store
	keys  []event.Hash // sorted
	now   int64

	model
	unsure []model // commits that failed since the last that didn't; a reopened store may have one
	pinned []pinnedVersion

	writing, compacting bool
}

func TestStoreMatchesAMap(t *testing.T) {
	for seed := range uint64(120) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, seed)
			for range 120 {
				h.step()
			}
			h.restart()
		})
	}
}

func newHistory(t *testing.T, seed uint64) *history {
	h := &history{T: t, rand: newRand(seed), files: simfs.New(seed), model: model{values: map[event.Hash]modelValue{}}}
	h.cache = []*Cache{nil, NewCache(leastChunkSize), NewCache(32 * leastChunkSize), NewCache(1 << 20)}[seed%4]
	h.keys = append(keyRange(0, 20+h.rand.IntN(400)), event.Hash{}, event.Hash{Hi: math.MaxUint64, Lo: math.MaxUint32})
	for i := range h.rand.Uint32N(60) { // keys that aren't uniform must work too
		h.keys = append(h.keys, event.Hash{Hi: 5, Lo: i}, event.Hash{Hi: 100 + uint64(i)})
	}
	slices.SortFunc(h.keys, compareKeys)
	h.files.SetCacheMisses(0.2)
	h.store = openStore(t, h.files, h.cache)
	return h
}

func (h *history) step() {
	switch n := h.rand.IntN(100); {
	case n < 40:
		h.write()
	case n < 55:
		h.compact()
	case n < 75:
		h.verifyCurrent()
	case n < 82:
		h.pinned = append(h.pinned, pinnedVersion{h.store.Current(), h.model})
	case n < 89 && len(h.pinned) > 0:
		h.verify(h.pinned[0].Version, h.pinned[0].model)
		h.pinned[0].Release()
		h.pinned = h.pinned[1:]
	case n < 94:
		h.now += h.rand.Int64N(20_000)
	case !h.writing && !h.compacting:
		h.fault()
	}
}

// pace runs other operations in the middle of a commit or a compaction.
func (h *history) pace() {
	if h.rand.IntN(3) == 0 && !h.files.Crashed() {
		h.step()
	}
}

func (h *history) fault() {
	switch h.rand.IntN(3) {
	case 0:
		h.files.CrashAfter(h.rand.IntN(20))
	case 1:
		h.files.SetFull(true)
	case 2:
		h.files.FailSyncs(true)
	}
	h.write()
	h.compact()
	h.files.SetFull(false)
	h.files.FailSyncs(false)
	if h.files.Crashed() || h.rand.IntN(2) == 0 {
		h.restart()
	} else {
		h.files.CrashAfter(math.MaxInt32)
	}
}

func (h *history) restart() {
	if h.rand.IntN(3) == 0 {
		h.files.Restart()
	} else {
		h.files.Crash()
	}
	_ = h.store.Close() // only to leave the cache: its files are dead
	h.store, h.pinned = openStore(h, h.files, h.cache), nil
	v := h.store.Current()
	defer v.Release()
	for _, m := range h.unsure {
		if bytes.Equal(v.Meta(), m.meta) {
			h.model = m
		}
	}
	h.unsure = nil
	h.verify(v, h.model)
	if files, segments := len(h.files.Files(testDir)), len(v.segments); files > segments+2 {
		h.Fatalf("%d files for %d segments, a manifest and its temporary copy", files, segments)
	}
}

func (h *history) randomValue() modelValue {
	size := h.rand.IntN(80)
	if n := h.rand.IntN(400); n == 0 {
		size = h.rand.IntN(100_000)
	} else if n < 40 {
		size = h.rand.IntN(1200)
	}
	return modelValue{valueOf(keyOf(h.rand.Int()), size), []int64{forever, h.now + h.rand.Int64N(60_000)}[h.rand.IntN(2)]}
}

func (h *history) write() {
	if h.writing {
		return
	}
	h.writing = true
	defer func() { h.writing = false }()
	next := model{maps.Clone(h.values), fmt.Append(nil, h.rand.Uint64())}
	w := h.store.NewWriter(h.pace)
	defer w.Abort()
	share := math.Pow(h.rand.Float64(), 6)
	for _, key := range h.keys {
		if h.rand.Float64() < share {
			next.values[key] = h.randomValue()
			_ = w.Put(key, next.values[key].data, next.values[key].expiresAt) // Commit repeats the error
			if h.rand.IntN(40) == 0 {
				h.pace()
			}
		}
	}
	if h.rand.IntN(12) == 0 {
		return
	}
	if err := w.Commit(next.meta); err != nil {
		h.expectInjected(err)
		h.unsure = append(h.unsure, next)
		return
	}
	h.model, h.unsure = next, nil
}

func (h *history) compact() {
	if h.compacting {
		return
	}
	h.compacting = true
	h.expectInjected(h.store.Compact(h.now, h.pace))
	h.compacting = false
}

func (h *history) expectInjected(err error) {
	if err != nil && !slices.ContainsFunc(injectedErrors, func(injected error) bool { return errors.Is(err, injected) }) {
		h.Fatal(err)
	}
}

func (h *history) verifyCurrent() {
	v := h.store.Current()
	defer v.Release()
	h.verify(v, h.model)
}

// verify checks Scan against the model, and every other way to read against Scan.
func (h *history) verify(v *Version, want model) {
	if !bytes.Equal(v.Meta(), want.meta) {
		h.Fatalf("meta is %q, want %q", v.Meta(), want.meta)
	}
	scanned := map[event.Hash][]byte{}
	var order []event.Hash
	must.Succeed(h, v.Scan(func(key event.Hash, value []byte) error {
		scanned[key], order = bytes.Clone(value), append(order, key)
		return nil
	}))
	if !slices.IsSortedFunc(order, compareKeys) || len(order) != len(scanned) {
		h.Fatal("Scan isn't strictly ascending")
	}
	sorted := v.NewSortedReader()
	readers := []func(event.Hash, []byte) ([]byte, bool, error){v.Get, v.GetCached, sorted.Get}
	for _, key := range h.keys {
		value, found := scanned[key]
		wanted, put := want.values[key]
		if found && (!put || !bytes.Equal(value, wanted.data)) || !found && put && wanted.expiresAt > h.now {
			h.Fatalf("Scan gives %v %d bytes (found: %v), want %d (put: %v)", key, len(value), found, len(wanted.data), put)
		}
		prefetchAll(v, key)
		way := h.rand.IntN(len(readers))
		got, gotFound, err := readers[way](key, nil)
		if way == 1 && errors.Is(err, vfs.ErrWouldBlock) {
			continue
		}
		if err != nil || gotFound != found || !bytes.Equal(got, value) {
			h.Fatalf("reader %d gives %v %d bytes, %v, %v; Scan gave %d bytes, %v",
				way, key, len(got), gotFound, err, len(value), found)
		}
	}
}
