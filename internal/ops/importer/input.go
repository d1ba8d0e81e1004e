package importer

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"example.com/velocity/internal/ops/formats/source"
)

// An input is one of the files to import.
type input struct {
	*source.Input
	info        fs.FileInfo     // nil for a pipe, which can be read only once
	unsurveyed  bool            // the survey didn't wait for its end, so each batch's amounts are checked before it loads
	letters     *letterSearches // nil for a pipe
	empty       bool
	emptyExport bool // in Parquet, which shows by its columns even without a note
}

// inspect checks that a file can be opened and has a usable header.
func (r *run) inspect(path string) (input, error) {
	in := &source.Input{Path: path}
	if path == source.Stdin {
		return input{Input: in}, nil
	}
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return input{}, err
	case info.IsDir():
		return input{}, fmt.Errorf("%s is a folder; name the files in it", path)
	case !info.Mode().IsRegular():
		return input{Input: in}, nil
	}
	file, err := in.Open(r.Reading.Source)
	if err != nil {
		return input{}, err
	}
	defer file.Close()
	found := input{Input: in, info: info, letters: &letterSearches{found: map[string]bool{}}}
	for batch := (source.Batch{}); err == nil && (batch.Size == 0 || len(batch.Rows()) == 0); {
		batch, err = file.Next()
	}
	if mayNotRepeat(err) { // damage stops the import in its turn
		return input{}, fmt.Errorf("%s: %w", path, err)
	}
	found.empty = errors.Is(err, io.EOF)
	found.emptyExport = found.empty && file.HasNoteColumn()
	return found, nil
}

func mayNotRepeat(err error) bool { return errors.As(err, &source.ReadError{}) }

func allRegular(inputs []input) bool {
	return !slices.ContainsFunc(inputs, func(in input) bool { return in.info == nil })
}

func totalSize(inputs []input) (size int64) {
	for _, in := range inputs {
		if in.info != nil {
			size += in.info.Size()
		}
	}
	return size
}
