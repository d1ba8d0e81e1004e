package coldstore

import (
	"cmp"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"example.com/velocity/internal/disk/vfs"
)

// ErrClosed is returned by a write or compaction that outlives its store.
var ErrClosed = errors.New("the cold store is closed")

// Config says where a store lives.
type Config struct {
	FS    vfs.FS
	Dir   string // the store's own folder
	Cache *Cache // nil for none
}

// A Store is safe for concurrent use. Current, NeedsCompaction and Stats never wait; the other calls may.
type Store struct {
	fs    vfs.FS
	dir   string
	cache *storeCache

	current                      atomic.Pointer[Version]
	retired                      atomic.Pointer[[]*segment] // removed files that are still open
	lastSegmentID                atomic.Uint64
	writing, compacting, closed  atomic.Bool
	commitBytes, compactionBytes atomic.Int64

	mu          sync.Mutex // orders changes to the manifest, current and retired
	hasManifest bool
}

// Stats describes a store's current version, and what it has written since Open.
type Stats struct {
	Segments        int
	Entries         int64 // in all segments, shadowed and expired ones too
	Keys            int64 // an estimate of the distinct keys among them; all of them until their filters are loaded
	DiskBytes       int64
	MemoryBytes     int64 // filters and indexes; the Cache reports its own
	CommitBytes     int64
	CompactionBytes int64
}

// Open opens the store in cfg.Dir, or makes an empty one. It reads only the manifest and the segments' footers.
// Reads load the filters that they need, and Compact loads the rest.
func Open(cfg Config) (*Store, error) {
	if err := cfg.FS.MkdirAll(cfg.Dir); err != nil {
		return nil, err
	}
	names, err := cfg.FS.List(cfg.Dir)
	if err != nil {
		return nil, err
	}
	s := &Store{fs: cfg.FS, dir: cfg.Dir, hasManifest: slices.Contains(names, manifestName)}
	s.retired.Store(new([]*segment))
	first := new(Version)
	if s.hasManifest {
		if first.manifest, err = s.load(); err != nil {
			return nil, err
		}
	}
	s.cache = cmp.Or(cfg.Cache, NewCache(0)).join()
	first.loaded = len(first.segments) == 0
	s.publish(first)
	if err := s.removeLeftovers(names); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Store) manifestPath() string { return filepath.Join(s.dir, manifestName) }

func (s *Store) load() (manifest, error) {
	// A process that was killed may have renamed the manifest without making that durable.
	if err := s.fs.SyncDir(s.dir); err != nil {
		return manifest{}, err
	}
	data, err := vfs.ReadChecked(s.fs, s.manifestPath())
	if err != nil {
		return manifest{}, err
	}
	m, err := decodeManifest(data, s.dir)
	if err != nil {
		return manifest{}, err
	}
	for i, seg := range m.segments {
		if err := seg.open(s.fs); err != nil {
			return manifest{}, errors.Join(err, closeAll(m.segments[:i]))
		}
		s.lastSegmentID.Store(max(s.lastSegmentID.Load(), seg.id))
	}
	return m, nil
}

// removeLeftovers removes the files of interrupted commits and compactions.
func (s *Store) removeLeftovers(names []string) error {
	segments := s.current.Load().segments
	for _, name := range names {
		path := filepath.Join(s.dir, name)
		if !strings.HasSuffix(name, segmentSuffix) || slices.ContainsFunc(segments, func(seg *segment) bool {
			return seg.path == path
		}) {
			continue
		}
		if !s.hasManifest {
			return vfs.Damaged(s.manifestPath(), "missing")
		}
		if err := s.fs.Remove(path); err != nil {
			return err
		}
	}
	return nil
}

// createFile writes a manifest before the first segment, so that segments without one always mean damage.
func (s *Store) createFile(path string) (vfs.File, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed.Load() {
		return nil, ErrClosed
	}
	if !s.hasManifest {
		if err := s.saveLocked(manifest{}); err != nil {
			return nil, err
		}
	}
	f, err := s.fs.Create(path)
	if err == nil {
		f.ExpectRandomReads()
	}
	return f, err
}

func (s *Store) saveLocked(m manifest) error {
	if s.closed.Load() {
		return ErrClosed
	}
	if err := vfs.WriteAtomic(s.fs, s.manifestPath(), m.encode()); err != nil {
		return err
	}
	s.hasManifest = true
	return nil
}

// install makes an edited copy of the current version durable and current. It takes over the added segments.
func (s *Store) install(added []*segment, edit func(next *Version)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.current.Load()
	next := old.successor()
	edit(next)
	if err := s.saveLocked(next.manifest); err != nil {
		return errors.Join(err, closeAll(added)) // the files stay: the new manifest may have reached the disk
	}
	s.publish(next)
	old.Release()

	retired := slices.Clone(*s.retired.Load())
	for _, seg := range old.segments {
		if !slices.Contains(next.segments, seg) {
			_ = s.fs.Remove(seg.path) // if this fails, the next Open removes it
			retired = append(retired, seg)
		}
	}
	s.retired.Store(&retired)
	return nil
}

// successor returns an unpublished copy.
func (v *Version) successor() *Version {
	return &Version{manifest: v.manifest, presence: v.presence, commit: v.commit, horizon: v.horizon, loaded: v.loaded}
}

// revise is install for an edit that changes nothing on disk.
func (s *Store) revise(edit func(next *Version)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.current.Load()
	next := old.successor()
	edit(next)
	s.publish(next)
	old.Release()
}

func (s *Store) publish(v *Version) {
	for _, seg := range v.segments {
		seg.versions.Add(1)
	}
	v.cache, v.router = s.cache, newRouter(v.segments)
	v.keys = int64(v.entries(0, len(v.segments)))
	if v.loaded {
		v.census = v.takeCensus()
		v.keys = int64(v.survivors(0, len(v.segments), 0))
	}
	v.holders.Store(1)
	s.current.Store(v)
}

// Current returns the newest version. The caller must release it.
func (s *Store) Current() *Version {
	for {
		v := s.current.Load()
		if n := v.holders.Load(); n > 0 && v.holders.CompareAndSwap(n, n+1) {
			return v
		}
	}
}

// Stats returns the store's figures.
func (s *Store) Stats() Stats {
	v := s.current.Load()
	stats := Stats{
		Segments:        len(v.segments),
		Keys:            v.keys,
		MemoryBytes:     v.presence.bytes(),
		DiskBytes:       totalSize(v.segments),
		CommitBytes:     s.commitBytes.Load(),
		CompactionBytes: s.compactionBytes.Load(),
	}
	for _, seg := range v.segments {
		stats.Entries += seg.entries
		stats.MemoryBytes += seg.memory()
	}
	return stats
}

// Close closes every file, also those of unreleased versions. A running writer or compaction soon fails.
func (s *Store) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed.Swap(true) {
		return nil
	}
	s.cache.shared.leave(s.cache)
	return errors.Join(closeAll(s.current.Load().segments), closeAll(*s.retired.Swap(new([]*segment))))
}

func closeAll(segments []*segment) (err error) {
	for _, seg := range segments {
		err = errors.Join(err, seg.file.Close())
	}
	return err
}

func totalSize(segments []*segment) (bytes int64) {
	for _, seg := range segments {
		bytes += seg.size()
	}
	return bytes
}
