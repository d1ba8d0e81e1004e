package files

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
)

// A node that finds its write-ahead log short can't yet write to its replicas' logs, and is about to write over the evidence.
// So it leaves an empty file in each one's folder. The next opening takes the Raft id out of the log, which makes it a new disk.
const lostFile = "lost"

// MarkLost notes in the replica's folder, if it has one, that the disk has lost data. It blocks.
func (c *Config) MarkLost() error {
	file, err := c.FS.Create(filepath.Join(c.Dir, lostFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(file.Close(), c.FS.SyncDir(c.Dir))
}

// TakeLostMark moves that note into the open log, and reports whether there was one. It blocks.
func (s *Set) TakeLostMark() (found bool, _ error) {
	if names, err := s.FS.List(s.Dir); err != nil || !slices.Contains(names, lostFile) {
		return false, err
	}
	state := s.Log.State()
	state.RaftID, state.Meta = 0, nil
	if err := s.Log.Append(nil, state); err != nil {
		return true, err
	}
	return true, errors.Join(s.FS.Remove(filepath.Join(s.Dir, lostFile)), s.FS.SyncDir(s.Dir))
}
