package shardlog

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/testing/must"
)

var busyOptions = Options{FileSize: 1 << 20}

// sealedFiles seals all that is due, and returns the numbers of the sealed files.
func sealedFiles(t *testing.T, l *Log) (numbers []uint64) {
	for l.Archive.Sealable() {
		must.Succeed(t, l.Archive.Seal(func() {}))
	}
	for _, f := range l.view.Load().full {
		if f.sealed {
			numbers = append(numbers, f.number)
		}
	}
	return numbers
}

func TestOnlyTheQuietStretchOfALogIsSealed(t *testing.T) {
	l := mustOpen(t, simfs.New(1), testDir, busyOptions)
	appendNoise(t, l, 40, 30_000)
	for range 256 {
		appendNoise(t, l, 1, 100)
	}
	for range 3 {
		appendNoise(t, l, 40, 30_000)
	}
	if got := sealedFiles(t, l); !slices.Equal(got, []uint64{2}) {
		t.Errorf("sealed %v", got)
	}
}

func TestAnAppendCompressesAndAFileHoldsBoundedEntries(t *testing.T) {
	l := mustOpen(t, simfs.New(1), testDir, busyOptions)
	appendCommitted(t, l, 8, 512<<10, 0)
	if full := len(l.view.Load().full); l.Size() > 64<<10 || full != 3 {
		t.Errorf("4 MiB took %d bytes, and filled %d files", l.Size(), full)
	}
}

func TestOverwrittenEntriesLeaveABusyLog(t *testing.T) {
	secret := noise[1<<20:][:1000]
	cleanups := map[string]func(*Log){
		"seal":    func(l *Log) { sealedFiles(t, l) },
		"rewrite": func(l *Log) { must.Get(rewriteAll(l, must.Get(l.Roll()))) },
	}
	for name, cleanUp := range cleanups {
		for _, rolled := range []bool{false, true} { // between the entry and its replacement
			disk := simfs.New(1)
			l := mustOpen(t, disk, testDir, busyOptions)
			appendNoise(t, l, 10, 30_000)
			must.Succeed(t, l.Append([]Entry{{Index: 11, Term: 1, Data: secret}}, l.State()))
			if rolled {
				must.Get(l.Roll())
			}
			must.Succeed(t, l.Append([]Entry{{Index: 11, Term: 2}}, l.State()))
			for range 3 {
				disk.Crash()
				l = mustOpen(t, disk, testDir, busyOptions)
				appendNoise(t, l, 40, 30_000)
			}
			before := holds(disk, secret)
			if cleanUp(l); !before || holds(disk, secret) {
				t.Errorf("%s, rolled %v: on disk before %v, and after %v", name, rolled, before, holds(disk, secret))
			}
			if got := sealedFiles(t, l); !slices.Equal(got, []uint64{1}) {
				t.Errorf("%s, rolled %v: sealed %v", name, rolled, got)
			}
		}
	}
}

func holds(disk *simfs.FS, data []byte) bool {
	return slices.ContainsFunc(disk.Files(testDir), func(path string) bool {
		f := must.Get(disk.Open(path))
		defer f.Close()
		contents := make([]byte, must.Get(f.Size()))
		must.Get(f.ReadAt(contents, 0))
		return bytes.Contains(contents, data)
	})
}

func TestARewriteReplacesOnlyTheBusyFilesThatItChanges(t *testing.T) {
	disk := simfs.New(1)
	l := mustOpen(t, disk, testDir, busyOptions)
	appendNoise(t, l, 40, 30_000)
	must.Succeed(t, l.Append([]Entry{{Index: 41, Term: 1, Data: []byte("a secret")}}, l.State()))
	appendNoise(t, l, 40, 30_000)
	appendNoise(t, l, 40, 30_000)
	must.Get(rewriteAll(l, must.Get(l.Roll())))
	if got := sealedFiles(t, l); !slices.Equal(got, []uint64{2}) || holds(disk, []byte("secret")) {
		t.Errorf("sealed %v, and left %s", got, strings.Join(disk.Files(testDir), " "))
	}
}
