package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v3"
)

// settings are the flag values in a --config file. Flags and the environment take precedence.
type settings map[string]yaml.Node

func loadSettings(file io.Reader) (kong.Resolver, error) {
	var s settings
	for decoder := yaml.NewDecoder(file); ; {
		var document settings
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF):
			return s, nil
		case err != nil:
			return nil, fmt.Errorf("reading settings: %w", err)
		case len(s) == 0:
			s = document
		case len(document) > 0:
			return nil, errors.New(`reading settings: a "---" starts a second YAML document, and a settings file has only one`)
		}
	}
}

// isSetting is false for a flag that is tagged env:"-", such as --yes, which must be typed each time.
func isSetting(flag *kong.Flag) bool { return len(flag.Envs) > 0 }

func inEnvironment(flag *kong.Flag) bool {
	return slices.ContainsFunc(flag.Envs, func(name string) bool { return os.Getenv(name) != "" })
}

// packagedDefault resolves a flag to a variable such as VELOCITY_DEFAULT_LISTEN, or to nil. These are for whoever packages
// the program, as the image does, and so yield to everything that its user can set.
func packagedDefault(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (value any, _ error) {
	if isSetting(flag) && !inEnvironment(flag) {
		if text := os.Getenv(strings.Replace(flag.Envs[0], "_", "_DEFAULT_", 1)); text != "" {
			value = text
		}
	}
	return value, nil
}

// Validate refuses a key that no command has, so that a typo can't pass for a setting.
func (s settings) Validate(app *kong.Application) error {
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

// Resolve returns a flag's value as it would be written on the command line, or nil.
func (s settings) Resolve(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (value any, err error) {
	node, listed := s[flag.Name]
	if node.Alias != nil {
		node = *node.Alias
	}
	switch {
	case !listed || node.ShortTag() == "!!null" || inEnvironment(flag) || !isSetting(flag):
	case node.Kind == yaml.ScalarNode:
		value = node.Value
	default:
		var items []string
		err = node.Decode(&items)
		value = strings.Join(items, ",")
	}
	return value, err
}
