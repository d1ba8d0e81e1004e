package featurefile

import (
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
)

var (
	yamlLineEnd = regexp.MustCompile(`\r\n|[\r\n\x{85}\x{2028}\x{2029}]`)
	yamlTag     = regexp.MustCompile(`^!!(str|int|float|bool|null|seq|map|binary|timestamp|merge|set|omap|pairs)$`)
	anyTag      = regexp.MustCompile(`^(&\S+\s+)?!`)
)

// writtenLines show what the parser has dropped from the text, where that changes a filter's meaning.
type writtenLines [][]rune

func linesOf(text string) (lines writtenLines) {
	for _, line := range yamlLineEnd.Split(text, -1) {
		lines = append(lines, []rune(line))
	}
	return lines
}

// check looks at a node and all within it.
func (w writtenLines) check(node *yaml.Node) error {
	switch {
	case w.hasOwnTag(node):
		return mistake(node, "YAML takes a word that begins with ! for a tag, and leaves it out. Write {not: [a, b]}, or put the value in quotes")
	case w.joinsLines(node):
		return mistake(node, "YAML reads these lines as the one value %q. A list needs commas, or plain dashes with the same indent "+
			"and a space after each. Write a single value on one line, or in quotes", node.Value)
	}
	for _, inner := range node.Content {
		if err := w.check(inner); err != nil {
			return err
		}
	}
	return nil
}

// hasOwnTag is false for YAML's own, such as !!str. The parser doesn't keep a lone !.
func (w writtenLines) hasOwnTag(node *yaml.Node) bool {
	if node.Style&yaml.TaggedStyle != 0 {
		return !yamlTag.MatchString(node.Tag)
	}
	return anyTag.MatchString(w.at(node.Line, node.Column, len(node.Anchor)))
}

// joinsLines reports whether a value without quotes is more than one line's text.
func (w writtenLines) joinsLines(node *yaml.Node) bool {
	if node.Style&(yaml.SingleQuotedStyle|yaml.DoubleQuotedStyle) != 0 || !strings.ContainsAny(node.Value, " \n") {
		return false
	}
	written := w.at(node.Line, node.Column, len(node.Anchor+node.Value))
	if !strings.Contains(written, node.Value) && (node.Style != 0 || node.Anchor != "") { // it may stand below its tag, its > or its anchor
		written = w.at(node.Line+1, 1, len(node.Value))
	}
	return !strings.Contains(written, node.Value)
}

// at returns so much of a line from a column on, and a margin for indents and tags. A whole file may be one line.
func (w writtenLines) at(line, column, length int) string {
	const margin = 100
	if line > len(w) || column > len(w[line-1]) {
		return ""
	}
	rest := w[line-1][column-1:]
	return string(rest[:min(length+margin, len(rest))])
}
