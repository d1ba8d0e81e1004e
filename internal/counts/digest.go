package counts

import (
	"errors"
	"io/fs"
	"path/filepath"

	"example.com/velocity/internal/counts/batch"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/feature"
)

// OpenBucketsToo is a closeAfter with which every bucket counts as closed.
const OpenBucketsToo = -400 * feature.Day

// ErrExpired refuses a moment whose windows reach back before what the batch view still holds.
var ErrExpired = batch.ErrExpired

// PinDigest returns a function that sums up every bucket of the batch view as it is now, without reading the log.
// Replicas at one position get the same digest. The function blocks, and must be called once, without the lock.
func (s *Store) PinDigest(asOf int64) func() (uint64, error) {
	version, scope := s.batch.Retain(), batch.Scope{Log: s.log(), AsOf: asOf, CloseAfter: OpenBucketsToo}
	return func() (uint64, error) {
		defer s.locked(s.considerCompaction)()
		defer version.Release()
		return version.Digest(scope)
	}
}

const streamFile = "stream"

// RemoveSavedStream durably removes the stream's file from a store's folder. A store can always do without it.
func RemoveSavedStream(files vfs.FS, dir string) error {
	if err := files.Remove(filepath.Join(dir, streamFile)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return files.SyncDir(dir)
}
