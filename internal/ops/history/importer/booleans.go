package importer

import (
	"fmt"
	"maps"
	"slices"

	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/history/source"
)

// booleanSpellings are how spreadsheets, data frames and databases write the labels true and false.
var booleanSpellings = map[string]string{"TRUE": "true", "True": "true", "t": "true", "FALSE": "false", "False": "false", "f": "false"}

// booleans are the cells of a column that stand for true and false.
type booleans struct {
	spellings map[string]string
	unsure    bool // they may also be labels of their own
}

// booleansOf goes by the values that filters compare a label with. A spelling that they name is a value of its own.
func booleansOf(defs *feature.Set, label string) booleans {
	var named []string
	for _, f := range defs.Features {
		for ; f != nil; f = f.Resets {
			for _, filter := range f.Where {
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
		delete(b.spellings, value)
	}
	return b
}

// read takes one of the spellings.
func (b booleans) read(cell, label string) (string, error) {
	if b.unsure {
		return "", fmt.Errorf("the value may be a boolean; pass --as-boolean %s if live events send true and false, or --as-text %[1]s if they send this text", label)
	}
	return b.spellings[cell], nil
}

// settleBooleans follows begin. An export has labels as they were sent, and t and f are letters in a folder's name or beside other values.
func (r *rowReader) settleBooleans(batch source.Batch, rows []source.Row) {
	for i := range r.folders {
		r.folders[i].booleans.allowLetters()
	}
	for i := range r.columns {
		c := &r.columns[i]
		isOther := func(row source.Row) bool {
			if row.Err != nil {
				return false
			}
			value, _ := c.cells.Clean(row.Cells[i]) // a doubtful one is empty
			return value != "" && booleanSpellings[value] == ""
		}
		switch {
		case !c.booleans.unsure:
		case hasHashed(batch.Table.Columns):
			c.booleans = booleans{}
		case slices.ContainsFunc(rows, isOther) || batch.FirstRows != nil && slices.ContainsFunc(batch.FirstRows(), isOther):
			c.booleans.allowLetters()
		}
	}
}

func (b booleans) allowLetters() {
	maps.DeleteFunc(b.spellings, func(cell, _ string) bool { return b.unsure && len(cell) == 1 })
}

// readQuotedBooleans applies --as-boolean to the strings of a JSON line.
func (r *rowReader) readQuotedBooleans() {
	for _, role := range r.reading.asBoolean {
		for i, f := range r.event.Fields {
			if label := booleanSpellings[f.Written()]; label != "" && f.Name() == r.reading.Source.Name(role) {
				r.event.Fields[i] = intake.Text(f.Name(), label)
			}
		}
	}
}
