package importer

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/formats/source"
)

// booleanSpellings are how spreadsheets, data frames and databases write the labels true and false.
var booleanSpellings = map[string]string{
	"TRUE": "true", "True": "true", "T": "true", "t": "true", "YES": "true", "Yes": "true", "yes": "true", "Y": "true", "y": "true", "1": "true",
	"FALSE": "false", "False": "false", "F": "false", "f": "false", "NO": "false", "No": "false", "no": "false", "N": "false", "n": "false", "0": "false",
}

// doubtedSpellings are those that need an option in a label of which nothing is known. Live events often send the others.
var doubtedSpellings = []string{"TRUE", "True", "t", "FALSE", "False", "f"}

// booleans are the cells of a column that stand for true and false.
type booleans struct {
	spellings  map[string]string
	vouched    bool        // by --as-boolean, so that any other cell is a mistake
	unsure     bool        // they may also be labels of their own
	hasLetters func() bool // shows t and f to be that
}

// booleansOf goes by the values that filters compare a label with. A spelling that they name is a value of its own, and so may the others be.
func booleansOf(defs *feature.Set, label string) booleans {
	var named []string
	for _, f := range defs.Features {
		for ; f != nil; f = f.Resets {
			for _, filter := range feature.FieldFilters(f.Where) {
				if filter.Field == label {
					named = append(named, filter.Values...)
				}
			}
		}
	}
	if named != nil && !slices.Contains(named, "true") && !slices.Contains(named, "false") {
		return booleans{}
	}
	b := booleans{spellings: maps.Clone(booleanSpellings), unsure: named == nil}
	for _, value := range named {
		b.unsure = b.unsure || booleanSpellings[value] != ""
		delete(b.spellings, value)
	}
	return b
}

func (b booleans) read(cell, label string) (string, error) {
	if b.vouched {
		return vouchedBoolean(cell, label)
	}
	if b.spellings[cell] == "" || b.unsure && !slices.Contains(doubtedSpellings, cell) || len(cell) == 1 && b.hasLetters != nil && b.hasLetters() {
		return cell, nil
	} else if b.unsure {
		return "", fmt.Errorf("the value may be a boolean; pass --as-boolean %s if live events send true and false, or --as-text %[1]s if they send this text", label)
	}
	return b.spellings[cell], nil
}

func vouchedBoolean(value, label string) (string, error) {
	if whole, isNumber := intake.ParseWhole(value); isNumber {
		value = strconv.FormatInt(whole, 10)
	}
	if value = strings.ToLower(value); value == "" || value == "true" || value == "false" {
		return value, nil
	} else if known := booleanSpellings[value]; known != "" {
		return known, nil
	}
	return "", fmt.Errorf("--as-boolean %s doesn't know this value; write true or false", label)
}

// settleBooleans follows begin. An export has labels as they were sent.
func (r *rowReader) settleBooleans(ctx context.Context, batch source.Batch, rows []source.Row) {
	for _, c := range r.unsureColumns() {
		c.booleans.hasLetters = sync.OnceValue(func() bool { return r.run.hasLetters(ctx, c.cells.Name, batch, rows) })
		if batch.Table != nil && hasHashed(batch.Table.Columns) {
			c.booleans = booleans{}
		}
	}
}

func (r *rowReader) unsureColumns() (all []*column) {
	for i := range r.columns {
		all = append(all, &r.columns[i])
	}
	for i := range r.folders {
		all = append(all, &r.folders[i].column)
	}
	return slices.DeleteFunc(all, func(c *column) bool { return !c.booleans.unsure })
}

// readQuotedBooleans applies --as-boolean to the strings and numbers of a JSON line.
func (r *rowReader) readQuotedBooleans() error {
	for _, role := range r.reading.asBoolean {
		for i, f := range r.event.Fields {
			if f.Written() != "" && f.Name() == r.reading.Source.Name(role) {
				label, err := vouchedBoolean(strings.TrimSpace(f.Written()), f.Name())
				if err != nil {
					return err
				}
				r.event.Fields[i] = intake.Text(f.Name(), label)
			}
		}
	}
	return nil
}
