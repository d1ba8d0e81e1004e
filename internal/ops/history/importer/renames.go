package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"example.com/velocity/internal/ops/history/source"
)

// checkRenames refuses a --column that names no column of any file. If it is misspelt, the column would load under its own name.
func (r *run) checkRenames(ctx context.Context) error {
	o := r.Reading.Source
	var seen []source.Column
	for _, whole := range []bool{false, true} { // the first headers usually settle it
		for _, in := range r.inputs {
			if len(o.UnusedRenames(seen)) == 0 {
				return nil
			}
			columns, err := columnsOf(ctx, in, o, whole)
			if err != nil {
				return err
			}
			seen = append(seen, columns...)
		}
	}
	if unused := o.UnusedRenames(seen); len(unused) > 0 && len(seen) > 0 { // blank files have no columns to miss
		return fmt.Errorf("--column %s=%s: no file has that column", unused[0], o.Rename[unused[0]])
	}
	return nil
}

// columnsOf returns the columns of a file's first header or, with whole, of all its headers.
func columnsOf(ctx context.Context, in input, o source.Options, whole bool) ([]source.Column, error) {
	file, err := in.Look(o)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	columns := file.Columns()
	for whole = whole && file.FixedColumns() == nil; whole; {
		if _, err := file.Next(); errors.Is(err, io.EOF) {
			break
		} else if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, fmt.Errorf("%s: %w", in.Path, err)
		}
		for _, c := range file.Columns() {
			if !slices.Contains(columns, c) {
				columns = append(columns, c)
			}
		}
	}
	return columns, nil
}
