package files

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"example.com/velocity/internal/counters"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/entry/columns"
	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/storage/tombstones"
	"example.com/velocity/internal/storage/vfs"
)

// A Copy lists all that a replica needs of a peer's files to go on from one of its entries: those of the log, then that
// of the tombstones, and then the counters'.
type Copy struct {
	Log        *shardlog.Loan
	Tombstones vfs.Listed
	Runs       runs.Manifest
	Counters   []vfs.Listed
	// Swept is the peer's SweptFile, and empty without one.
	Swept []byte

	logFiles []vfs.Listed
	// Dir is where the files are gathered.
	Dir string
}

// Append is the inverse of ReadCopy.
func (c *Copy) Append(dst []byte) []byte {
	dst = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(dst, c.Log.Encode()), c.Swept), c.Runs.List)
	dst = codec.AppendUvarints(dst, c.Runs.Mark, c.Tombstones.ID, uint64(c.Tombstones.Size), uint64(len(c.Counters)))
	for _, f := range c.Counters {
		dst = codec.AppendUvarints(codec.AppendBytes(dst, []byte(f.Name)), f.ID, uint64(f.Size))
	}
	return dst
}

// ReadCopy fails the reader if that is malformed.
func ReadCopy(r *codec.Reader) *Copy {
	log, err := shardlog.DecodeLoan(bytes.Clone(r.Bytes()))
	if err != nil {
		r.Fail()
	}
	c := &Copy{Log: log, Swept: bytes.Clone(r.Bytes()), Runs: runs.Manifest{List: bytes.Clone(r.Bytes()), Mark: r.Uvarint()}}
	c.Tombstones = vfs.Listed{ID: r.Uvarint(), Size: int64(r.Uvarint())}
	for range r.Count() {
		f := vfs.Listed{Name: string(r.Bytes()), ID: r.Uvarint(), Size: int64(r.Uvarint())}
		if f.Name != filepath.Base(f.Name) || f.Size <= 0 {
			r.Fail()
		}
		c.Counters = append(c.Counters, f)
	}
	return c.Numbered()
}

// Numbered must come before the methods that take a file's number.
func (c *Copy) Numbered() *Copy {
	c.logFiles, c.Tombstones.Name = c.Log.Files(), tombstonesFile
	return c
}

// Len returns the number of files.
func (c *Copy) Len() int { return len(c.logFiles) + 1 + len(c.Counters) }

// IsTombstones reports whether a file is that of the tombstones.
func (c *Copy) IsTombstones(i int) bool { return i == len(c.logFiles) }

// File returns one by its number, and what damage in it is a fault of.
func (c *Copy) File(i int) (vfs.Listed, Fault) {
	switch {
	case i < len(c.logFiles):
		return c.logFiles[i], LogFault
	case c.IsTombstones(i):
		return c.Tombstones, LogFault
	}
	return c.Counters[i-len(c.logFiles)-1], ViewsFault
}

// PathOf returns where a whole, checked and durable copy of a file lies.
func (c *Copy) PathOf(i int) string {
	f, _ := c.File(i)
	return filepath.Join(c.Dir, fmt.Sprintf("%s-%x-%x", f.Name, f.ID, f.Size))
}

// LentPath returns where the lender has a file.
func (s *Set) LentPath(c *Copy, i int) string {
	f, kind := c.File(i)
	if kind == ViewsFault {
		return filepath.Join(s.RunsPath(), f.Name)
	}
	return filepath.Join(s.Path(LogFolder), f.Name)
}

// LentThrough returns a file system in which a file's LentPath opens all of it.
func (s *Set) LentThrough(c *Copy, i int) vfs.FS {
	if i < len(c.logFiles) {
		return c.Log.Through(s.FS, i)
	}
	return s.FS
}

