package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
)

// errCorrupt is Linux's EUCLEAN, which other systems lack.
const errCorrupt = syscall.Errno(117)

// ReadError wraps ErrUnreadable round the error of opening or reading a file, if that tells of a bad sector, or of a failed
// check in the file system. Others, such as a lack of descriptors, say nothing about the file.
func ReadError(err error) error {
	if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, errCorrupt) {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return err
}

// FailedToRead reports whether an error comes only from opening or reading files, which leaves all that was stored as it was.
func FailedToRead(err error) bool {
	switch found := err.(type) { //nolint:errorlint // it walks the whole tree, of which errors.As finds one branch
	case *fs.PathError:
		return slices.Contains([]string{"open", "read", "readdirent", "stat"}, found.Op)
	case interface{ Unwrap() error }:
		return err == ErrUnreadable || FailedToRead(found.Unwrap()) //nolint:errorlint // as above
	case interface{ Unwrap() []error }:
		return !slices.ContainsFunc(found.Unwrap(), func(inner error) bool { return !FailedToRead(inner) })
	}
	return false
}
