// Package featurefile reads the YAML file that declares fields and features.
package featurefile

import (
	"bytes"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"strings"

	"go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"example.com/velocity/internal/model/feature"
)

// The limits of a feature file, beyond those of package feature.
const (
	// MaxFileSize has room for the largest stored definitions as features show prints them, which takes up to a quarter more.
	MaxFileSize = 512 << 10

	maxName         = 64
	maxNote         = 500
	maxAlternatives = 16
	maxKeyFields    = 8
	maxFilterValues = 256
	maxBuckets      = 7 * 24 * 60
	maxWindow       = 400 * feature.Day
	maxIDMemory     = 30 * feature.Day
)

//go:embed tallowmere.yaml
var reference []byte

// Reference returns the definitions that a cluster has when it is given no file.
func Reference() *feature.Set {
	set, err := Parse("tallowmere.yaml", reference)
	if err != nil {
		panic(err)
	}
	return set
}

// Parse reads a feature file. An error starts with name and says which line is wrong.
func Parse(name string, data []byte) (*feature.Set, error) {
	if len(data) > MaxFileSize {
		return nil, fmt.Errorf("%s: a feature file can be at most %d KiB", name, MaxFileSize>>10)
	}
	set, err := parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return set, nil
}

// ParseWritten reads what Set.File wrote. That spells out shared lists, so it may be larger than any file that Parse takes.
// Release 0.4 put no quotes around the names in a rule.
func ParseWritten(text string) (*feature.Set, error) { return parse([]byte(feature.QuoteNames(text))) }

func parse(data []byte) (*feature.Set, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return nil, err
	}
	root, err := decode(text)
	if err != nil {
		return nil, err
	}
	if err := linesOf(string(text)).check(root); err != nil {
		return nil, err
	}
	if err := checkAliases(root); err != nil {
		return nil, err
	}
	top, err := readMapping(root, "the file", "fields", "features", "id_memory", "retention")
	if err != nil {
		return nil, err
	}
	if err := top.require("fields", "features"); err != nil {
		return nil, err
	}
	idMemory := feature.DefaultIDMemory
	if node := top.get("id_memory"); node != nil {
		if idMemory, err = readDuration(node, "id_memory", maxIDMemory); err != nil {
			return nil, err
		}
	}
	fields, err := readFields(top.get("fields"))
	if err != nil {
		return nil, err
	}
	defs, err := readFeatures(top.get("features"), fields, idMemory)
	if node := top.get("retention"); node != nil && err == nil {
		defs.Lean, err = readIsLean(node)
	}
	if err != nil {
		return nil, err
	}
	return defs, nil
}

func readIsLean(node *yaml.Node) (bool, error) {
	text, err := readText(node, "retention")
	if err == nil && text != feature.LeanRetention && text != feature.FullRetention {
		err = mistake(node, "retention %q must be %s or %s; how long the log is kept follows from the windows", text, feature.FullRetention, feature.LeanRetention)
	}
	return text == feature.LeanRetention, err
}

// decode returns the root of the file's only document.
func decode(data []byte) (*yaml.Node, error) {
	var root *yaml.Node
	for decoder := yaml.NewDecoder(bytes.NewReader(data)); ; {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF) && root == nil:
			return nil, errors.New("the file is empty: it needs fields and features")
		case errors.Is(err, io.EOF):
			return root, nil
		case err != nil:
			return nil, fmt.Errorf("%s (this isn't valid YAML: look for tabs, no-break spaces, code fences and unclosed brackets)",
				strings.TrimPrefix(err.Error(), "yaml: "))
		case isNull(document.Content[0]):
		case root != nil:
			return nil, mistake(&document, "a second YAML document starts here, and a feature file has only one")
		default:
			root = document.Content[0]
		}
	}
}