// Check reads a file of a copy, at some path, and returns vfs.ErrDamaged if it has a wrong checksum. It blocks.
func (s *Set) Check(c *Copy, i int, path string) error {
	files, pace := s.Scheduled(host.Stream), func() { s.Host.Pace(host.Stream) }
	switch f, kind := c.File(i); {
	case kind == ViewsFault:
		return vfs.With(files, path, func(file vfs.File) error { return counters.CheckFile(file, f, c.Runs, pace) })
	case c.IsTombstones(i):
		file := tombstones.File{FS: files, Path: path}
		_, err := file.Load(tombstones.Head{Filed: event.Place{Count: int(f.Size / event.TombstoneSize), Digest: f.ID}})
		return err
	}
	return c.Log.Check(files, path, i, columns.New(s.Hasher), pace)
}

// install changes nothing unless the copy goes on from the log. The views go first and come last, so a crash leaves at worst
// a log that must be counted.
func (s *Set) install(c *Copy, m *cluster.Map) error {
	if lastTerm, _ := s.Log.Term(s.Log.Last()); !c.Log.Extends(s.Log.Last(), lastTerm) {
		s.Logger.Info("not using a peer's files, since other entries came while the log was being closed")
		return nil
	}
	if err := s.repairFolders(Repair{DropViews: true}); err != nil {
		return err
	}
	if _, err := s.label(m); err != nil {
		return err
	}
	copies := make([]string, len(c.logFiles))
	for i := range copies {
		copies[i] = c.PathOf(i)
	}
	var err error
	if c.Tombstones.Size > 0 {
		if err = s.FS.Rename(c.PathOf(len(copies)), s.Tombstones.Path); err == nil {
			err = s.FS.SyncDir(s.Path(LogFolder))
		}
	}
	if err == nil {
		err = s.Log.Adopt(c.Log, copies)
	}
	if err == nil {
		err = s.installViews(c)
	}
	if err != nil {
		return err
	}
	return s.RemoveCopy()
}

func (s *Set) installViews(c *Copy) error {
	views := s.Path(ViewsFolder)
	err := s.FS.MkdirAll(s.RunsPath())
	if err == nil {
		err = vfs.WriteAtomic(s.FS, filepath.Join(views, copiedNote), nil)
	}
	for i := len(c.logFiles) + 1; i < c.Len() && err == nil; i++ {
		err = s.FS.Rename(c.PathOf(i), s.LentPath(c, i))
	}
	if err == nil {
		err = s.FS.SyncDir(s.RunsPath())
	}
	if err == nil {
		err = s.announce(s.FS, c.Runs.Mark, 0, 0)
	}
	if err == nil {
		err = c.Runs.Write(s.FS, s.RunsPath())
	}
	if err != nil || len(c.Swept) == 0 {
		return err
	}
	names, err := s.FS.List(s.Dir)
	if err != nil || slices.ContainsFunc(names, isLeftover) { // the peer's sweeps say nothing of those
		return err
	}
	return vfs.WriteAtomic(s.FS, filepath.Join(views, SweptFile), c.Swept)
}

// RemoveCopy removes whatever has been gathered. It blocks.
func (s *Set) RemoveCopy() error {
	if err := s.discard(CopyFolder); err != nil {
		return err
	}
	return s.FS.SyncDir(s.Dir)
}

// Gathered returns the peer whose files an earlier opening was copying, or zero. It blocks.
func (s *Set) Gathered() (from cluster.NodeID, exists bool, _ error) {
	names, err := s.FS.List(s.Path(CopyFolder))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, false, nil
	} else if errors.Is(err, vfs.ErrUnreadable) {
		return 0, false, s.RemoveCopy()
	}
	if len(names) > 0 {
		_, _ = fmt.Sscan(names[0], &from) // anything else is removed
	}
	return from, true, err
}

// CopyDir returns the Dir of a copy from a peer.
func (s *Set) CopyDir(from cluster.NodeID) string {
	return filepath.Join(s.Path(CopyFolder), fmt.Sprint(uint64(from)))
}
