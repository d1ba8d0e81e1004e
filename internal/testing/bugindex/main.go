// Command bugindex writes journal/bugs/README.md. Run it from the repository's root: go run ./internal/testing/bugindex
package main

import (
	"bytes"
	"fmt"
	"log"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const (
	folder    = "journal/bugs"
	indexName = "README.md"
	stillOpen = "Still open"
	noTest    = "Without a named test"

	introduction = `# Bugs

Each note says how a bug was found, its cause, the fix, its cost and its test. Those that [the known issues](../../docs/known-issues.md) link to come first.
The rest are listed by the package of the first test that they name. ` + "`go run ./internal/testing/bugindex`" + ` writes this page.

A file whose name begins with a release was found in that release, or in the fixes to it. The rest of an older name is its number in a list of its time.
`
)

// testName matches a test as the notes write it, such as `sim.AKilledNodeReturns`.
var testName = regexp.MustCompile("`([a-z][a-z0-9]*)\\.(?:[A-Z][a-z0-9]*){4,}`")

func main() {
	if err := writeIndex(); err != nil {
		log.Fatal(err)
	}
}

func writeIndex() error {
	sections, err := readSections()
	if err != nil {
		return err
	}
	page := bytes.NewBufferString(introduction)
	packages := slices.DeleteFunc(slices.Sorted(maps.Keys(sections)), func(s string) bool { return s == stillOpen || s == noTest })
	for _, section := range slices.Concat([]string{stillOpen}, packages, []string{noTest}) {
		fmt.Fprintf(page, "\n## %s\n\n%s", section, sections[section])
	}
	return os.WriteFile(filepath.Join(folder, indexName), page.Bytes(), 0o644)
}

// readSections returns each section's lines, by its heading.
func readSections() (map[string]string, error) {
	knownIssues, err := os.ReadFile("docs/known-issues.md")
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(folder)
	if err != nil {
		return nil, err
	}
	sections := map[string]string{}
	for _, entry := range entries {
		name := entry.Name()
		if filepath.Ext(name) != ".md" || name == indexName {
			continue
		}
		note, err := os.ReadFile(filepath.Join(folder, name))
		if err != nil {
			return nil, err
		}
		section := noTest
		if bytes.Contains(knownIssues, []byte("bugs/"+name)) {
			section = stillOpen
		} else if test := testName.FindSubmatch(note); test != nil {
			section = string(test[1])
		}
		title, _, _ := strings.Cut(strings.TrimPrefix(string(note), "# "), "\n")
		sections[section] += fmt.Sprintf("- [%s](%s)\n", title, name)
	}
	return sections, nil
}
