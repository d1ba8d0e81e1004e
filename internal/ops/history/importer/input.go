package importer

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"example.com/velocity/internal/ops/history/source"
)

// An input is one of the files to import.
type input struct {
	*source.Input
	info   fs.FileInfo // nil for a pipe, which can be read only once
	empty  bool
	export bool // as far as its columns tell
}

// inspect checks that a file can be opened and has a usable header.
func inspect(path string, o source.Options) (input, error) {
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
	file, err := in.Open(o)
	if err != nil {
		return input{}, err
	}
	defer file.Close()
	batch, err := file.Next() // any other error comes again in its turn
	for err == nil && len(batch.Rows()) == 0 {
		batch, err = file.Next()
	}
	return input{in, info, errors.Is(err, io.EOF), file.HasNoteColumn()}, nil
}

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
