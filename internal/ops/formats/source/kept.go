package source

import (
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

// A Kept is a row's value for one of Options.Keep, as the file has it. The zero value is none.
type Kept struct {
	Text string
	// Literal says that the text is JSON other than a string, such as a number.
	Literal bool
}

// keptAs returns the place of a column or a member in Keep, or -1.
func (o Options) keptAs(name string) int {
	return slices.IndexFunc(o.Keep, func(kept string) bool { return fieldName(kept) == fieldName(name) })
}

// ReadKept fills in a row's value for each of Options.Keep. It calls found with the place of each that the row has, even if that is empty.
func (f *Flattener) ReadKept(batch *Batch, row *Row, values []Kept, found func(int)) {
	if len(values) == 0 {
		return
	}
	clear(values)
	take := func(name string, value Kept) {
		if i := f.Options.keptAs(name); i >= 0 {
			values[i] = value
			found(i)
		}
	}
	for _, folder := range batch.Folders {
		take(folder.Name, Kept{Text: folder.Value})
	}
	if batch.Table == nil {
		_ = f.eachMember(row.JSON, func(path []byte, value jsontext.Value) { take(string(path), keptMember(value)) }) // the row has been read once
		return
	}
	for i, cell := range row.Cells {
		column := batch.Table.Columns[i]
		take(column.Name, Kept{cell, column.Form >= Number && jsontext.Value(cell).IsValid()})
	}
}

func keptMember(value jsontext.Value) Kept {
	switch value.Kind() {
	case 'n':
		return Kept{}
	case '"':
		text, _ := jsontext.AppendUnquote(nil, value) // it mends a lone surrogate
		return Kept{Text: string(text)}
	}
	return Kept{string(value), true}
}
