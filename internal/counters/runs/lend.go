package runs

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"path/filepath"
	"strings"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/version"
	"example.com/velocity/internal/storage/vfs"
)

// A Manifest lists some runs for another folder, which has copies of their files.
type Manifest struct {
	Mark uint64
	List []byte
}

// ManifestOf takes the same as Publish.
func ManifestOf(s Set, amended int, ids []byte) Manifest {
	list := s.list(amended, ids)
	return Manifest{markOf(list), list}
}

// Amended returns the tombstones that the runs are counted with.
func (m Manifest) Amended() uint64 {
	amended, _ := binary.Uvarint(m.List)
	return amended
}

// IDs returns what it says of the id files.
func (m Manifest) IDs() []byte {
	in := codec.NewReader(m.List)
	in.Uvarint()
	return in.Bytes()
}

func markOf(list []byte) uint64 {
	hash := sha256.Sum256(list)
	return binary.LittleEndian.Uint64(hash[:])
}

// Write makes it a folder's, in one durable step. It blocks.
func (m Manifest) Write(files vfs.FS, dir string) error {
	return vfs.WriteAtomic(files, filepath.Join(dir, manifestName), append(binary.AppendUvarint([]byte{version.Newest().RunManifest}, m.Mark), m.List...))
}

// Listed returns the set's files, the base's first.
func (s Set) Listed() (listed []vfs.Listed) {
	for _, r := range s.files() {
		listed = append(listed, vfs.Listed{Name: filepath.Base(r.path()), ID: uint64(r.checksum), Size: r.size})
	}
	return listed
}

// Check reads a run's file, or a copy of it, and returns vfs.ErrDamaged unless all of it is intact. It blocks.
func Check(file vfs.File, listed vfs.Listed, pace func()) error {
	r := &Run{contents: &contents{folder: new(Folder), stretch: 1, checksum: uint32(listed.ID)}}
	_, _ = fmt.Sscan(strings.TrimLeft(strings.TrimSuffix(listed.Name, filepath.Ext(listed.Name)), "0"), &r.number) // for errors
	err := r.loadFooter(file)
	for t := range r.tables {
		c := cursor{run: r, table: &r.tables[t], file: file, readAhead: stepSize}
		for block := 0; block < len(c.table.firsts) && err == nil; block++ {
			err = c.enter(block)
			if block%(stepSize/blockSize) == 0 {
				pace()
			}
		}
		if err == nil {
			err = r.readFilter(file, c.table, func([]byte, int64) { pace() })
		}
	}
	return err
}
