package scheduler

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
)

// A coldFile has nothing in the page cache, and takes a millisecond for each read.
type coldFile struct{ vfs.File }

func (coldFile) ExpectRandomReads()               {}
func (coldFile) Forget(int64, int64)              {}
func (coldFile) ReadCachedAt([]byte, int64) error { return vfs.ErrWouldBlock }

func (coldFile) ReadAt(p []byte, _ int64) (int, error) {
	time.Sleep(time.Millisecond)
	return len(p), nil
}

func TestSpareReadsTakeHalfOfTheDisksTimeBesideRequestsAndOtherwiseAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const steps = 8
		for s, want := range map[*Scheduler]time.Duration{
			besideRequests(nil):                      2 * steps * time.Millisecond,
			New(nil, bubbleHost{origin: time.Now()}): steps * time.Millisecond,
		} {
			began := time.Now()
			must.Succeed(t, s.ReadSpare(coldFile{}, make([]byte, steps*spareStep), 0))
			if took := time.Since(began); took != want {
				t.Errorf("they took %v, not %v", took, want)
			}
		}
	})
}
