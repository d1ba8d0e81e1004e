package wal

import (
	"bytes"
	"errors"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/host/realhost"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/storage/witness"
	"example.com/velocity/internal/testing/must"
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
	if h.failure != nil || h.log.Size() != size || slices.Equal(names, h.disk.Files(testDir)) {
		t.Errorf("failure: %v; %d bytes became %d; files %v", h.failure, size, h.log.Size(), names)
	}
	h.cutPower()
	h.openWhole()
}

func TestFilesGrowUnderLoad(t *testing.T) {
	h := newHarness(t, 1)
	h.fileSize = 4 * firstFileSize
	h.openWhole()
	idle := h.log.Size()
	h.work(2000, true)
	h.cutPower()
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
	h.cutPower()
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

func TestRoom(t *testing.T) {
	h := newHarness(t, 1)
	h.openWhole()
	h.host.Hold(host.Urgent)
	if !h.log.Room(2 * witness.BufferSize) {
		t.Error("a large record would never have room")
	}
	const size = 1 << 20
	for range 2 { // the first group is taken by the write that hangs
		for h.log.Room(size + 8) {
			h.append(size)
		}
		h.settle()
	}
	if backlog, _ := h.log.Backlog(); backlog < 2*(witness.BufferSize-size) || h.log.Room(size) || !h.log.Room(1) {
		t.Errorf("%d bytes are waiting", backlog)
	}
	h.disk.Restart()
	h.openWhole()
}

func TestCloseSyncsWhatWasAppendedAndNoMore(t *testing.T) {
	h := newHarness(t, 1)
	h.openWhole()
	h.append(10)
	h.log.Close(func(error) {})
	if late := h.log.Append([]byte("late")); h.log.Room(1) || late <= h.appended {
		t.Errorf("a record after Close ends at %d", late)
	}
	h.close()
	h.close()
	h.disk.Crash()
	if found := h.mustOpen(); found != (Recovery{End: h.appended, Forgot: true}) || h.acked != h.appended {
		t.Errorf("%+v, with %d of %d acknowledged", found, h.acked, h.appended)
	}
}

func TestDamageToWhatCloseSyncedIsNoTornTail(t *testing.T) {
	h := newHarness(t, 1)
	h.openWhole()
	h.append(10)
	h.close()
	must.Succeed(t, h.disk.FlipByte(h.disk.Files(testDir)[0], recordsOffset))
	if found := h.mustOpen(); !found.Damaged() {
		t.Errorf("%+v", found)
	}
}

func TestAFailedSyncIsNeverTrusted(t *testing.T) {
	for _, witnessed := range []bool{false, true} {
		h := newHarness(t, 1)
		h.openWhole()
		h.work(10, false)
		stored := h.acked
		h.disk.FailSyncs(true)
		h.append(10)
		h.settle()
		h.disk.FailSyncs(false)
		h.settle()
		if h.acked != stored || !errors.Is(h.failure, syscall.EIO) || !errors.Is(h.log.Err(), syscall.EIO) {
			t.Fatalf("%d acknowledged; failure: %v; %v", h.acked, h.failure, h.log.Err())
		}
		h.disk.Restart() // the failed group is still in the cache
		if witnessed {
			stored = h.appended // by a new write
		} else {
			h.reboot()
		}
		if found := h.openWhole(); found.End != stored {
			t.Errorf("%+v, but %d should be on the disk", found, stored)
		}
		h.cutPower()
		h.openWhole()
	}
}

func TestAFullDiskLosesNothing(t *testing.T) {
	h := newHarness(t, 1)
	h.openWhole()
	h.work(10, false)
	h.disk.SetFull(true)
	h.work(100, false)
	if !errors.Is(h.failure, syscall.ENOSPC) || !errors.Is(h.log.Err(), syscall.ENOSPC) {
		t.Fatalf("failure: %v; %v", h.failure, h.log.Err())
	}
	h.cutPower()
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

func TestPurgeLeavesNoReleasedRecordInFilesOrMemory(t *testing.T) {
	h := newHarness(t, 1)
	h.openWhole()
	secret := []byte("an identifier")
	for range 100 {
		h.log.Append(make([]byte, h.rand.IntN(9000)), secret)
		h.sched.Run(100 * time.Microsecond)
	}
	h.log.Append(secret)
	h.log.Append(make([]byte, witness.BufferSize)) // moves that group to the heap
	h.settle()
	h.release()
	for h.log.Purge(); !h.log.Purged(); {
		h.settle()
	}
	if left := h.filesWith(secret); len(left) > 0 {
		t.Errorf("it is still in %v", left)
	}
	for _, buffer := range h.witness.Buffers() {
		if bytes.Contains(buffer.Grow(0), secret) {
			t.Error("it is still in the witness")
		}
	}
}

// A realLog runs on a real loop and disk.
type realLog struct {
	*Log
	loop     *realhost.Loop
	synced   chan uint64
	found    Recovery
	replayed [][]byte
}

func openReal(t *testing.T, dir string, w *witness.Witness) *realLog {
	t.Helper()
	loop, err := realhost.NewLoop()
	must.Succeed(t, err)
	r := &realLog{loop: loop, synced: make(chan uint64, 1<<10)}
	r.Log, r.found, err = Open(Config{
		FS: vfs.OS, Background: vfs.OS, Dir: dir, Host: loop, Witness: w, Version: 1, FileSize: 1 << 20,
		Synced: func(pos uint64) { r.synced <- pos }, Failed: func(err error) { t.Error(err) },
	}, func(_ int, record []byte) { r.replayed = append(r.replayed, record) })
	must.Succeed(t, err)
	return r
}

func (r *realLog) close() error {
	defer r.loop.Close()
	closed := make(chan error)
	r.loop.After(0, func() { r.Close(func(err error) { closed <- err }) })
	return <-closed
}

func TestOnARealLoopAndDisk(t *testing.T) {
	dir, w := t.TempDir(), witness.InMemory()
	log := openReal(t, dir, w)
	var records [][]byte
	for i := range 800 {
		record := bytes.Repeat([]byte{byte(i)}, 1+7*i)
		records = append(records, record)
		log.loop.After(0, func() { log.Append(record) })
		if i%8 == 0 {
			<-log.synced
		}
	}
	must.Succeed(t, log.close())
	log = openReal(t, dir, witness.InMemory())
	if log.found.Damaged() || !slices.EqualFunc(log.replayed, records, bytes.Equal) {
		t.Errorf("replayed %d records; %+v", len(log.replayed), log.found)
	}
	must.Succeed(t, log.close())
}

func TestWritingAllocatesNothing(t *testing.T) {
	log := openReal(t, t.TempDir(), witness.InMemory())
	head, rest := make([]byte, 8), make([]byte, 100)
	task := log.loop.NewTask(host.OnLoop, func() { log.Append(head, rest) })
	const groups = 2000                // enough for files to have grown
	var before, after runtime.MemStats // testing.AllocsPerRun would leave the loop and the writer one core to share
	runtime.ReadMemStats(&before)
	for range groups {
		task.Wake()
		<-log.synced
	}
	runtime.ReadMemStats(&after)
	if allocations := after.Mallocs - before.Mallocs; allocations >= groups { // new files need some
		t.Errorf("%d allocations for %d groups", allocations, groups)
	}
	must.Succeed(t, log.close())
}
