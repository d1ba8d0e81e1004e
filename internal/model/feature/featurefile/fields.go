package featurefile

import (
	"slices"
	"strconv"

	"go.yaml.in/yaml/v3"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

const (
	defaultV4Bits = 24
	defaultV6Bits = 64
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
		if fields[i].Type == feature.Network && fields.typeOf(fields[i].From) != feature.IP {
			return nil, mistake(e.value, "network field %s is from %q, which is not a declared ip field",
				fields[i].Name, fields[i].From)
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
		return readNetwork(name, e.value)
	}
	if e.value.Value == feature.RevisionKind {
		return feature.Field{Name: name, Type: feature.Integer, Revision: true}, nil
	}
	field := feature.Field{Name: name, Type: feature.FieldType(e.value.Value)}
	if !slices.Contains(sentTypes, field.Type) {
		err = mistake(e.key, "field %s has the unknown type %q; the types are key, email, ip, integer, label, revision and {network: IP_FIELD}",
			name, field.Type)
	}
	return field, err
}

// readNetwork reads {network: ip, v4_bits: 24, v6_bits: 64}.
func readNetwork(name string, node *yaml.Node) (feature.Field, error) {
	field := feature.Field{Name: name, Type: feature.Network}
	m, err := readMapping(node, "field "+name, "network", "v4_bits", "v6_bits")
	if err != nil {
		return field, err
	}
	if err := m.require("network"); err != nil {
		return field, err
	}
	field.From = m.get("network").Value
	if field.V4Bits, err = readNumber(m, "v4_bits", defaultV4Bits, 32); err != nil {
		return field, err
	}
	field.V6Bits, err = readNumber(m, "v6_bits", defaultV6Bits, 128)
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
	if err == nil && d.typeOf(name) == feature.Integer {
		err = mistake(node, "%s can't use the integer field %s; declare it as a key or a label", what, name)
	}
	return name, err
}
