package files

import (
	"errors"
	"path/filepath"
	"slices"
)

// Release 0.3 left this empty file in the folder of a replica that had lost data, until its next opening.
const lostFile = "lost"

// TakeLostMark reports whether the folder has that file, and if so takes the Raft id out of the open log in its place. It blocks.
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
