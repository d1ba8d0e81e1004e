package scheduler

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/storage/vfs"
)

// A bubbleHost has the clock of package synctest.
type bubbleHost struct {
	host.Host
	origin time.Time
}

func (h bubbleHost) Now() time.Duration         { return time.Since(h.origin) }
func (bubbleHost) Go(_ host.Priority, f func()) { go f() }
func (bubbleHost) Pace(host.Priority)           {}
func (bubbleHost) Sleep(span time.Duration)     { time.Sleep(span) }

// A slowFS takes as long for each write and sync, however many are under way.
type slowFS struct {
	vfs.FS
	takes time.Duration
}

type slowFile struct {
	vfs.File
	fs *slowFS
}

func (s *slowFS) Create(path string) (vfs.File, error) {
	f, err := s.FS.Create(path)
	return slowFile{f, s}, err
}

func (f slowFile) WriteOut(int64, int64) error { return f.Sync() }

func (f slowFile) Sync() error {
	time.Sleep(f.fs.takes)
	return nil
}

func besideRequests(disk vfs.FS) *Scheduler {
	s := New(disk, bubbleHost{origin: time.Now()})
	s.busyUntil.Store(int64(time.Hour))
	return s
}

// appendToLogs has each of them append ten times, and returns how long one append took on average.
func appendToLogs(t *testing.T, s *Scheduler, logs int) time.Duration {
	const appends = 10
	began := time.Now()
	var jobs sync.WaitGroup
	for i := range logs {
		f := create(t, s.For(host.Urgent), fmt.Sprint("/", began.UnixNano(), "-", i))
		jobs.Go(func() {
			for at := range int64(appends) {
				if _, err := f.WriteAt([]byte{1}, at); errors.Join(err, f.Sync()) != nil {
					t.Error("an append has failed")
				}
			}
		})
	}
	jobs.Wait()
	return time.Since(began) / appends
}

func TestManyLogsDontWaitForEachOthersSyncs(t *testing.T) {
	for logs, takes := range map[int]time.Duration{21: 100 * time.Millisecond, 256: 3 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			if took := appendToLogs(t, besideRequests(&slowFS{simfs.New(1), takes}), logs); took > 2*takes+50*time.Millisecond {
				t.Errorf("with %d logs and syncs of %v, an append takes %v", logs, takes, took)
			}
		})
	}
}

func TestLogsTakeTurnsAgainOnceTheDiskIsQuick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const logs = 4
		disk := &slowFS{simfs.New(1), time.Second}
		s := besideRequests(disk)
		appendToLogs(t, s, logs)
		time.Sleep(5 * time.Second)
		disk.takes = time.Millisecond
		if took := appendToLogs(t, s, logs); took < 2*logs*disk.takes {
			t.Errorf("an append takes only %v, so they overlap", took)
		}
	})
}
