// Package owner labels a folder with what it was made for. Checksums show that files are whole, but not that they are
// in the right place. docs/formats/owner.md has the layout.
package owner

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/storage/vfs"
)

// File is the name of a folder's label.
const File = "owner"

// ErrForeign is wrapped by the error about a folder that has another's label.
var ErrForeign = errors.New("was made for something else")

// A Label says where a folder belongs.
type Label struct {
	ClusterID   string         `json:"cluster_id,omitempty"` // empty until the node knows it
	Fingerprint string         `json:"fingerprint"`
	Node        cluster.NodeID `json:"node"`
	Content     string         `json:"content"`
}

// NewLabel returns the label of a node's folder that holds the given content.
func NewLabel(m *cluster.Map, node cluster.NodeID, content string) Label {
	return Label{m.ID, m.Fingerprint, node, content}
}

func (l Label) String() string {
	return fmt.Sprintf("%s on node %d of cluster %q with hashing secret %s", l.Content, l.Node, l.ClusterID, l.Fingerprint)
}

// NamesCluster reports whether there is a label, and it has a cluster's id.
func (l *Label) NamesCluster() bool { return l != nil && l.ClusterID != "" }

// fits lets a cluster id that isn't known yet stand for any.
func (l Label) fits(other Label) bool {
	l.ClusterID, other.ClusterID = cmp.Or(l.ClusterID, other.ClusterID), cmp.Or(other.ClusterID, l.ClusterID)
	return l == other
}

// Check refuses a folder that has another's label. It reports whether the folder has a label that names its cluster.
func (l Label) Check(files vfs.FS, dir string) (labelled bool, _ error) {
	found, err := l.readFitting(files, dir)
	return found.NamesCluster(), err
}

// Apply makes a folder if need be, and labels it, unless it has another's label. Call it again once the cluster's id is known.
// A folder without a readable label is taken as it is, so a log is labelled only after its contents have been checked.
func (l Label) Apply(files vfs.FS, dir string) error {
	found, err := l.readFitting(files, dir)
	if err == nil && (found == nil || found.ClusterID == "" && l.ClusterID != "") {
		return l.write(files, dir)
	}
	return err
}

func (l Label) readFitting(files vfs.FS, dir string) (*Label, error) {
	found, err := Read(files, dir)
	if found != nil && !l.fits(*found) {
		return nil, fmt.Errorf("%s %w: it holds %v, and not %v", dir, ErrForeign, found, l)
	}
	return found, err
}

// CheckUnmarked judges a log whose contents don't name their cluster, as no release before 0.5 made them do.
// A node marks its own logs as soon as it starts, which is before cluster version 3 can be active. From then on,
// such a log is taken only if its label vouches for it.
func CheckUnmarked(m *cluster.Map, dir string, labelled bool) error {
	if labelled || m.Active.Retired() || m.Provisional() {
		return nil
	}
	return fmt.Errorf("%s %w: it has no label, and a release before 0.5 wrote it", dir, ErrForeign)
}

// CheckCluster refuses a folder with another cluster's label, whichever node it is of.
func CheckCluster(files vfs.FS, dir string, m *cluster.Map) error {
	found, err := Read(files, dir)
	if found != nil && !NewLabel(m, found.Node, found.Content).fits(*found) {
		return fmt.Errorf("%s %w: it holds %v", dir, ErrForeign, found)
	}
	return err
}

// Read returns a folder's label, or nil if it has no readable one.
func Read(files vfs.FS, dir string) (*Label, error) {
	path := filepath.Join(dir, File)
	text, err := vfs.ReadChecked(files, path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, vfs.ErrDamaged) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	found := new(Label)
	if err := json.Unmarshal(text, found); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return found, nil
}

func (l Label) write(files vfs.FS, dir string) error {
	if err := files.MkdirAll(dir); err != nil {
		return err
	}
	text, _ := json.Marshal(l) // strings and a number always encode
	if err := vfs.WriteAtomic(files, filepath.Join(dir, File), text); !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	return nil // a full disk mustn't stop a start, and the next one tries again
}
