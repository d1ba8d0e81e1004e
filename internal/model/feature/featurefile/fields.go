package featurefile

import (
	"slices"
	"strconv"

	"go.yaml.in/yaml/v3"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

var sentTypes = []feature.FieldType{feature.Key, feature.Email, feature.IP, feature.Integer, feature.Label}

// declared is the file's fields section.
type declared []feature.Field

func readFields(node *yaml.Node) (declared, error) {
	section, err := readMapping(node, "fields")
	if err != nil {
		return nil, err
	}
	if len(section.entries) > event.MaxFields {
		return nil, mistake(section.entries[event.MaxFields].key, "there can be at most %d fields", event.MaxFields)
	}
	fields := make(declared, len(section.entries))
	for i, e := range section.entries {
		if fields[i], err = readField(e); err != nil {
			return nil, err
		}
		if first := fields[:i].revisionField(); first != nil && fields[i].Revision {
			return nil, mistake(e.key, "field %s can't have type revision, since %s has, and a file can have only one such field",
				fields[i].Name, first.Name)
		}
	}
	for i, e := range section.entries {
		if err := fields.resolveSource(&fields[i], e.value); err != nil {
			return nil, err
		}
	}
	return fields, nil
}

func readField(e entry) (feature.Field, error) {
	name, err := readName(e.key, "field name")
	if err != nil {
		return feature.Field{}, err
	}
	if e.value.Kind == yaml.MappingNode {
		return readDerived(name, e.value)
	}
	if e.value.Value == feature.RevisionKind {
		return feature.Field{Name: name, Type: feature.Integer, Revision: true}, nil
	}
	field := feature.Field{Name: name, Type: feature.FieldType(e.value.Value)}
	if !slices.Contains(sentTypes, field.Type) {
		err = mistake(e.key, "field %s has the unknown type %q; the types are key, email, ip, integer, label, revision, "+
			"{network: FIELD}, {prefix: FIELD, length: N} and {domain: FIELD}",
			name, field.Type)
	}
	return field, err
}

func readNumber(m *mapping, key string, usual, most int) (int, error) {
	node := m.get(key)
	if node == nil {
		return usual, nil
	}
	bits, err := strconv.Atoi(node.Value)
	if err != nil || bits < 1 || bits > most {
		return 0, mistake(node, "%s %q must be a number from 1 to %d", key, node.Value, most)
	}
	return bits, nil
}

func (d declared) revisionField() *feature.Field { return (&feature.Schema{Fields: d}).RevisionField() }

// typeOf returns "" for a field that isn't declared.
func (d declared) typeOf(name string) feature.FieldType {
	if i := slices.IndexFunc(d, func(f feature.Field) bool { return f.Name == name }); i >= 0 {
		return d[i].Type
	}
	return ""
}

// use reads the name of a declared field, which must have the wanted type if one is given.
func (d declared) use(node *yaml.Node, what string, want feature.FieldType) (string, error) {
	name, err := readText(node, what)
	switch got := d.typeOf(name); {
	case err != nil:
		return "", err
	case got == "":
		return "", mistake(node, "%s names the field %q, which is not declared under fields", what, name)
	case want != "" && got != want:
		return "", mistake(node, "%s needs a field of type %s, but %s has type %s", what, want, name, got)
	}
	return name, nil
}

func (d declared) useAsKey(node *yaml.Node, what string) (string, error) {
	name, err := d.use(node, what, "")
	if revision := d.revisionField(); err == nil && revision != nil && revision.Name == name {
		err = mistake(node, "%s can't use %s, since each revision of an event would then be on a key of its own", what, name)
	}
	return name, err
}
