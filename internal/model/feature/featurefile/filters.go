package featurefile

import (
	"math"
	"regexp"
	"strconv"

	"go.yaml.in/yaml/v3"

	"example.com/velocity/internal/model/feature"
)

func readFilters(node *yaml.Node, fields declared) ([]feature.Filter, error) {
	if node == nil {
		return nil, nil
	}
	where, err := readMapping(node, "where")
	if err != nil {
		return nil, err
	}
	var filters []feature.Filter
	for _, e := range where.entries {
		filter, err := readFilter(e, fields)
		if err != nil {
			return nil, err
		}
		filters = append(filters, filter)
	}
	return filters, nil
}

func readFilter(e entry, fields declared) (f feature.Filter, err error) {
	if f.Field, err = fields.use(e.key, "where", ""); err != nil {
		return f, err
	}
	switch fieldType, what := fields.typeOf(f.Field), "where "+f.Field; fieldType {
	case feature.Integer:
		f.Within, err = readRange(e.value, what)
	case feature.Label:
		f.Values, f.Not, err = readLabels(e.value, what)
	default:
		err = mistake(e.key, "where needs a field of type label or integer, but %s has type %s", f.Field, fieldType)
	}
	return f, err
}

// readLabels reads [a, b] or {not: [a, b]}.
func readLabels(node *yaml.Node, what string) (values []string, not bool, err error) {
	if node.Kind == yaml.MappingNode {
		m, err := readMapping(node, what+", which is a label", "not")
		if err != nil {
			return nil, false, err
		} else if len(m.entries) == 0 {
			return nil, false, mistake(node, "%s needs the values that pass, or {not: [the others]}", what)
		}
		node, not = m.get("not"), true
	}
	values, err = readList(node, what, maxFilterValues, readLabel)
	return values, not, err
}

// slips are what a label without quotes has only by mistake. It would match nothing, and leave its feature at 0.
var slips = []struct {
	pattern *regexp.Regexp
	advice  string
}{
	{regexp.MustCompile(`^(True|TRUE|False|FALSE)$`), "a boolean's label is true or false, in small letters"},
	{regexp.MustCompile(`^[\p{Pi}\p{Pf}„‚\x60]|[\p{Pi}\p{Pf}]$`), `only straight quotes, " or ', enclose a value`},
	{regexp.MustCompile(`[^\PZ ]|\p{Cf}`), "remove its invisible character, or put a plain space there"},
	{regexp.MustCompile(`[,;，；、\[\]]`), "write several values as [a, b], or {not: [a, b]}"},
}

func readLabel(node *yaml.Node, what string) (string, error) {
	for _, slip := range slips {
		if node.Style == 0 && slip.pattern.MatchString(node.Value) {
			return "", mistake(node, "%s has the value %q; %s. If events send just that text, put it in quotes", what, node.Value, slip.advice)
		}
	}
	return readText(node, what)
}

// readRange reads bounds such as {ge: 100, lt: 200}.
func readRange(node *yaml.Node, what string) (*feature.Range, error) {
	if node.Kind != yaml.MappingNode || len(node.Content) == 0 {
		return nil, mistake(node, "%s is an integer, and needs bounds such as {ge: 100, lt: 200}", what)
	}
	m, err := readMapping(node, what+", which is an integer", "lt", "le", "gt", "ge")
	if err != nil {
		return nil, err
	}
	r, passesNone := &feature.Range{Least: math.MinInt64, Most: math.MaxInt64}, false
	for _, e := range m.entries {
		bound, err := strconv.ParseInt(e.value.Value, 10, 64)
		if err != nil {
			return nil, mistake(e.value, "%s has %s: %q; write a whole number in the unit that events send, such as 200 for 2.00 in cents",
				what, e.key.Value, e.value.Value)
		}
		switch e.key.Value {
		case "ge":
			r.Least = max(r.Least, bound)
		case "le":
			r.Most = min(r.Most, bound)
		case "gt":
			r.Least, passesNone = max(r.Least, bound+1), passesNone || bound == math.MaxInt64
		case "lt":
			r.Most, passesNone = min(r.Most, bound-1), passesNone || bound == math.MinInt64
		}
	}
	if passesNone || r.Least > r.Most {
		return nil, mistake(node, "%s has bounds that no integer is within", what)
	}
	return r, nil
}
