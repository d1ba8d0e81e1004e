// Package batch is the batch path: exact figures for a prefix of the shard log, worked out from the log on disk with
// their own deduplication, and stored as absolute values in a cold store.
//
// A small key's record is its copies. A large key's record is its buckets. Its copies are in pages, and each of its
// distinct members has an entry, so neither a read nor a recompute touches more of it than it needs.
// docs/formats/views.md has the layouts.
package batch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"strings"
	"sync/atomic"

	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/disk/coldstore"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/event"
)

const (
	formatVersion = 2
	pointerFile   = "batch"
	folderPrefix  = "batch-"

	// noHorizon is before any event, and far enough from the end of int64 for window arithmetic.
	noHorizon = math.MinInt64 / 4
)

// A View is the batch view's cold store. A rebuild makes a successor in a new folder, and then switches to it.
type View struct {
	*coldstore.Store

	disk   vfs.FS
	dir    string
	cache  *coldstore.Cache
	marker event.Marker
	number uint64
}

// Open opens the current view in dir, and removes what an unfinished rebuild left. If there is none in today's
// format, it makes an empty one.
func Open(disk vfs.FS, dir string, cache *coldstore.Cache, marker event.Marker) (*View, error) {
	if err := disk.MkdirAll(dir); err != nil {
		return nil, err
	}
	v := &View{disk: disk, dir: dir, cache: cache, marker: marker}
	pointer, err := vfs.ReadChecked(disk, filepath.Join(dir, pointerFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	v.number, _ = binary.Uvarint(pointer)
	names, err := disk.List(dir)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if path := filepath.Join(dir, name); strings.HasPrefix(name, folderPrefix) && path != v.folder() {
			if err := disk.RemoveAll(path); err != nil {
				return nil, err
			}
		}
	}
	return v.open()
}

func (v *View) folder() string { return filepath.Join(v.dir, fmt.Sprint(folderPrefix, v.number)) }

func (v *View) open() (_ *View, err error) {
	v.Store, err = coldstore.Open(coldstore.Config{FS: v.disk, Dir: v.folder(), Cache: v.cache})
	if errors.Is(err, coldstore.ErrOutdated) { // the replica applies its log again, into an empty view
		return v.replace()
	} else if err != nil {
		return nil, err
	}
	return v, nil
}

// Successor makes an empty view beside v. Open ignores it until Activate.
func (v *View) Successor() (*View, error) {
	next := &View{disk: v.disk, dir: v.dir, cache: v.cache, marker: v.marker, number: v.number + 1}
	if err := v.disk.RemoveAll(next.folder()); err != nil {
		return nil, err
	}
	return next.open()
}

// replace switches to an empty successor, and removes v's files.
func (v *View) replace() (*View, error) {
	next, err := v.Successor()
	if err != nil {
		return nil, err
	}
	if err := next.Activate(); err != nil {
		return nil, errors.Join(err, next.Close())
	}
	_ = v.disk.RemoveAll(v.folder()) // if this fails, the next Open removes it
	return next, nil
}

// Activate makes v the view that Open finds.
func (v *View) Activate() error {
	return vfs.WriteAtomic(v.disk, filepath.Join(v.dir, pointerFile), binary.AppendUvarint(nil, v.number))
}

// Destroy closes a view that isn't active, and removes its files.
func (v *View) Destroy() error { return errors.Join(v.Close(), v.disk.RemoveAll(v.folder())) }

// A Version is the view as of one recompute. It never changes, and is safe for concurrent use.
type Version struct {
	*coldstore.Version

	Position uint64 // the last log entry that it covers
	Horizon  int64  // it is exact for reads as of this moment or later

	marker event.Marker
	users  atomic.Int32
}

// Pin returns the newest version, which the caller must release.
func (v *View) Pin() (*Version, error) {
	pinned := &Version{Version: v.Current(), Horizon: noHorizon, marker: v.marker}
	if meta := pinned.Meta(); meta != nil {
		r := codec.NewReader(meta)
		version := r.Uvarint()
		pinned.Position, pinned.Horizon = r.Uvarint(), r.Varint()
		if version != formatVersion || r.Err() != nil {
			pinned.Version.Release()
			return nil, vfs.Damaged(v.folder(), "unknown batch view format %d", version)
		}
	}
	return pinned.Retain(), nil
}

func encodeMeta(position uint64, horizon int64) []byte {
	return binary.AppendVarint(codec.AppendUvarints(nil, formatVersion, position), horizon)
}

// Marker implements Source.
func (v *Version) Marker() event.Marker { return v.marker }

// Retain starts another use of a version that is still in use.
func (v *Version) Retain() *Version {
	v.users.Add(1)
	return v
}

// Release ends one use.
func (v *Version) Release() {
	if v.users.Add(-1) == 0 {
		v.Version.Release()
	}
}
