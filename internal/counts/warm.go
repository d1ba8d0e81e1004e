package counts

import (
	"unsafe"

	"example.com/velocity/internal/counts/batch"
	"example.com/velocity/internal/counts/inline"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/machine/prefetch"
)

// Nothing of a key is in the CPU's cache when it is needed, so its cost is mostly a chain of misses. Following many
// chains side by side costs little more than following one. Nothing in this file changes a count.

// targets are the views as those who don't hold the lock see them. They may be out of date, or even freed.
type targets struct {
	older, current *inline.Generation
	batch          *batch.Version
}

func (s *Store) publishTargets() {
	t := &targets{current: s.current().inline, batch: s.batch}
	if len(s.generations) > 1 {
		t.older = s.generations[0].inline
	}
	s.targets.Store(t)
}

// PrefetchHead lists the store's own fields that requests read and log entries change. It needs no lock.
func (s *Store) PrefetchHead(lines *prefetch.List) {
	lines.Write(prefetch.Address(s) + unsafe.Offsetof(s.held))
	lines.ReadAll(prefetch.Address(s), unsafe.Offsetof(s.closed))
	s.targets.Load().current.PrefetchHead(lines)
}

// Locate lists a key's pending cell, and the lines that Prefetch and PrefetchApply read. It needs no lock.
func (s *Store) Locate(lines *prefetch.List, key event.Hash) {
	t := s.targets.Load()
	lines.Write(s.pending.Home(key))
	t.current.PrefetchPart(lines, key)
	if t.older != nil {
		t.older.PrefetchPart(lines, key)
	}
}

// Prefetch follows Locate, and lists the first line of each view, which is all that a request for a new key touches.
// It needs no lock, so it can be done for the keys of many shards at once.
func (s *Store) Prefetch(lines *prefetch.List, key event.Hash, reading bool) {
	t := s.targets.Load()
	lines.Read(t.current.Home(key))
	if t.older != nil {
		lines.Read(t.older.Home(key))
	}
	if reading {
		t.batch.Prefetch(lines, key)
	}
}

// PrefetchEntry lists where a log entry with so many keys will go.
func (s *Store) PrefetchEntry(lines *prefetch.List, keys int) {
	s.current().inline.PrefetchTail(lines, keys)
}

// PrefetchApply is Prefetch for a key that will be applied.
func (s *Store) PrefetchApply(lines *prefetch.List, key event.Hash) {
	s.current().inline.PrefetchAddKey(lines, key)
	if len(s.generations) > 1 {
		lines.Read(s.generations[0].inline.Home(key))
	}
}

// A Warmer follows the chains of prefetched keys further, under the lock. Add the keys, and then call Finish.
type Warmer struct {
	Store    *Store
	Applying bool // as opposed to holding and reading

	lines prefetch.List
	count int
	keys  [16]warmedKey // those whose chains go on
}

type warmedKey struct {
	liveKey
	key            event.Hash
	fact           *feature.Fact
	queued, stored bool
}

// Add takes a key one step along. Only one that it is reading needs the batch view.
func (w *Warmer) Add(family *feature.Family, key event.Hash, fact *feature.Fact, reading bool) {
	s, k := w.Store, &w.keys[w.count]
	k.refs = [len(k.refs)]inline.KeyRef{}
	for i, g := range s.generations {
		k.refs[i] = g.inline.PrefetchKey(&w.lines, key)
	}
	k.queued, k.stored = s.pending.PrefetchQueue(&w.lines, key), reading && s.batch.PrefetchSlot(&w.lines, key)
	if k.absent() && !k.queued && !k.stored {
		return
	}
	k.family, k.key, k.fact = family, key, fact
	w.count++
	if w.count == len(w.keys) {
		w.Finish()
	}
}

// Finish takes the keys along the rest of the way.
func (w *Warmer) Finish() {
	if w.count == 0 {
		return
	}
	keys := w.keys[:w.count]
	w.count = 0
	w.lines.Issue()
	for i := range keys {
		w.secondStep(&keys[i])
	}
	w.lines.Issue()
	for i := range keys {
		w.thirdStep(&keys[i])
	}
	w.lines.Issue()
}

func (w *Warmer) secondStep(k *warmedKey) {
	s := w.Store
	for i, g := range s.generations {
		if k.refs[i] != 0 {
			g.inline.PrefetchCopies(&w.lines, k.refs[i], k.fact)
		}
	}
	if k.stored {
		s.batch.PrefetchValue(&w.lines, k.key)
		if s.busy(&k.liveKey) { // and so probably large
			s.batch.PrefetchProbe(&w.lines, k.family, k.key, k.fact)
		}
	}
}

func (w *Warmer) thirdStep(k *warmedKey) {
	s := w.Store
	if k.queued {
		s.pending.PrefetchHeld(&w.lines, k.key)
	}
	if ref := k.refs[len(s.generations)-1]; ref != 0 && w.Applying {
		s.current().inline.PrefetchBuckets(&w.lines, ref, k.fact)
	}
}
