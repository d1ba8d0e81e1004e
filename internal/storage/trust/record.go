package trust

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/storage/smallfile"
	"example.com/velocity/internal/storage/vfs"
)

const (
	// File is the record's name in the data folder.
	File = "lost"

	// anyTag stands for the tag of a log that was closed when it was condemned.
	anyTag = 0
)

// A record names the logs that have been condemned. It outlasts a reboot, as the witness doesn't. A condemned log goes on
// under a new tag, so its entry ends its effect by itself.
type record struct {
	files vfs.FS
	path  string

	tags    map[cluster.ShardID]uint64
	changes int
	saving  smallfile.Value[int] // counts those
	// namesAll says that the file is empty or damaged, and so condemns every log.
	namesAll bool
}

type recordFile struct {
	Format byte                       `json:"format"`
	Tags   map[cluster.ShardID]uint64 `json:"tags"`
}

func (r *record) load() error {
	r.tags = map[cluster.ShardID]uint64{}
	text, err := vfs.ReadChecked(r.files, r.path)
	if r.namesAll = errors.Is(err, vfs.ErrDamaged); r.namesAll || errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	file := recordFile{Tags: r.tags}
	if err := json.Unmarshal(text, &file); err != nil {
		return fmt.Errorf("%s: %w", r.path, err)
	}
	if newest := version.Newest().LostRecord; file.Format > newest {
		return fmt.Errorf("%s has format %d, and this version reads up to %d", r.path, file.Format, newest)
	}
	return nil
}

func (r *record) names(shard cluster.ShardID, tag uint64) bool {
	listed, found := r.tags[shard]
	return found && (listed == anyTag || listed == tag)
}

func (r *record) set(shard cluster.ShardID, tag uint64) {
	if listed, found := r.tags[shard]; !found || listed != tag {
		r.tags[shard] = tag
		r.changes++
	}
}

func (r *record) drop(shard cluster.ShardID) {
	if _, found := r.tags[shard]; found {
		delete(r.tags, shard)
		r.changes++
	}
}

// save returns an error if a reboot would forget an entry.
func (r *record) save() error {
	if r.saving.Set(r.changes); r.namesAll {
		return nil
	}
	return r.saving.Err()
}

// write falls back on an empty file, which needs no room.
func (r *record) write(int) error {
	text, _ := json.Marshal(recordFile{version.Newest().LostRecord, r.tags}) // numbers always encode
	err := vfs.WriteAtomic(r.files, r.path, text)
	if r.namesAll = err != nil && (r.namesAll || smallfile.Mark(r.files, r.path) == nil); err == nil {
		r.reserve()
	}
	return err
}

func (r *record) reserve() {
	_ = smallfile.Reserve(r.files, r.path) // a full disk mustn't stop a start, and Mark tries again
}
