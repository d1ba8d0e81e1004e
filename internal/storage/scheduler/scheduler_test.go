package scheduler

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

// A dreamer's clock moves only when it sleeps, and after each sleep a request writes.
type dreamer struct {
	host.Host
	scheduler *Scheduler
	now       atomic.Int64
}

func (d *dreamer) Now() time.Duration         { return time.Duration(d.now.Load()) }
func (*dreamer) Go(_ host.Priority, f func()) { go f() }
func (*dreamer) Pace(host.Priority)           {}

func (d *dreamer) Sleep(span time.Duration) {
	d.now.Add(int64(span))
	d.scheduler.NoteRequestWrite()
}

func newScheduler(disk vfs.FS, busy bool) *Scheduler {
	d := new(dreamer)
	d.scheduler = New(disk, d)
	if busy {
		d.scheduler.NoteRequestWrite()
	}
	return d.scheduler
}

func create(t *testing.T, disk vfs.FS, path string) vfs.File {
	t.Helper()
	f, err := disk.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = f.Close() })
	return f
}

func TestAnyRangeOfARealFileReadsAndWritesAsInMemory(t *testing.T) {
	for _, busy := range []bool{false, true} {
		r := rand.New(rand.NewPCG(1, 2))
		pick := func(limit int) int {
			return r.IntN(limit>>r.IntN(3)>>(8*r.IntN(2))) &^ (r.IntN(2) * (vfs.BlockSize - 1))
		}
		f := create(t, newScheduler(vfs.OS, busy).For(host.Stream), filepath.Join(t.TempDir(), "file"))
		memory := vfs.AlignedBuffer(2 << 20)[:2<<20]
		var want []byte
		for range 200 {
			p, offset := memory[pick(9000):][:pick(1500<<10)], pick(2<<20)
			if r.IntN(2) == 0 && len(p) > 0 {
				_, _ = rand.NewChaCha8([32]byte{byte(r.Uint32())}).Read(p)
				want = append(want, make([]byte, max(0, offset+len(p)-len(want)))...)
				copy(want[offset:], p)
				if n, err := f.WriteAt(p, int64(offset)); n != len(p) || err != nil {
					t.Fatalf("wrote %d of %d at %d: %v", n, len(p), offset, err)
				}
				continue
			}
			rest := want[min(offset, len(want)):]
			n, err := f.ReadAt(p, int64(offset))
			if !bytes.Equal(p[:n], rest[:min(len(p), len(rest))]) || (n < len(p)) != errors.Is(err, io.EOF) {
				t.Fatalf("read %d of %d at %d, in %d: %v", n, len(p), offset, len(want), err)
			}
			if r.IntN(4) == 0 {
				want = want[:min(offset, len(want))]
				must.Succeed(t, f.Truncate(int64(len(want))))
			}
		}
	}
}

// A watchedFS counts the writes that overlap.
type watchedFS struct {
	vfs.FS
	writing, overlaps atomic.Int64
	failure           error
}

type watchedFile struct {
	vfs.File
	fs *watchedFS
}

func (w *watchedFS) Create(path string) (vfs.File, error) {
	f, err := w.FS.Create(path)
	return watchedFile{f, w}, err
}

func (f watchedFile) WriteOut(offset, size int64) error {
	f.fs.overlaps.Add(f.fs.writing.Add(1) - 1)
	defer f.fs.writing.Add(-1)
	return cmp.Or(f.fs.failure, f.File.WriteOut(offset, size))
}

func TestBesideRequestsWorkGoesOneSmallStepAtATime(t *testing.T) {
	const size = 4 << 20
	uncached := simfs.New(1)
	uncached.SetCacheMisses(1)
	disk := &watchedFS{FS: uncached}
	s := newScheduler(disk, true)
	var jobs sync.WaitGroup
	for p := range host.Batch + 1 {
		path := fmt.Sprint("/", p)
		f := create(t, s.For(p), path)
		jobs.Go(func() {
			_, writeErr := f.WriteAt(make([]byte, size), 0)
			_, readErr := f.ReadAt(make([]byte, 256<<10), 5)
			if err := errors.Join(writeErr, readErr, f.Sync(), s.For(p).SyncDir("/"), s.For(p).Remove(path)); err != nil {
				t.Error(err)
			}
		})
	}
	jobs.Wait()
	for p := range host.Batch + 1 {
		totals := s.Totals(p)
		got := [...]int64{totals.BytesWritten.Load(), totals.BytesRead.Load(), totals.BytesFreed.Load(), totals.Steps.Load()}
		if want := [...]int64{size, 256 << 10, size, size/transferStep + 4 + 3 + size/freeStep}; got != want {
			t.Errorf("priority %d: %v, want %v", p, got, want)
		}
	}
	if left, _ := disk.List("/"); disk.overlaps.Load() > 0 || len(left) > 0 {
		t.Errorf("%d writes overlapped, and %v is left", disk.overlaps.Load(), left)
	}
}

func TestAReadFromThePageCacheTakesNoTurn(t *testing.T) {
	s := newScheduler(simfs.New(1), true)
	f, p := create(t, s.For(host.Batch), "/file"), make([]byte, 1<<20)
	must.Get(f.WriteAt(p, 0))
	must.Succeed(t, f.Sync())
	steps := s.Totals(host.Batch).Steps.Load()
	if n := must.Get(f.ReadAt(p, 0)); n != len(p) || s.Totals(host.Batch).Steps.Load() != steps {
		t.Errorf("%d bytes took %d steps", n, s.Totals(host.Batch).Steps.Load()-steps)
	}
}

func TestWithoutRequestsNothingWaits(t *testing.T) {
	s := newScheduler(simfs.New(1), false)
	_, err := create(t, s.For(host.Batch), "/file").WriteAt(make([]byte, 4<<20), 0)
	if steps := s.Totals(host.Batch).Steps.Load(); err != nil || steps != 4 || s.host.Now() != 0 {
		t.Errorf("%d steps in %v: %v", steps, s.host.Now(), err)
	}
}

func TestErrorsReachTheCaller(t *testing.T) {
	disk := simfs.New(1)
	stream := newScheduler(disk, true).For(host.Stream)
	f := create(t, stream, "/file")
	disk.SetFull(true)
	disk.FailSyncs(true)
	_, err := f.WriteAt(make([]byte, 1<<20), 0)
	for want, got := range map[error]error{syscall.ENOSPC: err, syscall.EIO: f.Sync(), fs.ErrNotExist: stream.Remove("/other")} {
		if !errors.Is(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

func TestAWriteThatFailsOnItsWayFailsTheSync(t *testing.T) {
	f := create(t, newScheduler(&watchedFS{FS: simfs.New(1), failure: syscall.EIO}, true).For(host.Stream), "/file")
	must.Get(f.WriteAt(make([]byte, aheadBy), 0))
	if first, second := f.Sync(), f.Sync(); !errors.Is(first, syscall.EIO) || !errors.Is(second, syscall.EIO) {
		t.Errorf("got %v, and then %v", first, second)
	}
}

func TestUnderTheSimulatorOnlyBackgroundJobsLetOtherThingsHappen(t *testing.T) {
	for p, want := range map[host.Priority]bool{host.Urgent: false, host.Batch: true} {
		h := simhost.New(1).NewHost()
		s, happened := New(simfs.New(1), h), false
		s.NoteRequestWrite()
		h.After(0, func() { happened = true })
		if _, err := create(t, s.For(p), "/file").WriteAt(make([]byte, 4<<20), 0); err != nil || happened != want {
			t.Errorf("priority %d: %v, %v", p, happened, err)
		}
	}
}
