package files

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/storage/vfs"
)

// A copy of a replica's folder, or of its running machine, may have gone on by itself. Its runs then fit this log in all but
// their contents. So each manifest has a mark that follows from those, which is written beside the log before the manifest is.

// openingFile lies in the log's folder. It has the latest manifest's mark, and the mark and reach of the one before.
const openingFile = "opening"

var errForeignRuns = fmt.Errorf("%w: the runs weren't made from this copy of the log", vfs.ErrDamaged)

// adopt checks that the runs which were just opened come from this log, and has later ones announced there. It blocks.
func (s *Set) adopt(found runs.Set) error {
	path := filepath.Join(s.Path(LogFolder), openingFile)
	data, err := vfs.ReadChecked(s.FS, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, vfs.ErrDamaged) {
		return err
	}
	in, published := codec.NewReader(data), s.Runs.Mark
	last, former, formerThrough := in.Uvarint(), in.Uvarint(), in.Uvarint()
	if len(found) > 0 && published != last && (published != former || found.Through() > formerThrough) {
		return errForeignRuns
	}
	s.Runs.Announce = s.announce
	return nil
}

func (s *Set) announce(files vfs.FS, next, former, formerThrough uint64) error {
	return vfs.WriteAtomic(files, filepath.Join(s.Path(LogFolder), openingFile), codec.AppendUvarints(nil, next, former, formerThrough))
}
