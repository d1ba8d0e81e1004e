package source

import (
	"bytes"
	"errors"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

// mostCachedPaths bounds the memory for lines whose members' names are data.
const mostCachedPaths = 1024

// A Flattener reads the members of JSON lines like a table's columns, whose names are paths such as payment.card.
// It is for one goroutine.
type Flattener struct {
	Options Options
	// Arrived and Imported are those members of the last line, without quotes. No body has them.
	Arrived, Imported []byte

	tokens       jsontext.Decoder
	roles        map[string]Role
	body, fields []byte
}

// ErrPlainBody says that a line has only the keys of a request's body, and that no option renames any.
var ErrPlainBody = errors.New("the line is to be read as it is")

var errNoObject = errors.New("the line is not one valid JSON object")

var bodyKeys = []string{"id", "type", "time", "fields", "features", "hashed", "export_note"}

// Body returns a request's body with a line's values as they were written. It is valid until the next call.
// With most errors, it still has the members that were understood.
func (f *Flattener) Body(line []byte) ([]byte, error) {
	var unknown strangers
	number := 0
	plain := len(f.Options.Rename) == 0
	f.body, f.fields = append(f.body[:0], '{'), f.fields[:0]
	f.Arrived, f.Imported = f.Arrived[:0], f.Imported[:0]
	err := f.eachMember(line, func(path []byte, value jsontext.Value) {
		number++
		top, _, _ := bytes.Cut(path, []byte("."))
		plain = plain && slices.Contains(bodyKeys, string(top))
		role, known := f.role(path)
		if string(path) == ArrivedName && f.Options.Name(role) == ArrivedName && isExported(line) { // whose field of that name is in the group
			role = Arrived
		} else if string(path) == ImportedName && isExported(line) {
			role, known = Imported, true
		}
		switch {
		case known:
			f.put(role, value)
		case string(path) == "stamp": // a body may have it in the place of a time
			f.body = append(append(append(f.body, `"stamp":`...), value...), ',')
		case value.Kind() == 'n', string(path) == "features", string(top) == "windows": // the last two only shape a reply
		case len(unknown.names) < 10:
			unknown.add(string(path), number)
		}
	})
	f.body = append(append(append(f.body, `"fields":{`...), bytes.TrimSuffix(f.fields, []byte(","))...), "}}"...)
	switch {
	case plain:
		return nil, ErrPlainBody
	case err != nil:
		return f.body, errNoObject // the parser's message quotes it
	case len(unknown.names) > 0:
		return f.body, f.Options.undeclared("the line's values", unknown)
	}
	return f.body, nil
}

func isExported(line []byte) bool {
	return bytes.Contains(line, []byte(`"fields":`)) && bytes.Contains(line, []byte(`"hashed":`))
}

func (f *Flattener) role(path []byte) (Role, bool) {
	role, known := f.roles[string(path)]
	if known {
		return role, true
	} else if f.roles == nil {
		f.roles = map[string]Role{}
	}
	role, known = f.Options.Role(string(path))
	if known && len(f.roles) < mostCachedPaths {
		f.roles[string(path)] = role
	}
	return role, known
}

func (f *Flattener) put(role Role, value jsontext.Value) {
	switch {
	case role == Ignored || value.Kind() == 'n':
		return
	case role == Arrived:
		f.Arrived = append(f.Arrived[:0], bytes.Trim(value, `"`)...)
		return
	case role == Imported:
		f.Imported = append(f.Imported[:0], bytes.Trim(value, `"`)...)
		return
	}
	to := &f.body
	if role >= 0 {
		to = &f.fields
	}
	quote := ""
	if role == ID && len(bytes.Trim(value, "-0123456789")) == 0 { // a table's ids are often integers
		quote = `"`
	}
	*to = append(append(append(append(*to, '"'), f.Options.Name(role)...), `":`...), quote...)
	*to = append(append(append(*to, value...), quote...), ',')
}

// eachMember visits every value in a line that isn't an object.
func (f *Flattener) eachMember(line []byte, visit func(path []byte, value jsontext.Value)) error {
	f.tokens.Reset(bytes.NewBuffer(line), jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true))
	if f.tokens.PeekKind() != '{' {
		return errNoObject
	} else if err := f.walk(make([]byte, 0, 64), visit); err != nil {
		return err
	} else if int(f.tokens.InputOffset()) < len(bytes.TrimRight(line, " \t\r\n")) {
		return errNoObject
	}
	return nil
}

func (f *Flattener) walk(prefix []byte, visit func([]byte, jsontext.Value)) error {
	_, err := f.tokens.ReadToken()
	for err == nil && f.tokens.PeekKind() != '}' {
		var name, value jsontext.Value
		if name, err = f.tokens.ReadValue(); err != nil {
			break
		}
		path, _ := jsontext.AppendUnquote(prefix, name) // a mended name is unknown
		if f.tokens.PeekKind() == '{' {
			err = f.walk(append(path, '.'), visit)
		} else if value, err = f.tokens.ReadValue(); err == nil {
			visit(path, value)
		}
	}
	if err == nil {
		_, err = f.tokens.ReadToken()
	}
	return err
}

// renamedMembers returns a column for each key of Rename that some of the lines have.
func renamedMembers(text []byte, o Options) (columns []Column) {
	var f Flattener
	for line := range bytes.Lines(text) {
		unused := o.UnusedRenames(columns)
		if len(unused) == 0 {
			break
		}
		_ = f.eachMember(line, func(path []byte, _ jsontext.Value) { // a bad line is rejected in its turn
			name := fieldName(string(path))
			if slices.ContainsFunc(unused, func(from string) bool { return fieldName(from) == name }) {
				columns = append(columns, Column{Name: string(path)})
			}
		})
	}
	return columns
}
