package importer

import (
	"fmt"
	"slices"
	"strings"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/formats/source"
	"example.com/velocity/internal/ops/formats/spelling"
)

// maxScale is the most decimal places that a 64-bit integer has room for.
const maxScale = 18

// A Reading says how to understand the files. A column goes by its own name or by its field's.
type Reading struct {
	Source      source.Options // all but its Rename, Ignore, Encoding, Type, Backslashes, Multiline and Joined is filled in
	Times       spelling.Times
	Cells       spelling.Cells
	Scale       map[string]int // how far to the right the point of a column's amounts moves
	AsNumber    []string       // columns of ids, keys or labels that are numbers
	AsText      []string       // columns whose cells are real values, whatever they look like
	AsBoolean   []string       // columns of labels in which TRUE is true
	IgnoreTypes []string       // event types that the cluster lacks, whose exported rows are left out
	OneHeader   bool           // no rejected row of a CSV file is a header

	asText, asBoolean []source.Role
}

// resolve looks up the columns that the options name.
func (r *Reading) resolve(defs *feature.Set) (err error) {
	r.Source.Fields, r.Source.Types, r.Source.Scale = nil, defs.Types, map[source.Role]int{}
	for _, field := range defs.Fields {
		r.Source.Fields = append(r.Source.Fields, field.Name)
	}
	r.Source.Cells = r.Cells
	if name := r.Source.Type; name != "" && !slices.Contains(defs.Types, name) {
		return fmt.Errorf("--type %s: the cluster's event types are %s", name, strings.Join(defs.Types, ", "))
	}
	for _, name := range r.IgnoreTypes {
		if slices.Contains(defs.Types, name) {
			return fmt.Errorf("--ignore-type %s: that event type is declared here, so give the files without the option", name)
		}
	}
	if err := r.Source.CheckRenames(); err != nil {
		return err
	}
	for name, places := range r.Scale {
		role, err := r.Source.OptionRole(name)
		switch other, twice := r.Source.Scale[role]; {
		case err != nil:
			return fmt.Errorf("--scale %s: %w", name, err)
		case !isAmount(defs, role) || places < 0 || places > maxScale || places > 0 && !hasUnit(defs, role):
			return fmt.Errorf("--scale %s=%d: it takes a field of type integer, and 0 to %d places", name, places, maxScale)
		case twice && other != places:
			return fmt.Errorf("--scale %s=%d: another --scale names the same field", name, places)
		}
		r.Source.Scale[role] = places
	}
	if r.Source.AsNumber, err = r.exactRoles(defs, "--as-number", r.AsNumber); err != nil {
		return err
	}
	if r.asBoolean, err = r.exactRoles(defs, "--as-boolean", r.AsBoolean); err != nil {
		return err
	}
	r.asText, err = r.exactRoles(defs, "--as-text", r.AsText)
	return err
}

func (r *Reading) exactRoles(defs *feature.Set, option string, names []string) (roles []source.Role, _ error) {
	for _, name := range names {
		role, err := r.Source.OptionRole(name)
		if err != nil {
			return nil, fmt.Errorf("%s %s: %w", option, name, err)
		} else if !isExact(defs, role) {
			return nil, fmt.Errorf("%s %s: it takes id, type, or a field of type key or label", option, name)
		}
		roles = append(roles, role)
	}
	return roles, nil
}

func isAmount(defs *feature.Set, role source.Role) bool {
	return role >= 0 && defs.Fields[role].Type == feature.Integer
}

// hasUnit is isAmount, but for the field that numbers revisions.
func hasUnit(defs *feature.Set, role source.Role) bool {
	return isAmount(defs, role) && !defs.Fields[role].Revision
}

// isExact reports whether a column's values are compared as they are spelled.
func isExact(defs *feature.Set, role source.Role) bool {
	return role == source.ID || role == source.Type ||
		role >= 0 && (defs.Fields[role].Type == feature.Key || defs.Fields[role].Type == feature.Label)
}

// A column is a file's column, with the way to read its cells.
type column struct {
	source.Column
	cells    spelling.Column
	amount   bool
	scaled   bool
	booleans booleans
}

func (r *Reading) column(defs *feature.Set, in source.Column, padded bool) column {
	c := column{Column: in, amount: isAmount(defs, in.Role)}
	c.cells = spelling.Column{Cells: r.Cells, Name: r.Source.Name(in.Role), Exact: isExact(defs, in.Role)}
	c.cells.AsNumber = slices.Contains(r.Source.AsNumber, in.Role)
	_, c.scaled = r.Source.Scale[in.Role]
	c.cells.Trim = c.cells.Trim || padded
	if in.Form != source.Untyped {
		c.cells.Verbatim, c.cells.Null, c.cells.Trim = true, nil, false
	}
	if slices.Contains(r.asText, in.Role) {
		c.cells.Verbatim, c.cells.Null = true, nil
	}
	if slices.Contains(r.asBoolean, in.Role) {
		c.booleans = booleans{vouched: true}
	} else if in.Role >= 0 && defs.Fields[in.Role].Type == feature.Label && !r.Cells.Verbatim && !slices.Contains(r.asText, in.Role) {
		if known := booleansOf(defs, c.cells.Name); in.Form == source.Untyped || !known.unsure {
			c.booleans = known
		}
	}
	return c
}
