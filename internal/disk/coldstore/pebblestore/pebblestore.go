// Package pebblestore is the cold store's interface on Pebble, built to measure the two against each other.
//
// It gives Pebble its best case: commits are ingested as whole tables, so there is no log and no memtable.
// Two parts of the interface have no counterpart. Pebble has no read that refuses to wait, and no hook
// to drop values in a compaction, so expiry is stored but would need a sweep of its own.
package pebblestore

import (
	"context"
	"encoding/binary"
	"errors"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/velocity/internal/event"
)

const expirySize = 4

// metaKey sorts after every hash.
var metaKey = []byte("\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xffmeta")

// A Store is one Pebble database.
type Store struct {
	db      *pebble.DB
	dir     string
	options *pebble.Options
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// Open opens or creates a store. Its filters and indexes live in the cache, beside the data.
func Open(dir string, cacheBytes int64, blockSize, level0Threshold int) (*Store, error) {
	options := &pebble.Options{
		CacheSize: cacheBytes, DisableWAL: true, BytesPerSync: 128 << 10, FormatMajorVersion: pebble.FormatNewest,
		L0CompactionThreshold: level0Threshold, L0StopWritesThreshold: 1000, Logger: quietLogger{pebble.DefaultLogger},
		MemTableSize: 256 << 10,
	}
	for i := range options.Levels {
		options.Levels[i] = pebble.LevelOptions{
			BlockSize: blockSize, IndexBlockSize: 32 << 10, FilterPolicy: bloom.FilterPolicy(16),
			Compression: func() *sstable.CompressionProfile { return sstable.NoCompression },
		}
	}
	options.EnsureDefaults()
	db, err := pebble.Open(dir, options)
	return &Store{db, dir, options}, err
}

// Close closes the database.
func (s *Store) Close() error { return s.db.Close() }

// Compact waits until Pebble's own compactions have nothing left to do.
func (s *Store) Compact() {
	for s.db.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(2 * time.Millisecond)
	}
}

// MemoryBytes returns the size of the filters and indexes, which must be cached for a key to cost one read.
func (s *Store) MemoryBytes() (bytes int64, err error) {
	levels, err := s.db.SSTables(pebble.WithProperties())
	for _, tables := range levels {
		for _, table := range tables {
			bytes += int64(table.Properties.FilterSize + table.Properties.IndexSize)
		}
	}
	return bytes, err
}

// A Version is a snapshot.
type Version struct{ snapshot *pebble.Snapshot }

// Current returns the newest version.
func (s *Store) Current() *Version { return &Version{s.db.NewSnapshot()} }

// Release ends the use of the version.
func (v *Version) Release() { _ = v.snapshot.Close() }

// Meta returns what the last commit was given.
func (v *Version) Meta() ([]byte, error) {
	meta, _, err := v.get(metaKey, 0, nil)
	return meta, err
}

// Get copies key's value to buf.
func (v *Version) Get(key event.Hash, buf []byte) (value []byte, found bool, err error) {
	return v.get(key.Append(buf[:0]), expirySize, buf)
}

func (v *Version) get(key []byte, skip int, buf []byte) ([]byte, bool, error) {
	value, closer, err := v.snapshot.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return buf[:0], false, nil
	} else if err != nil {
		return nil, false, err
	}
	return append(buf[:0], value[skip:]...), true, closer.Close()
}

// Scan visits each key's newest value in ascending order.
func (v *Version) Scan(visit func(key event.Hash, value []byte) error) error {
	it, err := v.snapshot.NewIter(&pebble.IterOptions{UpperBound: metaKey})
	if err != nil {
		return err
	}
	for more := it.First(); more && err == nil; more = it.Next() {
		err = visit(event.ReadHash(it.Key()), it.Value()[expirySize:])
	}
	return errors.Join(err, it.Close())
}

// A Writer builds one commit.
type Writer struct {
	store   *Store
	table   *sstable.Writer
	scratch []byte
	err     error
}

func (s *Store) path(name string) string { return filepath.Join(s.dir, name+".ingest") }

func (s *Store) newTable(name string) (*sstable.Writer, error) {
	f, err := vfs.Default.Create(s.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	f = vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: s.options.BytesPerSync})
	return sstable.NewWriter(objstorageprovider.NewFileWritable(f), s.options.MakeWriterOptions(0, s.db.TableFormat())), nil
}

// NewWriter starts a commit.
func (s *Store) NewWriter() *Writer {
	w := &Writer{store: s}
	w.table, w.err = s.newTable("values")
	return w
}

// Put sets a key's value. Keys must ascend.
func (w *Writer) Put(key event.Hash, value []byte, expiresAt int64) error {
	if w.err == nil {
		w.scratch = append(binary.LittleEndian.AppendUint32(key.Append(w.scratch[:0]), uint32(expiresAt/1000)), value...)
		w.err = w.table.Set(w.scratch[:event.HashSize], w.scratch[event.HashSize:])
	}
	return w.err
}

// Commit ingests the values and meta in one atomic step. Meta has a table of its own, so as not to widen the other.
func (w *Writer) Commit(meta []byte) error {
	if w.err != nil {
		return w.err
	}
	table, err := w.store.newTable("meta")
	if err != nil {
		return err
	}
	if err := errors.Join(table.Set(metaKey, meta), table.Close(), w.table.Close()); err != nil {
		return err
	}
	return w.store.db.Ingest(context.Background(), []string{w.store.path("values"), w.store.path("meta")})
}
