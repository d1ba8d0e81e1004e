package shardlog

import (
	"path/filepath"
	"slices"
	"testing"

	"example.com/velocity/internal/disk/simfs"
	"example.com/velocity/internal/disk/vfs"
)

// evictionsFS notes which of the files that it opens are evicted.
type evictionsFS struct {
	vfs.FS
	evicted []string
}

type evictionsFile struct {
	vfs.File
	fs   *evictionsFS
	name string
}

func (s *evictionsFS) Open(path string) (vfs.File, error) {
	f, err := s.FS.Open(path)
	return evictionsFile{f, s, filepath.Base(path)}, err
}

func (f evictionsFile) Evict() { f.fs.evicted = append(f.fs.evicted, f.name) }

func TestOnlyFullFilesThatEndInTheRangeAreEvicted(t *testing.T) {
	disk := &evictionsFS{FS: simfs.New(1)}
	l, err := Open(disk, testDir, testOptions)
	for index := uint64(1); index <= 9 && err == nil; index++ { // two to a file
		err = l.Append([]Entry{{Index: index, Data: make([]byte, testOptions.FileSize/3)}}, State{})
	}
	if err != nil {
		t.Fatal(err)
	}
	l.Evict(4, 7)
	if want := []string{"0000000000000003.log", "0000000000000002.log"}; !slices.Equal(disk.evicted, want) {
		t.Errorf("evicted %v, want %v", disk.evicted, want)
	}
}
