package shardlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/frame"
	"example.com/velocity/internal/storage/vfs"
)

const (
	defaultFileSize = 32 << 20
	defaultFileSpan = time.Hour
	// oldestChecked bounds the sealed files whose size Open checks.
	oldestChecked = 64
)

// Open returns the log in a folder, or a new one if there is none. It cuts off an interrupted Append, and what it
// keeps is durable. A missing file, or damage in the manifest or the active file, gives vfs.ErrDamaged; damage
// inside an older file is found by the Scan or Seal that reads it.
func Open(fsys vfs.FS, dir string, options Options) (*Log, error) {
	options.FileSize = cmp.Or(options.FileSize, defaultFileSize)
	options.FileSpan = cmp.Or(options.FileSpan, defaultFileSpan)
	if options.Scheduled == nil {
		options.Scheduled = func(host.Priority) vfs.FS { return fsys }
	}
	l := &Log{fs: options.Scheduled(host.Urgent), plain: fsys, dir: dir, options: options}
	l.Archive.init(l)
	if err := l.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("open shard log: %w", err), l.Close())
	}
	return l, nil
}

func (l *Log) load() error {
	if err := l.fs.MkdirAll(l.dir); err != nil {
		return err
	}
	if err := l.fs.SyncDir(l.dir); err != nil {
		return err
	}
	names, err := l.fs.List(l.dir)
	if err != nil {
		return err
	}
	data, err := vfs.ReadChecked(l.fs, l.path(manifestName))
	if errors.Is(err, fs.ErrNotExist) {
		return l.create(names)
	}
	if err != nil {
		return err
	}
	v, version, err := decodeManifest(data)
	if errors.Is(err, errVersion) {
		return fmt.Errorf("%s: %w", l.dir, err)
	}
	if err != nil {
		return vfs.Damaged(l.path(manifestName), "%v", err)
	}
	if (v.packed > 0 || v.columns) && l.options.Codec == nil {
		return errNoCodec
	}
	if err := l.resume(v, names); err != nil || version >= versionWithSegments {
		return err
	}
	return l.roll(*l.view.Load()) // so that no file has batches of two versions
}

// create starts a log in a folder with no manifest. An earlier attempt may have left the first file, empty.
func (l *Log) create(names []string) error {
	leftover := file{number: 1}
	for _, name := range names {
		if isLogFile(name) && (name != leftover.name() || l.checkSize(&leftover) != nil) {
			return vfs.Damaged(l.path(manifestName), "missing")
		}
	}
	return l.startFile(view{terms: []termRun{{}}})
}

func isLogFile(name string) bool {
	return slices.Contains([]string{plainSuffix, sealedSuffix, segmentSuffix, joinedSuffix}, filepath.Ext(name))
}

func (l *Log) resume(v view, names []string) (err error) {
	strays, err := l.checkFiles(&v, names)
	if err != nil {
		return err
	}
	path := l.path(v.active.name())
	if err := vfs.With(l.plain, path, func(f vfs.File) error { return v.replayActive(f, path) }); err != nil {
		return err
	}
	if l.active, err = l.fs.Open(path); err != nil {
		return err
	}
	l.view.Store(&v)
	for _, name := range strays {
		if err := l.fs.RemoveAll(l.path(name)); err != nil {
			return err
		}
	}
	return nil
}

// checkFiles requires every file that the manifest lists, and returns the leftovers of interrupted changes.
func (l *Log) checkFiles(v *view, names []string) (strays []string, err error) {
	unlisted := make(map[string]bool, len(names))
	for _, name := range names {
		unlisted[name] = true
	}
	for i := range len(v.full) + 1 {
		f := v.file(i)
		for _, name := range f.names() {
			if !unlisted[name] {
				return nil, vfs.Damaged(l.path(name), "missing")
			}
			delete(unlisted, name)
		}
		// A backup may have copied an unsealed file while it grew, or one of the oldest while it was expired.
		if i < len(v.full) && (!f.sealed || i < oldestChecked) {
			if err := l.checkSize(f); err != nil {
				return nil, err
			}
		}
	}
	for _, name := range names {
		if unlisted[name] && (isLogFile(name) || strings.HasSuffix(name, vfs.TempSuffix)) {
			strays = append(strays, name)
		}
	}
	return strays, nil
}

func (l *Log) checkSize(f *file) error {
	return l.withFile(l.fs, f, f.name(), func(handle vfs.File) error {
		size, err := handle.Size()
		if err == nil && size != f.size {
			return vfs.Damaged(l.path(f.name()), "has %d bytes, not %d", size, f.size)
		}
		return err
	})
}

// replayActive applies the active file's batches to the manifest's view, and cuts off what follows them.
// The manifest may already include some: applying them again, in order, ends in the same view.
func (v *view) replayActive(active vfs.File, path string) error {
	defer active.Evict()
	stored, err := vfs.Stored(active)
	if err != nil {
		return err
	}
	if err := v.replay(stored, path); err != nil {
		return err
	}
	if v.active.size == stored.Size() {
		return nil
	}
	if err := active.Truncate(v.active.size); err != nil {
		return err
	}
	return active.Sync()
}

// replay applies the contents of the active file. Frames are synced one at a time, so only the last can be torn:
// a hole before an intact frame is damage.
func (v *view) replay(file *io.SectionReader, path string) error {
	listedSize := v.active.size
	v.active.size = 0
	var b batch
	var unpacked []byte
	err := frame.EachPadded(file, v.active.salt, func(start, end int, body []byte) error {
		if int64(start) != v.active.size {
			return vfs.Damaged(path, "bad frame at offset %d", v.active.size)
		}
		if len(body) > 0 && isIndex(body[0]) { // left by an interrupted roll
			return nil
		}
		if err := b.decode(body, int64(start), &unpacked); err != nil {
			return vfs.Damaged(path, "%v", err)
		}
		if int64(start) >= listedSize && (b.seq != v.seq+1 || !v.continuedBy(b.entries)) {
			return vfs.Damaged(path, "frame at offset %d is out of order", start)
		}
		v.record(&b, int64(start), int64(end-start))
		return nil
	})
	if err == nil && (v.active.size < listedSize || !v.consistent()) {
		return vfs.Damaged(path, "has less than the manifest lists")
	}
	return err
}
