package witness

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"example.com/velocity/internal/model/cluster"
)

// ErrRunning says that another process has the member's witness.
var ErrRunning = errors.New("this node is running already, from another data folder")

// A Member stands for one node of one cluster, wherever its data folder is. A machine has at most one witness of it,
// since a second would go on vouching for a folder that the node has left behind.
type Member uint64

// MemberOf returns a node's Member, which is zero while the node doesn't know its cluster's id.
func MemberOf(clusterID string, node cluster.NodeID) Member {
	if clusterID == "" {
		return 0
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%s/%d", clusterID, node))
	return Member(binary.LittleEndian.Uint64(sum[:]) | 1)
}

// Bind makes this the member's only witness.
func (w *Witness) Bind(member Member) (err error) {
	if w.file == nil || member == 0 {
		return nil
	}
	for _, folder := range folders {
		err = errors.Join(err, member.eachWitness(folder, w.file.Name(), os.Remove))
	}
	w.memory.member.Store(uint64(member))
	return err
}

// eachWitness visits the member's witnesses in a folder, but for one. It fails if a process has one of them open.
func (m Member) eachWitness(folder, except string, visit func(path string) error) error {
	paths, err := filepath.Glob(filepath.Join(folder, fileName("*")))
	for _, path := range paths {
		f, openErr := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
		if openErr != nil { // it is another user's, or has just been removed
			continue
		}
		switch {
		case m == 0 || path == except || memberIn(f) != m:
		case unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil:
			err = errors.Join(err, fmt.Errorf("%w: a process has %s open", ErrRunning, path))
		default:
			err = errors.Join(err, visit(path))
		}
		err = errors.Join(err, f.Close())
	}
	return err
}

// memberIn returns zero for a file that isn't this user's witness, of this version.
func memberIn(f *os.File) Member {
	if _, err := statPrivate(f); err != nil {
		return 0
	}
	if head := headOf(f); head.Magic == magic {
		return Member(head.Member)
	}
	return 0
}

// headOf reads the start of a file that has just been opened, without mapping it. A short file gives zeros.
func headOf(f *os.File) (head struct{ Magic, Member uint64 }) {
	_ = binary.Read(f, binary.NativeEndian, &head)
	return head
}
