package featurefile

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"unicode/utf8"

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
	if fields.isAny(e) {
		f.Any, err = readAlternatives(e.value, fields)
		return f, err
	}
	if f.Field, err = fields.use(e.key, "where", ""); err != nil {
		return f, err
	}
	switch fieldType, what := fields.typeOf(f.Field), "where "+f.Field; fieldType {
	case feature.Integer:
		f.Within, err = readRange(e.value, what)
	case feature.Label:
		err = readLabels(&f, e.value, what)
	default:
		err = mistake(e.key, "where needs a field of type label or integer, but %s has type %s", f.Field, fieldType)
	}
	return f, err
}

// isAny tells the filter any from one on a field of that name.
func (d declared) isAny(e entry) bool {
	return e.key.Value == "any" && (d.typeOf("any") == "" || listsMappings(e.value))
}

func listsMappings(node *yaml.Node) bool {
	return node.Kind == yaml.SequenceNode && len(node.Content) > 0 && resolve(node.Content[0]).Kind == yaml.MappingNode
}

// readAlternatives reads [{code: ["41"]}, {advice: ["03"]}].
func readAlternatives(list *yaml.Node, fields declared) (alternatives [][]feature.Filter, _ error) {
	if !listsMappings(list) || len(list.Content) > maxAlternatives {
		return nil, mistake(list, `any must list 1 to %d sets of filters, such as [{code: ["41"]}, {advice: ["03"]}]`, maxAlternatives)
	}
	for _, node := range list.Content {
		m, err := readMapping(node, "each item of any")
		switch {
		case err != nil:
			return nil, err
		case len(m.entries) == 0:
			return nil, mistake(node, "an item of any has no filter, so every event would pass")
		case slices.ContainsFunc(m.entries, fields.isAny):
			return nil, mistake(node, "an item of any can't have an any of its own; list all the ways to pass in one")
		}
		filters, err := readFilters(node, fields)
		if err != nil {
			return nil, err
		}
		alternatives = append(alternatives, filters)
	}
	return alternatives, nil
}

// readLabels reads [a, b], {not: [a, b]} or {from: a, to: b}.
func readLabels(f *feature.Filter, node *yaml.Node, what string) (err error) {
	if node.Kind == yaml.MappingNode {
		m, err := readMapping(node, what+", which is a label", "not", "from", "to")
		switch {
		case err != nil:
			return err
		case len(m.entries) == 0 || len(m.entries) > 1 && m.get("not") != nil:
			return mistake(node, "%s needs the values that pass, or {not: [the others]}, or {from: FIRST, to: LAST}", what)
		case m.get("not") == nil:
			f.Between, err = readLabelRange(m, what)
			return err
		}
		node, f.Not = m.get("not"), true
	}
	f.Values, err = readList(node, what, maxFilterValues, readListedLabel)
	return err
}

func readLabelRange(m *mapping, what string) (r *feature.LabelRange, err error) {
	m.what, r = what, new(feature.LabelRange)
	if err := m.require("from", "to"); err != nil {
		return nil, err
	}
	if r.From, err = readLabel(m.get("from"), what); err != nil {
		return nil, err
	}
	switch r.To, err = readLabel(m.get("to"), what); {
	case err != nil:
	case utf8.RuneCountInString(r.From) != utf8.RuneCountInString(r.To):
		err = mistake(m.node, "%s goes from %q to %q, which must be equally long, since labels are compared as text", what, r.From, r.To)
	case r.From > r.To:
		err = mistake(m.node, "%s goes from %q to %q, and no label is between those", what, r.From, r.To)
	}
	return r, err
}

var rangePattern = regexp.MustCompile(`^(\d{1,18}) *(?:\p{Pd}|\.\.|to) *(\d{1,18})$`)

// readListedLabel refuses two rising numbers without quotes, such as 3000-3999.
func readListedLabel(node *yaml.Node, what string) (string, error) {
	if ends := rangePattern.FindStringSubmatch(node.Value); ends != nil && node.Style == 0 {
		from, _ := strconv.Atoi(ends[1])
		if to, _ := strconv.Atoi(ends[2]); from < to {
			return "", mistake(node, "%s has the value %q; write a range as {from: %q, to: %q}. If events send just that text, put it in quotes",
				what, node.Value, ends[1], ends[2])
		}
	}
	return readLabel(node, what)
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
