package featurefile

import (
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// yamlLineEnd is what the parser counts lines by.
var yamlLineEnd = regexp.MustCompile(`\r\n|[\r\n\x{85}\x{2028}\x{2029}]`)

// listDash is what is left of a list's dashes in a joined value. A word processor makes all of them longer.
var listDash = regexp.MustCompile(` -|^[–—].* [–—]`)

var (
	yamlTag        = regexp.MustCompile(`^!!(str|int|float|bool|null|seq|map|binary|timestamp|merge|set|omap|pairs)$`)
	tagAfterAnchor = regexp.MustCompile(`^&\S+\s+!`)
)

// A writtenFile shows what YAML has dropped from the text, where that changes a filter's meaning.
type writtenFile struct {
	text  string
	lines [][]rune
}

func asWritten(data []byte) (w writtenFile) {
	w.text, _, _ = transform.String(unicode.BOMOverride(transform.Nop), string(data)) // the parser has read it
	for _, line := range yamlLineEnd.Split(w.text, -1) {
		w.lines = append(w.lines, []rune(line))
	}
	return w
}

// check looks at a node and all within it.
func (w writtenFile) check(node *yaml.Node) error {
	switch {
	case w.hasOwnTag(node):
		return mistake(node, "YAML takes a word that begins with ! for a tag, and leaves it out. Write {not: [a, b]}, or put the value in quotes")
	case node.Style == 0 && listDash.MatchString(node.Value) && !strings.Contains(w.text, node.Value):
		return mistake(node, "YAML joins these lines into the one value %q. A list needs plain dashes with the same indent, and a space after each", node.Value)
	case node.Style&(yaml.LiteralStyle|yaml.FoldedStyle) != 0 && strings.Contains(node.Value, "\n"):
		return mistake(node, "after | or >, YAML keeps the line end in %q. Write the value without that, or in quotes", node.Value)
	}
	for _, inner := range node.Content {
		if err := w.check(inner); err != nil {
			return err
		}
	}
	return nil
}

// hasOwnTag is false for YAML's own, such as !!str. The parser doesn't keep a lone !.
func (w writtenFile) hasOwnTag(node *yaml.Node) bool {
	if node.Style&yaml.TaggedStyle != 0 {
		return !yamlTag.MatchString(node.Tag)
	}
	if node.Line > len(w.lines) || node.Column > len(w.lines[node.Line-1]) {
		return false
	}
	rest := w.lines[node.Line-1][node.Column-1:]
	return rest[0] == '!' || node.Anchor != "" && tagAfterAnchor.MatchString(string(rest))
}
