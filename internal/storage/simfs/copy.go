package simfs

import (
	"path/filepath"
	"slices"
)

// copyPiece is how much SlowCopy reads at a time.
const copyPiece = 16 << 10

// Clone returns a new, healthy disk that holds what programs see on this one.
func (s *FS) Clone() (clone *FS) {
	s.locked(func() {
		clone = New(s.rand.Uint64())
		clone.root = s.root.clone()
	})
	return clone
}

// SlowCopy returns a new disk with a backup of dir, made as cp does while programs run: it lists the files, and then
// reads each in pieces, in random order, skipping any that has gone. It calls meanwhile between steps.
func (s *FS) SlowCopy(dir string, meanwhile func()) *FS {
	var backup *FS
	s.locked(func() { backup = New(s.rand.Uint64()) })
	paths := s.Files(dir)
	backup.rand.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
	for _, path := range paths {
		meanwhile()
		data, found := s.readSlowly(path, meanwhile)
		if !found {
			continue
		}
		folder, _ := backup.makeFolders(filepath.Dir(path)) // they are folders on the source too
		folder.relink(link{filepath.Base(path), &node{data: data, storedData: slices.Clone(data)}})
		folder.syncFolder()
	}
	return backup
}

// readSlowly reads a file in pieces, up to the size that it had when it was opened.
func (s *FS) readSlowly(path string, meanwhile func()) (data []byte, found bool) {
	f, err := s.Open(path)
	if err != nil {
		return nil, false
	}
	size, err := f.Size()
	piece := make([]byte, copyPiece)
	for err == nil && int64(len(data)) < size {
		var n int
		n, err = f.ReadAt(piece, int64(len(data)))
		data = append(data, piece[:n]...)
		meanwhile()
	}
	return data, true
}
