package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v3"
)

// A settingsFile has the flag values in a --config file.
type settingsFile map[string]yaml.Node

func readSettings(file io.Reader) (s settingsFile, _ error) {
	for decoder := yaml.NewDecoder(file); ; {
		var document settingsFile
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF):
			return s, nil
		case err != nil:
			return nil, fmt.Errorf("reading settings: %w (look in the --config file for tabs, no-break spaces and code fences)", err)
		case len(s) == 0:
			s = document
		case len(document) > 0:
			return nil, errors.New(`reading settings: a "---" starts a second YAML document, and a settings file has only one`)
		}
	}
}

// UnmarshalYAML keeps a key such as null, which YAML takes for no key at all.
func (s *settingsFile) UnmarshalYAML(node *yaml.Node) error {
	for i := 0; i < len(node.Content); i += 2 {
		if key := node.Content[i]; key.ShortTag() == "!!null" {
			key.Tag = "!!str"
		}
	}
	return node.Decode((*map[string]yaml.Node)(s))
}

// checkNames refuses a key that no command has, so that a typo can't pass for a setting.
func (s settingsFile) checkNames(app *kong.Application) error {
	unknown := maps.Clone(s)
	_ = kong.Visit(app, func(node kong.Visitable, next kong.Next) error {
		if flag, ok := node.(*kong.Flag); ok && isSetting(flag) {
			delete(unknown, flag.Name)
		}
		return next(nil)
	})
	if len(unknown) > 0 {
		return fmt.Errorf("these settings are unknown, or only for the command line: %s", strings.Join(slices.Sorted(maps.Keys(unknown)), ", "))
	}
	return nil
}

// has is false for a key without a value. To --null, YAML's words for that are values.
func (s settingsFile) has(name string) bool {
	node, listed := s[name]
	value := unaliased(&node)
	isEmpty := value.Kind == yaml.ScalarNode && value.Value == "" && value.Style&yaml.TaggedStyle == 0
	return listed && !isEmpty && (value.ShortTag() != "!!null" || name == "null")
}

// valueOf returns a flag's value as it would be written on the command line, or the values of a flag that would be repeated.
func (s settingsFile) valueOf(flag *kong.Flag) (any, error) {
	node := s[flag.Name]
	list := unaliased(&node)
	if list.Kind != yaml.SequenceNode {
		return textOf(list)
	}
	texts := make([]string, len(list.Content))
	for i, item := range list.Content {
		var err error
		if texts[i], err = textOf(unaliased(item)); err != nil {
			return nil, err
		}
	}
	if flag.Tag.Sep != -1 {
		return strings.Join(texts, string(flag.Tag.Sep)), nil
	}
	values := make([]any, len(texts))
	for i, text := range texts {
		values[i] = text
	}
	return values, nil
}

func textOf(node *yaml.Node) (string, error) {
	switch {
	case node.Kind != yaml.ScalarNode:
		return "", fmt.Errorf("line %d: a setting takes a value or a list of values; write pairs as [NAME=VALUE, NAME=VALUE]", node.Line)
	case !strings.HasPrefix(node.ShortTag(), "!!"):
		return "", fmt.Errorf("line %d: YAML takes a word that begins with ! for a tag; put the value in quotes", node.Line)
	}
	return node.Value, nil
}

func unaliased(node *yaml.Node) *yaml.Node {
	if node.Alias != nil {
		return node.Alias
	}
	return node
}
