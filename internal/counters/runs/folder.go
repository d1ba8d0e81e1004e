package runs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/invariant"
	"example.com/velocity/internal/storage/space"
	"example.com/velocity/internal/storage/vfs"
)

// The manifest is its version, its Mark, Amended, what it says of the id files and of the base, and for each run its number,
// its checksum, and whether it is exact.
const (
	manifestName = "manifest"
	// Manifests before this version don't say which erasures their runs are counted with.
	leastVersion = 6
	// IDFileSuffix ends the names of the id files, which Open leaves to their owner.
	IDFileSuffix = ".ids"
)

// A Folder holds the runs of one replica. It is safe for concurrent use.
type Folder struct {
	FS vfs.FS
	// Paced returns the file system for bulk work.
	Paced func(host.Priority) vfs.FS
	Dir   string
	Host  host.Host
	Space *space.Gauge
	// Mark is a hash of the runs that the manifest lists. In one from an earlier release, it is a random number.
	Mark uint64
	// Announce, if set, is called before a manifest is written, with its mark, and the mark and reach of the one before.
	// Without it the mark stays as it is.
	Announce func(files vfs.FS, next, former, formerThrough uint64) error
	// IDs is what the manifest that Open found says of the id files.
	IDs []byte
	// Amended is how many tombstones that manifest's exact runs are counted with.
	Amended int
	// Outdated says that Open removed the runs of an earlier release, which counted by other rules.
	Outdated bool
	Filters  FilterRoom

	lastNumber atomic.Uint64
	open       atomic.Int64
	spares     spares
	held       heldBytes
	leftovers  leftovers
}

func (f *Folder) pathOf(number uint64) string {
	return filepath.Join(f.Dir, fmt.Sprintf("%012d.run", number))
}

func (f *Folder) missing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", vfs.ErrDamaged, err)
	}
	return err
}

// Open returns the published runs, retained once, and removes every other file. It reads no filter: see Set.FillFilters. It blocks.
func (f *Folder) Open() (set Set, err error) {
	defer func() {
		if err != nil {
			set.Release()
			set = nil
		}
	}()
	if err := f.FS.MkdirAll(f.Dir); err != nil {
		return nil, err
	}
	path := filepath.Join(f.Dir, manifestName)
	kept := []string{path}
	manifest, err := vfs.ReadChecked(f.FS, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	in := codec.NewReader(manifest)
	format := in.Uvarint()
	if format > uint64(version.Newest().RunManifest) {
		return nil, vfs.Damaged(path, "it is of a later version")
	}
	f.Outdated = manifest != nil && format < leastVersion
	if f.Outdated {
		in, kept = codec.NewReader(nil), nil
	}
	f.Mark, f.Amended, f.IDs = in.Uvarint(), int(in.Uvarint()), in.Bytes()
	set, err = f.openBase(in.Bytes())
	if err != nil {
		return set, err
	}
	for in.Len() > 0 {
		r, err := f.openNamed(&in, 1)
		if err != nil {
			return set, err
		}
		r.Exact, set = in.Bool(), append(set, r)
	}
	for _, r := range set.files() { // only now is it known what all their filters want
		r.reserveFilters()
		kept = append(kept, r.path())
	}
	return set, f.RemoveStrays(func(path string) bool { return !slices.Contains(kept, path) && filepath.Ext(path) != IDFileSuffix })
}

// appendName appends what a manifest knows a file by.
func (r *Run) appendName(dst []byte) []byte {
	return binary.LittleEndian.AppendUint32(binary.AppendUvarint(dst, r.number), r.checksum)
}

// openNamed returns the file that a manifest names next, retained once, and without its filters.
func (f *Folder) openNamed(in *codec.Reader, stretch uint64) (*Run, error) {
	r := &Run{contents: &contents{folder: f, stretch: stretch, number: in.Uvarint(), checksum: in.Uint32()}}
	r.listed.Store(true)
	f.lastNumber.Store(max(f.lastNumber.Load(), r.number))
	if err := r.open(); err != nil {
		return nil, f.missing(err)
	}
	if err := vfs.With(f.Paced(host.Stream), r.path(), r.loadFooter); err != nil {
		Set{r}.Release()
		return nil, err
	}
	return r, nil
}

func (r *Run) open() (err error) {
	if r.file, err = r.openOn(r.folder.FS); err == nil {
		r.file.ExpectRandomReads()
		r.users.Store(1)
		r.folder.open.Add(1)
	}
	return err
}

func (r *Run) openOn(files vfs.FS) (vfs.File, error) {
	if r.IsHeld() {
		return r.held, nil
	}
	return files.Open(r.path())
}

// list returns what a manifest has after its mark.
func (s Set) list(amended int, ids []byte) []byte {
	b, later := s.split()
	list := codec.AppendBytes(codec.AppendBytes(codec.AppendUvarints(nil, uint64(amended)), ids), b.appendTo(nil))
	for _, r := range later {
		list = codec.AppendBool(r.appendName(list), r.Exact)
	}
	return list
}

// Publish makes next the runs that Open returns, with its Amended and IDs, in one step. None may be held.
// The other runs go once nothing retains them. It blocks.
func (f *Folder) Publish(former, next Set, amended int, ids []byte) error {
	list, kept := next.list(amended, ids), map[*contents]bool{}
	for _, r := range next.files() {
		invariant.Check(!r.IsHeld(), "a manifest names a run that is only in RAM")
		r.listed.Store(true) // a failure may leave either manifest
		kept[r.contents] = true
	}
	files := f.Paced(host.Stream)
	if err := files.SyncDir(f.Dir); err != nil {
		return err
	}
	mark := f.Mark
	if f.Announce != nil {
		mark = markOf(list)
		if err := f.Announce(files, mark, f.Mark, former.Through()); err != nil {
			return err
		}
	}
	if err := (Manifest{mark, list}).Write(files, f.Dir); err != nil {
		return err
	}
	f.Mark = mark
	for _, r := range former.files() {
		r.listed.Store(kept[r.contents])
	}
	return nil
}

func (f *Folder) retire(r *Run) {
	if r.base != nil {
		r.base.files.Release()
		return
	}
	f.Host.Go(host.Stream, func() {
		r.freeFilters()
		linked := r.file.HasMoreNamesThan(1) // such as a backup's, which a new run mustn't overwrite
		_ = r.file.Close()                   // it was only read
		if r.IsHeld() {
			r.held.free()
		} else if !r.listed.Load() {
			f.Recycle(r.path(), r.size, linked)
		}
		f.open.Add(-1)
	})
}

// Recycle takes a closed file that no manifest names, as a spare or to remove. One with a hard link is never a spare. It blocks.
func (f *Folder) Recycle(path string, size int64, linked bool) {
	f.open.Add(1)
	if !linked {
		path = f.spares.keep(spare{path, size})
	}
	if path != "" {
		f.remove(path)
	}
}

func (f *Folder) remove(path string) {
	f.discard(f.Paced(host.Stream), path)
	f.open.Add(-1)
}

// NoteOpen takes 1 when an id file has been opened, and -1 when it has been closed.
func (f *Folder) NoteOpen(change int64) { f.open.Add(change) }

// Files counts the runs and id files that are in use, or being removed.
func (f *Folder) Files() int { return int(f.open.Load()) - f.spares.count() }
