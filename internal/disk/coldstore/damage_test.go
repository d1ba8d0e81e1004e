package coldstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"example.com/velocity/internal/disk/simfs"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/must"
)

const smallStoreKeys = 50

// smallStore returns a disk with two segments, of which the newer shadows all of the older.
func smallStore(tb testing.TB) *simfs.FS {
	files := simfs.New(1)
	s := openStore(tb, files, nil)
	commit(tb, s, keyRange(0, 10), 5, forever)
	commit(tb, s, keyRange(0, smallStoreKeys), 40, forever)
	must.Succeed(tb, s.Close())
	return files
}

func readFile(tb testing.TB, files vfs.FS, path string) []byte {
	f, err := files.Open(path)
	must.Succeed(tb, err)
	size, err := f.Size()
	must.Succeed(tb, err)
	data := make([]byte, size)
	_, err = f.ReadAt(data, 0)
	must.Succeed(tb, errors.Join(err, f.Close()))
	return data
}

func writeFile(tb testing.TB, files vfs.FS, path string, data []byte) {
	f, err := files.Create(path)
	must.Succeed(tb, err)
	_, err = f.WriteAt(data, 0)
	must.Succeed(tb, errors.Join(err, f.Close()))
}

// readEverything reads a smallStore in every way, shows visit each result that isn't an error, and returns the errors.
func readEverything(files vfs.FS, visit func(key event.Hash, value []byte)) error {
	s, err := Open(Config{FS: files, Dir: testDir, Cache: NewCache(leastChunkSize)})
	if err != nil {
		return err
	}
	v := s.Current()
	for _, get := range []func(event.Hash, []byte) ([]byte, bool, error){v.NewSortedReader().Get, v.GetCached, v.Get} {
		for _, key := range keyRange(0, smallStoreKeys) {
			value, _, getErr := get(key, nil)
			if getErr == nil {
				visit(key, value)
			}
			err = errors.Join(err, getErr)
		}
	}
	err = errors.Join(err, v.Scan(func(key event.Hash, value []byte) error {
		visit(key, value)
		return nil
	}))
	for range 3 { // loads the filters, builds the presence filter, and merges
		err = errors.Join(err, s.Compact(0, nil))
	}
	if err == nil {
		_, err = s.rewrite(s.Current(), 0, s.Stats().Segments, 0, func() {})
	}
	return errors.Join(err, s.Close())
}

func expectDamaged(t *testing.T, files vfs.FS, what ...any) {
	t.Helper()
	err := readEverything(files, func(key event.Hash, value []byte) {
		if !bytes.Equal(value, valueOf(key, 40)) {
			t.Fatalf("%v: key %v has the value %x", what, key, value)
		}
	})
	if !errors.Is(err, vfs.ErrDamaged) {
		t.Fatalf("%v: reading everything gives %v", what, err)
	}
}

func TestEveryFlippedByteIsReported(t *testing.T) {
	intact := smallStore(t)
	for _, path := range intact.Files(testDir) {
		for offset := range readFile(t, intact, path) {
			files := intact.Clone()
			must.Succeed(t, files.FlipByte(path, int64(offset)))
			expectDamaged(t, files, path, offset)
		}
	}
}

func TestMissingCutAndSwappedFilesAreReported(t *testing.T) {
	intact := smallStore(t)
	paths := intact.Files(testDir)
	for i, path := range paths {
		data := readFile(t, intact, path)
		for name, contents := range map[string][]byte{
			"empty": nil, "cut": data[:len(data)-1], "longer": append(bytes.Clone(data), 0), "zeroed": make([]byte, len(data)),
			"swapped": readFile(t, intact, paths[(i+1)%len(paths)]),
		} {
			files := intact.Clone()
			writeFile(t, files, path, contents)
			expectDamaged(t, files, path, name)
		}
		files := intact.Clone()
		must.Succeed(t, files.Remove(path))
		expectDamaged(t, files, path, "missing")
	}
}

