package source

import (
	"fmt"
	"maps"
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
	Arrived
	Imported
)

// ArrivedName is that of the column which says when a row was sent.
const ArrivedName = "arrived"

// ImportedName is that of an export's column which says that a row was imported. In any other file it is an ordinary name.
const ImportedName = "imported"

var namedRoles = map[string]Role{"id": ID, "type": Type, "time": Time, "hashed": Hashed, "export_note": Note}

// A Column is one column of a table.
type Column struct {
	Name string // as in the file
	Role Role
	Form Form
	// Places are those after the point of a Parquet decimal. Its cells leave out the zeros at their end.
	Places int
}

// A Form says what a file tells of a column's values.
type Form int

// The forms.
const (
	Untyped Form = iota // text that may be a rendering of anything
	String              // text that is meant as text
	Number              // written as in JSON
	Whole               // a Number that can have no fraction
)

// A Table describes the rows of a CSV or Parquet file.
type Table struct {
	Columns []Column
	Padded  bool // the header has spaces around its names, so the cells have them too
}

var nameFolder = strings.NewReplacer(" ", "_", "-", "_", "\u00a0", "_", byteOrderMark, "")

// fold makes "Card Token" and "card_token" the same name.
func fold(name string) string { return nameFolder.Replace(strings.ToLower(strings.TrimSpace(name))) }

// fieldName folds a name, and drops the group in which an export's fields stand.
func fieldName(name string) string { return strings.TrimPrefix(fold(name), "fields.") }

// IgnoresField reports whether a field is to be left out. Its own name may begin like the group's.
func (o Options) IgnoresField(name string) bool { return o.ignores(fold(name)) }

func (o Options) ignores(field string) bool {
	return slices.ContainsFunc(o.Ignore, func(ignored string) bool { return fieldName(ignored) == field })
}

// FieldRole says what an export's field of that name is loaded as.
func (o Options) FieldRole(name string) (role Role, known bool) { return o.Role("fields." + name) }

// LoadedName returns the name under which an export's field is read, which is empty if it is left out.
func (o Options) LoadedName(field string) string {
	if role, known := o.FieldRole(field); known {
		return o.Name(role)
	}
	return field
}

// Role says what a column of that name holds.
func (o Options) Role(name string) (role Role, known bool) {
	if o.ignores(fieldName(name)) {
		return Ignored, true
	}
	exact := slices.Index(o.Fields, strings.TrimPrefix(name, "fields.")) // two fields may fold alike
	name = fold(name)
	for from, to := range o.Rename {
		if fieldName(from) == fieldName(name) {
			name = fold(to)
			break
		}
	}
	if role, ok := namedRoles[name]; ok {
		return role, true
	} else if name == "" {
		return Unnamed, true
	} else if name == ArrivedName && !slices.Contains(o.Fields, name) {
		return Arrived, true
	}
	name = fieldName(name)
	field := slices.IndexFunc(o.Fields, func(field string) bool { return fold(field) == name })
	if field < 0 {
		return Ignored, slices.ContainsFunc(o.Ignore, func(group string) bool { return strings.HasPrefix(name, fieldName(group)+".") })
	} else if exact >= 0 && fold(o.Fields[exact]) == name {
		field = exact
	}
	return Role(field), true
}

// Name is the reverse of Role.
func (o Options) Name(role Role) string {
	if role >= 0 {
		return o.Fields[role]
	}
	for name, named := range namedRoles {
		if named == role {
			return name
		}
	}
	return ""
}

// hasGroupedFields reports that a table has its fields as an export writes them, so that a bare name is no field's.
func hasGroupedFields(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "fields.") })
}

// TypeAdvice is for rows without a type.
const TypeAdvice = "pass --type TYPE if all rows have the same, or --column NAME=type"

// columns gives each name its role. An unknown one is an error, so that a typo can't turn into a low count.
func (o Options) columns(names []string) ([]Column, error) {
	var columns []Column
	var unknown strangers
	taken := map[Role]string{}
	exported := hasRole(names, Hashed) && hasRole(names, Note)
	for i, name := range names {
		role, known := o.Role(name)
		if named := namedRoles[fold(name)]; exported && (named == Hashed || named == Note) { // an option can only mean a field of that name
			role, known = named, true
		} else if name == ArrivedName && o.Name(role) == name && slices.Contains(names, "fields."+name) {
			role = Arrived
		} else if name == ImportedName && hasRole(names, Hashed) && (!known || hasGroupedFields(names)) {
			role, known = Imported, true
		}
		if !known {
			unknown.add(name, i+1)
		} else if role == Unnamed && i == 0 {
			role = Ignored // row numbers, as data frames write them
		}
		if other, twice := taken[role]; twice && role != Ignored && role != Unnamed {
			return nil, fmt.Errorf("the columns %q and %q hold the same thing", other, name)
		}
		taken[role] = name
		columns = append(columns, Column{Name: name, Role: role})
	}
	switch name := o.missing(slices.Collect(maps.Keys(taken))); {
	case name == "type":
		return nil, fmt.Errorf(`there is no column "type"; %s`, TypeAdvice)
	case name != "":
		return nil, fmt.Errorf("there is no column %q; the header must name id, type and time, or pass --column NAME=%[1]s", name)
	case len(unknown.names) > 0:
		return nil, o.undeclared("the file's columns", unknown)
	}
	return columns, nil
}

// hasRole goes by the names alone, whatever the options say.
func hasRole(names []string, role Role) bool {
	return slices.ContainsFunc(names, func(name string) bool { return namedRoles[fold(name)] == role })
}

// missing names a column that every event needs, and that neither these roles nor the folders give.
func (o Options) missing(roles []Role) string {
	for _, name := range []string{"id", "type", "time"} {
		if role := namedRoles[name]; !slices.Contains(roles, role) && !hasFolder(o.Folders, role) {
			return name
		}
	}
	return ""
}
