package maps

import (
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
	if stored == nil || stored.Provisional() || next.Active < version.Fourth {
		return nil
	}
	defs := stored.LatestFeatures()
	if next.LatestFeatures().Skipped(defs.Version) == nil {
		return nil
	}
	text, _ := json.Marshal(defs) // they were decoded from JSON
	return vfs.WriteAtomic(k.config.FS, filepath.Join(k.config.Dir, undoneFile), text)
}

// Undone returns those definitions, or nil. It blocks.
func Undone(files vfs.FS, dir string) (defs *feature.Set, _ error) {
	text, err := vfs.ReadChecked(files, filepath.Join(dir, undoneFile))
	if smallfile.Gone(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return defs, json.Unmarshal(text, &defs)
}
