package node

import (
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/storage/vfs"
)

const (
	undoneChangeFile = "undone-features"
	offerUndoneEvery = time.Second
)

// An undoneChange is a change of features that the node's former map had, and its present one lacks.
// The node keeps it, and offers it to the control shard, until a map has dealt with it.
type undoneChange struct {
	change    atomic.Pointer[cluster.UndoneChange]
	saved     *cluster.UndoneChange // belongs to the job that writes the map
	offeredAt time.Duration
}

// load gives up a file that can't be read, as if the whole disk were lost.
func (u *undoneChange) load(config *Config) {
	var change *cluster.UndoneChange
	if data, err := vfs.ReadChecked(config.FS, filepath.Join(config.Dir, undoneChangeFile)); err == nil && json.Unmarshal(data, &change) == nil {
		u.saved = change
		u.change.Store(change)
	} else if !errors.Is(err, fs.ErrNotExist) {
		u.saved = new(cluster.UndoneChange) // so that the file is removed
	}
}

// follow comes before the next map is saved.
func (u *undoneChange) follow(config *Config, former, next *cluster.Map) {
	known := u.change.Load()
	if found := former.UndoneIn(next); found != nil && !former.Lacks(known) {
		config.Log.Warn("the cluster has lost a change of features, which this node will offer again")
		u.change.Store(found)
	} else if known != nil && !next.Lacks(known) {
		if u.change.Store(nil); next.Applied == known.Applied && !next.LatestFeatures().Matches(known.Features) {
			config.Log.Warn("a lost change of features can't be made again without an operator; if it is still wanted, apply its file")
		}
	}
}

func (u *undoneChange) save(config *Config) (err error) {
	change, path := u.change.Load(), filepath.Join(config.Dir, undoneChangeFile)
	switch change {
	case u.saved:
	case nil:
		err = config.FS.RemoveAll(path)
	default:
		data, _ := json.Marshal(change) // definitions always encode
		err = vfs.WriteAtomic(config.FS, path, data)
	}
	if err == nil {
		u.saved = change
	}
	return err
}

func (u *undoneChange) offer(n *Node) {
	if change, now := u.change.Load(), n.config.Host.Now(); change != nil && control.CanRedo(n.Map()) && now-u.offeredAt >= offerUndoneEvery {
		u.offeredAt = now
		shardHost{n}.RequestChange(cluster.ChangeRequest{Undone: change})
	}
}
