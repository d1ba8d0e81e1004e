package files

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/storage/owner"
	"example.com/velocity/internal/storage/smallfile"
	"example.com/velocity/internal/storage/vfs"
)

const mapNoteFile = "map-note"

// A MapNote lies in a salvaged log's folder, and has what the log may lack of its node's last map.
type MapNote struct {
	// Defs stand in for the log's own, if damage has taken those.
	Defs *feature.Set `json:"definitions"`
	// Tombstones are in only one of a node's notes.
	Tombstones event.TombstoneList `json:"tombstones,omitempty"`
}

// ReadMapNote returns an empty one for a log that has none. It blocks.
func ReadMapNote(disk vfs.FS, dir string) (note MapNote, _ error) {
	text, err := vfs.ReadChecked(disk, filepath.Join(dir, mapNoteFile))
	if smallfile.Gone(err) {
		return note, nil
	} else if err != nil {
		return note, err
	}
	return note, json.Unmarshal(text, &note)
}

// KeepAndDelete keeps a stopped replica's logs, and deletes its folder. It may be repeated after a failure at any step. It blocks.
func (c *Config) KeepAndDelete() error {
	if err := c.KeepSetAside(); err != nil {
		return err
	}
	if err := c.keep(LogFolder); err != nil {
		return err
	}
	if err := c.FS.SyncDir(c.Kept.Dir); err != nil && !errors.Is(err, fs.ErrNotExist) { // an earlier try may have moved one
		return err
	}
	return c.Delete()
}

// MarkSalvaged has every log of events imported whole, and only by the cluster of a map. It may be repeated. It blocks.
func (k *Kept) MarkSalvaged(note MapNote, of *cluster.Map) error {
	logs := slices.DeleteFunc(k.Paths(), OfControlShard)
	if len(logs) == 0 && len(note.Tombstones) > 0 { // a node without seats may still be the last that has them
		logs = []string{filepath.Join(k.Dir, "0.1")}
	}
	for _, path := range logs {
		if err := k.markSalvaged(path, note, of); err != nil {
			return err
		}
		note.Tombstones = nil
	}
	return k.Load()
}

func (k *Kept) markSalvaged(path string, note MapNote, of *cluster.Map) error {
	label, err := owner.Read(k.FS, path)
	if err == nil && label == nil {
		err = owner.NewLabel(of, 0, fmt.Sprintf("shard %d's %s", ShardOfKept(path), LogFolder)).Apply(k.FS, path)
	}
	if err != nil {
		return err
	}
	if err := smallfile.Mark(k.FS, filepath.Join(path, divergedNote)); err != nil {
		return err
	}
	earlier, err := ReadMapNote(k.FS, path)
	if err != nil || note.Defs == nil {
		return err
	}
	if earlier.Defs != nil { // the log has outlasted an earlier salvage
		all := event.Sequence{}.With(earlier.Tombstones).Union(note.Tombstones, note.Tombstones.Len())
		note = MapNote{Defs: earlier.Defs, Tombstones: all.List(0, all.Len())}
	}
	text, _ := json.Marshal(note) // the definitions were decoded from JSON
	return vfs.WriteAtomic(k.FS, filepath.Join(path, mapNoteFile), text)
}
