package node

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/owner"
	"example.com/velocity/internal/storage/smallfile"
	"example.com/velocity/internal/storage/trust"
	"example.com/velocity/internal/storage/vfs"
)

// A node that starts from its settings alone has guessed its id and the number of shards, and can't tell whose files it has.
// So it opens only its control replica until it has a map with the cluster's id, and has checked the write-ahead log against that.

// A WrongGuessError says that the node must start again from its cluster's map.
type WrongGuessError struct{ Map *cluster.Map }

func (*WrongGuessError) Error() string {
	return "the cluster gives this node another id, or has another number of shards, than its settings make"
}

// settle moves from a provisional map to the cluster's.
func (n *Node) settle(m *cluster.Map) {
	own, h := n.Map(), n.config.Host
	if m.Cluster != own.Cluster || m.Fingerprint != own.Fingerprint {
		return
	}
	if self := m.Node(n.config.ID); self == nil || self.Name != own.Node(n.config.ID).Name || m.FirstShards != own.FirstShards {
		n.config.Halt(&WrongGuessError{m})
		return
	}
	if pending := n.maps.settling; pending != nil {
		if m.Follows(pending) {
			n.maps.settling = m
		}
		return
	}
	n.maps.settling = m
	h.Go(host.Urgent, func() {
		err := n.wal.LabelFolder(m)
		h.After(0, func() {
			if err != nil {
				n.config.Halt(err)
			} else {
				n.moveTo(n.maps.settling)
			}
		})
	})
}

// hasBelonged reports whether a folder was ever used under more than a provisional map.
func hasBelonged(files vfs.FS, dir string) (bool, error) {
	stored, err := StoredMap(files, dir)
	if err != nil {
		return false, err
	}
	folders, err := files.List(filepath.Join(dir, shardsFolder))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	if stored != nil && !stored.Provisional() || slices.ContainsFunc(folders, func(name string) bool { return name != controlFolder }) {
		return true, nil
	}
	label, err := owner.Read(files, filepath.Join(dir, walFolder))
	return label != nil && label.ClusterID != "", err
}

// ForgetGuess empties a folder that was only ever used under a provisional map, and reports whether it was such a one.
func ForgetGuess(files vfs.FS, dir string) (forgotten bool, _ error) {
	if belonged, err := hasBelonged(files, dir); err != nil || belonged {
		return false, err
	}
	for _, name := range append([]string{shardsFolder, walFolder, trust.File, tombstonesHeadFile, tombstonesFile}, smallfile.Copies(mapFile)...) {
		if err := files.RemoveAll(filepath.Join(dir, name)); err != nil {
			return false, err
		}
	}
	return true, files.SyncDir(dir)
}
