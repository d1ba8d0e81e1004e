package coldstore

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"example.com/velocity/internal/event"
)

// MaxValueSize is the longest value that Put takes.
const MaxValueSize = 64 << 20

var (
	errSecondWriter = errors.New("the cold store already has a writer")
	errAborted      = errors.New("the cold store writer was aborted")
	errCommitted    = errors.New("the cold store writer has committed")
)

// A Writer builds one commit. Its calls block, and it is not safe for concurrent use.
// After an error, every call returns that error and the store is as if Abort had been called.
type Writer struct {
	store   *Store
	builder *builder // nil once the writer has ended
	commit  uint32
	writes  []cacheWrite // of the open block
	last    event.Hash
	err     error
}

// NewWriter starts a commit, which must end in Commit or Abort before the next starts.
// It calls pace, unless nil, after each small piece of work, so that the caller can yield the CPU and the disk.
func (s *Store) NewWriter(pace func()) *Writer {
	if !s.writing.CompareAndSwap(false, true) {
		return &Writer{err: errSecondWriter}
	}
	pace = orNothing(pace)
	s.cache.tidy(pace)
	return &Writer{store: s, builder: newBuilder(s, pace), commit: s.cache.beginCommit()}
}

// Put sets a key's value, and copies it. Keys must be strictly ascending.
// From expiresAt on, in Unix milliseconds, compaction may drop the key; until it does, reads return it.
func (w *Writer) Put(key event.Hash, value []byte, expiresAt int64) error {
	return w.put(key, value, expiresAt, false)
}

// PutRare is Put for a key that will probably never be read, which the cache then passes over.
// The store must not have the key: a value of it that is cached would stay.
func (w *Writer) PutRare(key event.Hash, value []byte, expiresAt int64) error {
	return w.put(key, value, expiresAt, true)
}

func (w *Writer) put(key event.Hash, value []byte, expiresAt int64, rare bool) error {
	switch {
	case w.err != nil:
		return w.err
	case w.builder.seg.entries > 0 && !w.last.Less(key):
		return w.end(fmt.Errorf("cold store key %v is not above %v, the one before it", key, w.last))
	case len(value) > MaxValueSize:
		return w.end(fmt.Errorf("a cold store value of %d bytes is over the limit of %d", len(value), MaxValueSize))
	}
	e := entry{key, expiryAt(expiresAt), value}
	if w.builder.blockEndsBefore(&e) {
		w.writeThrough()
	}
	if err := w.builder.add(&e); err != nil {
		return w.end(err)
	}
	w.last = key
	if !rare {
		b := w.builder
		e.value = b.pending[len(b.pending)-len(value):]
		w.writes = append(w.writes, cacheWrite{e, b.digests[len(b.digests)-1]})
	}
	return nil
}

// writeThrough updates the cache with the open block.
func (w *Writer) writeThrough() {
	w.store.cache.writeThrough(w.writes, w.commit, w.last)
	w.writes = w.writes[:0]
}

// Commit makes the values and meta durable and current in one step.
// After an error, a reopened store has either all of the commit or none of it.
func (w *Writer) Commit(meta []byte) error {
	if w.err != nil {
		return w.err
	}
	w.writeThrough()
	added, err := w.builder.finish()
	presence := w.store.current.Load().presence
	if err == nil {
		err = presence.add(added, w.builder.pace)
	}
	if err == nil {
		err = w.store.install(added, func(next *Version) {
			next.segments, next.meta = slices.Concat(added, next.segments), bytes.Clone(meta)
			next.commit, next.presence = w.commit, presence // one that was built meanwhile lacks these keys
		})
	} else {
		err = errors.Join(err, closeAll(added))
	}
	if err != nil {
		return w.end(err)
	}
	w.store.commitBytes.Add(totalSize(added))
	_ = w.end(errCommitted)
	return nil
}

// Abort drops what was put. After Commit it does nothing, so it can be deferred.
func (w *Writer) Abort() {
	if w.err == nil {
		_ = w.end(errAborted)
	}
}

func (w *Writer) end(cause error) error {
	w.builder.discard()
	w.builder, w.err = nil, cause
	w.store.cache.endCommit(errors.Is(cause, errCommitted))
	w.store.writing.Store(false)
	return cause
}
