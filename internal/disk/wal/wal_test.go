package wal

import (
	"errors"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/host"
	"example.com/velocity/internal/host/realhost"
)

func TestReleasedRecordsAreNotReplayed(t *testing.T) {
	h := newHarness(t, 1)
	h.openWhole()
	h.work(50, false)
	h.release()
	h.work(5, false)
	h.close()
	if found := h.openWhole(); found.Start != h.released || found.Start == 0 {
		t.Errorf("%+v after releasing %d", found, h.released)
	}
}

func TestSteadyLoadOnlyReusesFiles(t *testing.T) {
	h := newHarness(t, 1)
	h.openWhole()
	run := func() {
		for range 200 {
			h.append(5000)
			h.settle()
			h.release()
		}
	}
	run()
	size, names := h.log.Size(), h.disk.Files(testDir)
	h.disk.SetFull(true) // creating or growing a file would now fail
	run()
	if h.failures > 0 || h.log.Size() != size || slices.Equal(names, h.disk.Files(testDir)) {
		t.Errorf("%d failures; %d bytes became %d; files %v", h.failures, size, h.log.Size(), names)
	}
	h.disk.Crash()
	h.openWhole()
}

func TestFilesGrowUnderLoad(t *testing.T) {
	h := newHarness(t, 1)
	h.fileSize = 4 * firstFileSize
	h.openWhole()
	idle := h.log.Size()
	h.work(2000, true)
	h.disk.Crash()
	h.openWhole()
	if files := int64(len(h.disk.Files(testDir))); idle != firstFileSize || h.log.Size() < files*h.fileSize {
		t.Errorf("%d bytes at first, and then %d in %d files", idle, h.log.Size(), files)
	}
}

func TestAnIdleLogFreesItsFilesAndGoesQuiet(t *testing.T) {
	h := newHarness(t, 1)
	h.openWhole()
	h.work(300, false)
	h.release()
	h.sched.Run(time.Second)
	if files := h.disk.Files(testDir); len(files) > maxSpares+2 || !h.sched.Idle() {
		t.Errorf("%d files; idle: %v", len(files), h.sched.Idle())
	}
}

func TestWritesGoOnWithoutSpareFiles(t *testing.T) {
	h := newHarness(t, 1)
	h.openWhole()
	h.host.Hold(host.Stream)
	h.work(50, true)
	if h.acked != h.log.End() {
		t.Errorf("%d of %d acknowledged", h.acked, h.log.End())
	}
	h.disk.Crash()
	h.openWhole()
}

func TestBacklog(t *testing.T) {
	h := newHarness(t, 1)
	h.openWhole()
	h.host.Hold(host.Urgent)
	h.append(92)
	h.sched.Run(time.Second)
	h.append(92)
	if size, age := h.log.Backlog(); size != 200 || age != time.Second {
		t.Errorf("on a hung disk: %d bytes, %v", size, age)
	}
	h.host.Release(host.Urgent)
	h.settle()
	if size, age := h.log.Backlog(); size != 0 || age != 0 {
		t.Errorf("afterwards: %d bytes, %v", size, age)
	}
}

func TestCloseFailsWhatIsUnsynced(t *testing.T) {
	h := newHarness(t, 1)
	h.openWhole()
	h.append(10)
	h.close()
	h.close()
	h.append(10)
	h.settle()
	if found := h.openWhole(); h.failures != 2 || found.End != 0 {
		t.Errorf("%d failures; %+v", h.failures, found)
	}
}

func TestAFailedSyncIsNeverTrusted(t *testing.T) {
	h := newHarness(t, 1)
	h.openWhole()
	h.work(10, false)
	stored := h.acked
	h.disk.FailSyncs(true)
	h.append(10)
	h.settle()
	h.disk.FailSyncs(false)
	h.append(10)
	h.settle()
	if h.failures != 2 || !errors.Is(h.log.Err(), syscall.EIO) {
		t.Fatalf("%d failures; %v", h.failures, h.log.Err())
	}
	h.disk.Restart() // the failed group is still in the cache
	if found := h.openWhole(); found.End != stored {
		t.Errorf("%+v, but only %d is on the disk", found, stored)
	}
}

func TestAFullDiskLosesNothing(t *testing.T) {
	h := newHarness(t, 1)
	h.openWhole()
	h.work(10, false)
	h.disk.SetFull(true)
	h.work(100, false)
	if h.failures == 0 || !errors.Is(h.log.Err(), syscall.ENOSPC) {
		t.Fatalf("%d failures; %v", h.failures, h.log.Err())
	}
	h.disk.Crash()
	h.openWhole()
}

func TestAnotherFormatIsRefused(t *testing.T) {
	h := newHarness(t, 1)
	h.openWhole()
	if err := vfs.WriteAtomic(h.disk, testDir+"/0000000000000009-0000000000000001.v2.wal", nil); err != nil {
		t.Fatal(err)
	}
	if _, err := h.open(); err == nil {
		t.Error("opened a log with a file of version 2")
	}
}

func TestConcurrentWritersOnARealDisk(t *testing.T) {
	const writers, each = 8, 100
	cfg := Config{FS: vfs.OS, Dir: t.TempDir(), Host: realhost.New(), FileSize: 64 << 10}
	log, _, err := Open(cfg, func([]byte) { t.Error("replayed from an empty folder") })
	if err != nil {
		t.Fatal(err)
	}
	var wg sync.WaitGroup
	for writer := range byte(writers) {
		wg.Go(func() {
			done := make(chan error)
			for i := range byte(each) {
				log.Append(append([]byte{writer, i}, make([]byte, 50*int(i))...), func(err error) { done <- err })
				if err := <-done; err != nil {
					t.Error(err)
				}
			}
		})
	}
	wg.Wait()
	if err := log.Close(); err != nil {
		t.Fatal(err)
	}
	var next [writers]byte
	log, found, err := Open(cfg, func(record []byte) {
		if record[1] == next[record[0]] {
			next[record[0]]++
		}
	})
	if err != nil || found.Damaged || slices.Min(next[:]) != each {
		t.Fatalf("replayed %v in order; %+v; %v", next, found, err)
	}
	if err := log.Close(); err != nil {
		t.Fatal(err)
	}
}
