package featurefile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"example.com/velocity/internal/model/feature"
)

func mistake(at *yaml.Node, format string, args ...any) error {
	return fmt.Errorf("line %d: %s", at.Line, fmt.Sprintf(format, args...))
}

func resolve(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

func isNull(node *yaml.Node) bool { return node.ShortTag() == "!!null" }

// A mapping is a YAML mapping with unique keys, in the order of the file.
type mapping struct {
	node    *yaml.Node
	what    string
	entries []entry
}

type entry struct{ key, value *yaml.Node }

// readMapping accepts only the allowed keys, or any if none is given.
func readMapping(node *yaml.Node, what string, allowed ...string) (*mapping, error) {
	node = resolve(node)
	if node.Kind != yaml.MappingNode {
		return nil, mistake(node, "%s must be a mapping, written as key: value", what)
	}
	m := &mapping{node: node, what: what}
	lines := map[string]int{}
	for pair := range slices.Chunk(node.Content, 2) {
		key := resolve(pair[0])
		if len(allowed) > 0 && !slices.Contains(allowed, key.Value) {
			return nil, mistake(key, "unknown key %q in %s; the keys are %s", key.Value, what, strings.Join(allowed, ", "))
		}
		if line, seen := lines[key.Value]; seen {
			return nil, mistake(key, "duplicate key %q in %s; the first is on line %d", key.Value, what, line)
		}
		lines[key.Value] = key.Line
		m.entries = append(m.entries, entry{key, resolve(pair[1])})
	}
	return m, nil
}

func (m *mapping) get(key string) *yaml.Node {
	for _, e := range m.entries {
		if e.key.Value == key {
			return e.value
		}
	}
	return nil
}

func (m *mapping) require(keys ...string) error {
	for _, key := range keys {
		if m.get(key) == nil {
			return mistake(m.node, "%s has no %s", m.what, key)
		}
	}
	return nil
}

// readText takes a scalar as it is written, so the country NO and the code 05 stay what they are.
func readText(node *yaml.Node, what string) (string, error) {
	if node.Kind != yaml.ScalarNode || isNull(node) || node.Value == "" {
		return "", mistake(node, "%s must be a single value that is not empty", what)
	}
	return node.Value, nil
}

var namePattern = regexp.MustCompile(`^[\pL\pN_][\pL\pN_.:-]*$`)

func readName(node *yaml.Node, what string) (string, error) {
	name, err := readText(node, what)
	if err == nil && (len(name) > maxName || !namePattern.MatchString(name)) {
		err = mistake(node, "%s %q must be at most %d ASCII letters, digits and _ . : -", what, name, maxName)
	}
	return name, err
}

// readList reads 1 to most different values. A lone value needs no brackets.
func readList(node *yaml.Node, what string, most int, read func(*yaml.Node, string) (string, error)) ([]string, error) {
	items := []*yaml.Node{node}
	if node.Kind == yaml.SequenceNode {
		items = node.Content
	}
	if len(items) == 0 || len(items) > most {
		return nil, mistake(node, "%s must list 1 to %d values, not %d", what, most, len(items))
	}
	var values []string
	for _, item := range items {
		value, err := read(resolve(item), what)
		if err != nil {
			return nil, err
		}
		if slices.Contains(values, value) {
			return nil, mistake(item, "%s lists %q twice", what, value)
		}
		values = append(values, value)
	}
	return values, nil
}

// readDuration returns the milliseconds in a value such as 90s or 1h30m.
func readDuration(node *yaml.Node, what string, longest int64) (int64, error) {
	total, ok := feature.ParseDuration(node.Value)
	if !ok {
		return 0, mistake(node, "%s %q is not a duration; write whole s, m, h or d, such as 90s, 10m, 24h or 30d", what, node.Value)
	}
	if total == 0 || total > longest {
		return 0, mistake(node, "%s %s must be from 1s to %dd", what, node.Value, longest/feature.Day)
	}
	return total, nil
}
