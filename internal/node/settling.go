package node

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/owner"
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

// hasBelonged reports whether a folder has anything of a cluster.
func hasBelonged(files vfs.FS, dir string) (bool, error) {
	if _, err := files.List(filepath.Join(dir, shardsFolder, keptFolder)); !errors.Is(err, fs.ErrNotExist) {
		return true, err
	}
	return isMembers(files, dir)
}

// isMembers reports whether a folder has been used under more than a provisional map, since it was emptied or salvaged.
func isMembers(files vfs.FS, dir string) (bool, error) {
	stored, err := StoredMap(files, dir)
	if err != nil {
		return false, err
	}
	folders, err := files.List(filepath.Join(dir, shardsFolder))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	isOfEvents := func(name string) bool { return name != controlFolder && name != keptFolder }
	if stored != nil && !stored.Provisional() || slices.ContainsFunc(folders, isOfEvents) {
		return true, nil
	}
	label, err := owner.Read(files, filepath.Join(dir, walFolder))
	return label != nil && label.ClusterID != "", err
}

// ForgetGuess removes what a provisional map has left in a folder, and reports false instead if that is a member's. Kept logs stay.
func ForgetGuess(files vfs.FS, dir string) (forgotten bool, _ error) {
	if member, err := isMembers(files, dir); err != nil || member {
		return false, err
	}
	if err := removeAll(files, filepath.Join(dir, shardsFolder), controlFolder); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	return true, removeAll(files, dir, nodeFiles()...)
}
