package featurefile

import (
	"slices"

	"go.yaml.in/yaml/v3"

	"example.com/velocity/internal/model/feature"
)

const (
	defaultV4Bits = 24
	defaultV6Bits = 64
	maxPrefix     = 64
)

// readDerived reads {network: ip, v4_bits: 24, v6_bits: 64}, {prefix: iin, length: 6} or {domain: email}.
func readDerived(name string, node *yaml.Node) (field feature.Field, err error) {
	m, err := readMapping(node, "field "+name, "network", "v4_bits", "v6_bits", "prefix", "length", "domain")
	switch {
	case err != nil:
	case m.get("prefix") != nil:
		field, err = readPrefix(m)
	case m.get("domain") != nil:
		_, err = readMapping(node, m.what+", which is a domain", "domain")
		field = feature.Field{Type: feature.Key, From: m.get("domain").Value, Domain: true}
	case m.get("network") != nil:
		field, err = readNetwork(m)
	default:
		err = mistake(node, "%s has no network, prefix or domain", m.what)
	}
	field.Name = name
	return field, err
}

// readPrefix leaves the type to resolveSource.
func readPrefix(m *mapping) (field feature.Field, err error) {
	if _, err := readMapping(m.node, m.what+", which is a prefix", "prefix", "length"); err != nil {
		return field, err
	} else if err := m.require("length"); err != nil {
		return field, err
	}
	field.From = m.get("prefix").Value
	field.Prefix, err = readNumber(m, "length", 0, maxPrefix)
	return field, err
}

func readNetwork(m *mapping) (field feature.Field, err error) {
	if _, err := readMapping(m.node, m.what+", which is a network", "network", "v4_bits", "v6_bits"); err != nil {
		return field, err
	}
	field.Type, field.From = feature.Network, m.get("network").Value
	if field.V4Bits, err = readNumber(m, "v4_bits", defaultV4Bits, 32); err != nil {
		return field, err
	}
	field.V6Bits, err = readNumber(m, "v6_bits", defaultV6Bits, 128)
	return field, err
}

// resolveSource checks the source of a field that is derived. A prefix gets its source's type, and so its privacy.
func (d declared) resolveSource(field *feature.Field, node *yaml.Node) error {
	var source feature.Field
	if i := slices.IndexFunc(d, func(f feature.Field) bool { return f.Name == field.From && !f.IsDerived() }); i >= 0 {
		source = d[i]
	}
	switch {
	case field.Type == feature.Network && source.Type != feature.IP:
		return mistake(node, "network field %s is from %q, which is not a declared ip field", field.Name, field.From)
	case field.Domain && source.Type != feature.Email:
		return mistake(node, "domain field %s is from %q, which is not a declared email field", field.Name, field.From)
	case field.Prefix == 0:
	case source.Type != feature.Key && source.Type != feature.Label:
		return mistake(node, "prefix field %s is from %q, which is not a key or a label that events send", field.Name, field.From)
	default:
		field.Type = source.Type
	}
	return nil
}
