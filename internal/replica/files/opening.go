package files

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"

	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/storage/vfs"
)

// A copy of a replica's folder may have gone on by itself, and its runs then fit this log in all but their contents.
// So each opening draws a number, and writes it beside the log before any runs are published under it.

// openingFile lies in the log's folder. It has the last opening's number, and the number and reach of the runs that that found.
const openingFile = "opening"

var errForeignRuns = fmt.Errorf("%w: the runs weren't made from this copy of the log", vfs.ErrDamaged)

// adopt checks that the runs which were just opened come from this log, and has later ones published under a new number. It blocks.
func (s *Set) adopt(found runs.Set) error {
	path := filepath.Join(s.Path(LogFolder), openingFile)
	data, err := vfs.ReadChecked(s.FS, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, vfs.ErrDamaged) {
		return err
	}
	in, published := codec.NewReader(data), s.Runs.Opening
	last, former, formerThrough := in.Uvarint(), in.Uvarint(), in.Uvarint()
	if len(found) > 0 && published != last && (published != former || found.Through() > formerThrough) {
		return errForeignRuns
	}
	s.Runs.Opening = s.opening
	err = vfs.WriteAtomic(s.FS, path, codec.AppendUvarints(nil, s.opening, published, found.Through()))
	if errors.Is(err, syscall.ENOSPC) { // a full disk mustn't stop a start, which then continues the last opening
		s.Runs.Opening, err = last, nil
	}
	return err
}
