package files

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/storage/smallfile"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/transport/wire"
)

// keptName is that of the replica's folder, and a number.
var keptName = regexp.MustCompile(`^(control|\d+)\.\d+$`)

// Kept is the logs that a node's replicas have given up, and that may have the last copies of events.
type Kept struct {
	FS  vfs.FS
	Dir string

	changing sync.Mutex // held by the job that changes the folder
	numbered int        // so that a name which is still in use isn't given to another log
	paths    atomic.Pointer[[]string]
}

// ShardOfKept returns whose log one of the Paths was.
func ShardOfKept(path string) cluster.ShardID {
	name := filepath.Base(path)
	id, err := strconv.ParseUint(name[:len(name)-len(filepath.Ext(name))], 10, 16)
	if err != nil {
		return cluster.Control
	}
	return cluster.ShardID(id)
}

// OfControlShard reports that a kept log has maps and no events.
func OfControlShard(path string) bool { return ShardOfKept(path) == cluster.Control }

// Paths returns the logs' folders.
func (k *Kept) Paths() []string { return slices.Clone(*cmp.Or(k.paths.Load(), new([]string))) }

// Clean counts the map's tombstones, from the oldest, whose identifiers are in none of the logs.
func (k *Kept) Clean(m *cluster.Map) int {
	if len(slices.DeleteFunc(k.Paths(), OfControlShard)) > 0 {
		return 0
	}
	return m.Tombstones.Len()
}

// Load finds the logs. It blocks, and must first come before any replica starts.
func (k *Kept) Load() error {
	k.changing.Lock()
	defer k.changing.Unlock()
	return k.load()
}

func (k *Kept) load() error {
	names, err := k.FS.List(k.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var paths []string
	for _, name := range names {
		if keptName.MatchString(name) {
			paths = append(paths, filepath.Join(k.Dir, name))
		}
	}
	k.paths.Store(&paths)
	return nil
}

// HasDiverged reports whether one of the logs has entries that its shard went on without, and that no accepted risk dates. It blocks.
func (k *Kept) HasDiverged(path string) (bool, error) {
	names, err := k.FS.List(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return slices.Contains(names, divergedNote), err
}

// Remove deletes one of the logs. It blocks.
func (k *Kept) Remove(path string) error {
	k.changing.Lock()
	defer k.changing.Unlock()
	if err := k.FS.RemoveAll(path); err != nil {
		return err
	}
	if err := k.FS.SyncDir(k.Dir); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return k.load()
}

// UnloggedFile lies in a kept log's folder, and has the rows that its replica had yet to log.
const UnloggedFile = "unlogged"

// keptWritesFile stays in the replica's folder, and has the IDs of KeptWrites.
const keptWritesFile = "kept-writes"

// KeptWrites go with a log that lacks them.
type KeptWrites struct {
	Rows []byte
	// IDs name those, and the replica's latest. The next log must get none up to these, though a restart may restore them.
	IDs []wire.FrameID
}

// KeptWriteIDs returns those of the last log that was kept with any. It blocks. A failure gives none, since their shard is flagged anyway.
func (c *Config) KeptWriteIDs() (ids []wire.FrameID) {
	data, err := vfs.ReadChecked(c.FS, filepath.Join(c.Dir, keptWritesFile))
	if err != nil {
		return nil
	}
	if names, err := c.FS.List(c.Path(LogFolder)); err != nil || slices.Contains(names, divergedNote) || slices.Contains(names, UnloggedFile) { // it has yet to move
		return nil
	}
	for in := codec.NewReader(data); in.Len() > 0 && in.Err() == nil; {
		ids = append(ids, wire.ReadFrameID(&in))
	}
	return ids
}

// RowsAfter returns the rows of some writes, less those up to the KeptWriteIDs, which went with an earlier log.
func RowsAfter(writes []entry.Frame, kept []wire.FrameID) (rows []byte) {
	for _, f := range writes {
		if rows = append(rows, f.Rows...); slices.Contains(kept, f.ID) {
			rows = nil
		}
	}
	return rows
}

// SaveUnlogged puts rows, if there are any, beside the closed log that lacks them. It blocks.
func (c *Config) SaveUnlogged(rows []byte) error {
	if len(rows) == 0 {
		return nil
	}
	if err := c.FS.MkdirAll(c.Path(LogFolder)); err != nil {
		return err
	}
	return vfs.WriteAtomic(c.FS, filepath.Join(c.Path(LogFolder), UnloggedFile), rows)
}

func (c *Config) saveKeptWriteIDs(ids []wire.FrameID) error {
	if ids == nil {
		return nil
	}
	var encoded []byte
	for _, id := range ids {
		encoded = id.Append(encoded)
	}
	return vfs.WriteAtomic(c.FS, filepath.Join(c.Dir, keptWritesFile), encoded)
}

// KeepLog keeps the replica's closed log, and any rows that it lacks. It blocks.
func (c *Config) KeepLog(unlogged KeptWrites, diverged bool) error {
	if err := c.SaveUnlogged(unlogged.Rows); err != nil {
		return err
	}
	if diverged {
		if err := smallfile.Mark(c.FS, filepath.Join(c.Path(LogFolder), divergedNote)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := c.saveKeptWriteIDs(unlogged.IDs); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return c.keep(LogFolder)
}

// keep moves one of a replica's folders, which has a closed log, among the node's kept ones. An empty one stays. It blocks.
func (c *Config) keep(folder Folder) error {
	k, from := c.Kept, c.Path(folder)
	if names, err := k.FS.List(from); errors.Is(err, fs.ErrNotExist) || err == nil && len(names) == 0 {
		return nil
	}
	k.changing.Lock()
	defer k.changing.Unlock()
	if err := k.FS.MkdirAll(k.Dir); err != nil {
		return err
	}
	if err := k.load(); err != nil {
		return err
	}
	var path string
	for path == "" || slices.Contains(k.Paths(), path) {
		k.numbered++
		path = filepath.Join(k.Dir, fmt.Sprintf("%s.%d", filepath.Base(c.Dir), k.numbered))
	}
	if err := k.FS.Rename(from, path); err != nil {
		return err
	}
	k.paths.Store(new(append(k.Paths(), path)))
	c.Logger.Info("keeping a log that was given up, since it may be the last copy", "folder", path)
	return k.FS.SyncDir(k.Dir)
}

// KeepSetAside keeps any log with events that release 0.4 has left in the SetAsideFolder. It blocks.
func (c *Config) KeepSetAside() error {
	if c.Shard == cluster.Control {
		return nil
	}
	return c.keep(SetAsideFolder)
}
