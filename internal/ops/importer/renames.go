package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/formats/source"
	"example.com/velocity/internal/ops/transfer"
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
	open := in.Glance
	if whole {
		open = in.Look
	}
	file, err := open(o)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	columns := file.Columns()
	if !file.Blank() {
		columns = append(columns, source.Column{}) // JSON lines list only some
	}
	for whole = whole && file.FixedColumns() == nil; whole && len(o.UnusedRenames(columns)) > 0; {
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

// noteFor follows the fields of an export that are loaded under other names. Their erasures go with them.
// What the note says of a name that a column has left or taken no longer holds, so that field counts as new.
func noteFor(exported transfer.ExportNote, defs *feature.Set, o source.Options) (control.Note, error) {
	tombstones := exported.Tombstones
	for _, from := range slices.Sorted(maps.Keys(exported.Kinds)) {
		role, _ := o.FieldRole(from)
		if role < 0 || o.Name(role) == from {
			continue
		}
		to := o.Name(role)
		if tombstones.Len() == 0 || !isHashed(defs.Fields[role].Kind()) {
			continue
		}
		if isHashed(exported.Kinds[to]) { // no tombstone says which field it is for, so those of that name can't be left out
			return control.Note{}, fmt.Errorf("the export has erasures, and a field %s of its own, so %s would lose the values that were erased there. "+
				"Load it under a name that the export doesn't have", to, from)
		}
		tombstones = slices.Concat(tombstones, exported.Tombstones.Renamed(from, to))
	}
	exported.Tombstones = tombstones
	return exported.For(defs, leftOut(&exported, o)), nil
}

// leftOut returns a test for the fields that don't get the export's values of their name, since they are ignored or renamed.
func leftOut(exported *transfer.ExportNote, o source.Options) func(field string) bool {
	var renamed []string
	for from := range exported.Kinds {
		if role, _ := o.FieldRole(from); role >= 0 && o.Name(role) != from {
			renamed = append(renamed, from, o.Name(role))
		}
	}
	return func(field string) bool { return o.IgnoresField(field) || slices.Contains(renamed, field) }
}

// isHashed takes a field's kind, or nothing for no field.
func isHashed(kind string) bool {
	return kind != "" && kind != string(feature.Integer) && kind != string(feature.Label)
}
