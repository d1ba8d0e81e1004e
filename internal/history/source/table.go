package source

import (
	"fmt"
	"slices"
	"strings"
)

// A Role says what a column holds: a field's number, or one of the constants.
type Role int

// The roles other than fields.
const (
	ID Role = -1 - iota
	Type
	Time
	Hashed
	Note
	Ignored
	Unnamed // must stay empty, as after a separator at the end of each line
)

var namedRoles = map[string]Role{"id": ID, "type": Type, "time": Time, "hashed": Hashed, "export_note": Note}

// A Column is one column of a table.
type Column struct {
	Name string // as in the file
	Role Role
}

// A Table describes the rows of a CSV or Parquet file.
type Table struct {
	Columns []Column
	Typed   bool // the file has types, so its text is not a spreadsheet's rendering of something else
	Padded  bool // the header has spaces around its names, so the cells have them too
}

var nameFolder = strings.NewReplacer(" ", "_", "-", "_", "\u00a0", "_", byteOrderMark, "")

// fold makes "Card Token" and "card_token" the same name.
func fold(name string) string { return nameFolder.Replace(strings.ToLower(strings.TrimSpace(name))) }

// fieldName folds a name, and drops the group in which an export's fields stand.
func fieldName(name string) string { return strings.TrimPrefix(fold(name), "fields.") }

// Ignores reports whether a column or field is to be left out.
func (o Options) Ignores(name string) bool {
	return slices.ContainsFunc(o.Ignore, func(ignored string) bool { return fieldName(ignored) == fieldName(name) })
}

func (o Options) role(name string) (role Role, known bool) {
	if o.Ignores(name) {
		return Ignored, true
	}
	exact := slices.Index(o.Fields, strings.TrimPrefix(name, "fields.")) // two fields may fold alike
	name = fold(name)
	for from, to := range o.Rename {
		if fold(from) == name {
			name = fold(to)
			break
		}
	}
	if role, ok := namedRoles[name]; ok {
		return role, true
	} else if name == "" {
		return Unnamed, true
	}
	name = fieldName(name)
	field := slices.IndexFunc(o.Fields, func(field string) bool { return fold(field) == name })
	if field < 0 {
		return Ignored, false
	} else if exact >= 0 && fold(o.Fields[exact]) == name {
		field = exact
	}
	return Role(field), true
}

// columns gives each name its role. An unknown one is an error, so that a typo can't turn into a low count.
func (o Options) columns(names []string) ([]Column, error) {
	var columns []Column
	var unknown []string
	taken := map[Role]string{}
	for i, name := range names {
		role, known := o.role(name)
		if !known {
			unknown = append(unknown, name)
		} else if role == Unnamed && i == 0 {
			role = Ignored // row numbers, as data frames write them
		}
		if other, twice := taken[role]; twice && role != Ignored && role != Unnamed {
			return nil, fmt.Errorf("the columns %q and %q hold the same thing", other, name)
		}
		taken[role] = name
		columns = append(columns, Column{name, role})
	}
	for _, required := range []string{"id", "type", "time"} {
		if _, ok := taken[namedRoles[required]]; !ok {
			return nil, fmt.Errorf("there is no column %q; the header must name id, type and time, or pass --column NAME=%s",
				required, required)
		}
	}
	if len(unknown) > 0 {
		return nil, fmt.Errorf("the columns %q are not declared fields (%s); pass --column NAME=FIELD or --ignore NAME",
			unknown, strings.Join(o.Fields, ", "))
	}
	return columns, nil
}
