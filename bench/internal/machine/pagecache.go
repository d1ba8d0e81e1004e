package machine

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// A Footprint is the size of some files, and how much of that the page cache holds.
type Footprint struct {
	Bytes  int64 `json:"bytes"`
	Cached int64 `json:"cached_bytes"`
}

// CachedPercent returns the share that the page cache holds.
func (f Footprint) CachedPercent() float64 { return 100 * float64(f.Cached) / float64(max(f.Bytes, 1)) }

// MeasureFiles adds up the files under dir whose names end in suffix. It needs Linux 6.5.
func MeasureFiles(dir, suffix string) (total Footprint, err error) {
	err = eachFile(dir, suffix, func(f *os.File, size int64) error {
		var stat unix.Cachestat_t
		if err := unix.Cachestat(uint(f.Fd()), &unix.CachestatRange{}, &stat, 0); err != nil {
			return fmt.Errorf("asking for the cached pages of %s: %w", f.Name(), err)
		}
		total.Bytes += size
		total.Cached += min(int64(stat.Cache)*int64(os.Getpagesize()), size)
		return nil
	})
	return total, err
}

// EvictFiles drops those files from the page cache, but for a share at the start of each.
func EvictFiles(dir, suffix string, keep float64) error {
	return eachFile(dir, suffix, func(f *os.File, size int64) error {
		return unix.Fadvise(int(f.Fd()), int64(float64(size)*keep), 0, unix.FADV_DONTNEED)
	})
}

// CacheFiles reads those files into the page cache.
func CacheFiles(dir, suffix string) error {
	return eachFile(dir, suffix, func(f *os.File, _ int64) error {
		_, err := io.Copy(io.Discard, f)
		return err
	})
}

// eachFile passes over files that a running server removes meanwhile.
func eachFile(dir, suffix string, use func(f *os.File, size int64) error) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && strings.HasSuffix(path, suffix) {
			err = withFile(path, use)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func withFile(path string, use func(f *os.File, size int64) error) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	info, err := f.Stat()
	if err == nil {
		err = use(f, info.Size())
	}
	return errors.Join(err, f.Close())
}
