package maps

import (
	"cmp"
	"encoding/json"
	"path/filepath"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/storage/smallfile"
	"example.com/velocity/internal/storage/vfs"
)

// undoneFile has the last definitions that an accepted risk has taken from the node's map. They name the fields of the events
// that the node took under them, if their log no longer does.
const undoneFile = "undone"

// saveUndone comes before one map is saved over another. It blocks.
func (k *Keeper) saveUndone(stored, next *cluster.Map) error {
	defs := undoneBy(stored, next)
	if defs == nil {
		return nil
	}
	k.undone.Store(defs)
	text, _ := json.Marshal(defs) // they were decoded from JSON
	return vfs.WriteAtomic(k.config.FS, filepath.Join(k.config.Dir, undoneFile), text)
}

// undoneBy returns the definitions of one map if the next has abandoned them, or else nil.
func undoneBy(stored, next *cluster.Map) *feature.Set {
	if stored == nil || stored.Provisional() || next.Active < version.Fourth || next.LatestFeatures().Skipped(stored.LatestFeatures().Version) == nil {
		return nil
	}
	return stored.LatestFeatures()
}

// loadUndone blocks.
func (k *Keeper) loadUndone() {
	if defs, err := Undone(k.config.FS, k.config.Dir); err != nil {
		k.config.Log.Warn("can't read the definitions that an accepted risk has undone", "error", err)
	} else {
		k.undone.Store(defs)
	}
}

// Undone returns the definitions that the file has, or will have once the node's map is saved. They may be nil.
func (k *Keeper) Undone() *feature.Set {
	return cmp.Or(undoneBy(k.Saved(), k.current()), k.undone.Load())
}

// Undone returns the definitions in a folder's file, or nil. It blocks.
func Undone(files vfs.FS, dir string) (defs *feature.Set, _ error) {
	text, err := vfs.ReadChecked(files, filepath.Join(dir, undoneFile))
	if smallfile.Gone(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return defs, json.Unmarshal(text, &defs)
}