func TestSegmentCutWhileOpenIsReported(t *testing.T) {
	files := smallStore(t)
	v := openStore(t, files, nil).Current()
	must.Succeed(t, v.segments[0].file.Truncate(10))
	if _, _, err := v.Get(keyOf(0), nil); !errors.Is(err, vfs.ErrDamaged) {
		t.Errorf("Get gives %v", err)
	}
}

func TestLaterFormatIsRefusedWithoutCallingItDamage(t *testing.T) {
	files := smallStore(t)
	must.Succeed(t, vfs.WriteAtomic(files, filepath.Join(testDir, manifestName), []byte("VCMF\x03")))
	_, err := Open(Config{FS: files, Dir: testDir})
	if err == nil || errors.Is(err, vfs.ErrDamaged) || !strings.Contains(err.Error(), "format version 3") {
		t.Errorf("Open gives %v", err)
	}
}

func TestEarlierFormatIsOutdated(t *testing.T) {
	files := smallStore(t)
	must.Succeed(t, vfs.WriteAtomic(files, filepath.Join(testDir, manifestName), []byte("VCMF\x01")))
	if _, err := Open(Config{FS: files, Dir: testDir}); !errors.Is(err, ErrOutdated) {
		t.Errorf("Open gives %v", err)
	}
}

// expectSafeDecoding reads files whose checksums hold but whose contents may be anything.
func expectSafeDecoding(t *testing.T, files vfs.FS) {
	var err error
	allocated := allocatedBy(func() { err = readEverything(files, func(event.Hash, []byte) {}) })
	if err != nil && !errors.Is(err, vfs.ErrDamaged) && !errors.Is(err, ErrOutdated) && !strings.Contains(err.Error(), "format version") {
		t.Errorf("unexpected error: %v", err)
	}
	if allocated > 16<<20 {
		t.Errorf("%d bytes allocated", allocated)
	}
}

func allocatedBy(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func FuzzManifest(f *testing.F) {
	intact, path := smallStore(f), filepath.Join(testDir, manifestName)
	data, err := vfs.ReadChecked(intact, path)
	must.Succeed(f, err)
	f.Add(data)
	f.Add(append(bytes.Clone(data), 1, 0, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f))
	f.Fuzz(func(t *testing.T, data []byte) {
		files := intact.Clone()
		must.Succeed(t, vfs.WriteAtomic(files, path, data[:min(len(data), 256)]))
		expectSafeDecoding(t, files)
	})
}

// FuzzSegment overwrites part of a segment and then repairs its checksums, so that the decoders see the change.
func FuzzSegment(f *testing.F) {
	intact := smallStore(f)
	seg := openStore(f, intact, nil).Current().segments[0]
	sec := seg.sections[0]
	must.Succeed(f, seg.loadIndex(sec))
	extents := []extent{seg.footer, sec.index, sec.marks}
	for i := range sec.blocks() {
		extents = append(extents, sec.block(i))
	}
	for _, at := range extents {
		for _, offset := range []int64{at.offset, at.offset + 6, at.offset + entryHeaderSize, at.end() - 12, at.end() - 5} {
			f.Add(uint16(offset), []byte{0xff, 0xff, 0xff, 0xff, 0x7f})
			f.Add(uint16(offset), []byte{0, 0, 0, 0})
		}
	}
	f.Fuzz(func(t *testing.T, offset uint16, patch []byte) {
		files := intact.Clone()
		data := readFile(t, files, seg.path)
		copy(data[int(offset)%len(data):], patch)
		for _, at := range extents {
			body := data[at.offset : at.end()-checksumSize]
			binary.LittleEndian.PutUint32(data[at.end()-checksumSize:], checksum(body, seg.id, at.offset))
		}
		writeFile(t, files, seg.path, data)
		expectSafeDecoding(t, files)
	})
}
