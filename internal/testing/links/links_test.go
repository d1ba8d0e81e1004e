package links

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/must"
)

var (
	link       = regexp.MustCompile(`\]\(([^)\s:#]*)(?:#([^)\s]*))?\)`) // without a colon, and so within the repository
	codeBlock  = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	heading    = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInSlugs = regexp.MustCompile(`[^\pL\pN_ -]`)
)

// anchorsOf spells a page's headings as GitHub does.
func anchorsOf(page string) (anchors []string) {
	for _, found := range heading.FindAllStringSubmatch(page, -1) {
		anchors = append(anchors, strings.ReplaceAll(notInSlugs.ReplaceAllString(strings.ToLower(found[1]), ""), " ", "-"))
	}
	return anchors
}

func TestEveryLinkLeadsToAFileAndAHeading(t *testing.T) {
	root, pages := os.DirFS("../../.."), map[string]string{}
	must.Succeed(t, fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && slices.Contains([]string{".git", "node_modules", "testdata"}, entry.Name()) && entry.IsDir() {
			return fs.SkipDir
		} else if path.Ext(name) == ".md" {
			pages[name] = codeBlock.ReplaceAllString(string(must.Get(fs.ReadFile(root, name))), "")
		}
		return err
	}))
	if pages["README.md"] == "" {
		t.Fatal("the README wasn't found")
	}
	for name, page := range pages {
		for _, found := range link.FindAllStringSubmatch(page, -1) {
			target, anchor := name, found[2]
			if found[1] != "" {
				target = path.Join(path.Dir(name), found[1])
			}
			linked, isPage := pages[target]
			if _, err := fs.Stat(root, target); err != nil || isPage && anchor != "" && !slices.Contains(anchorsOf(linked), anchor) {
				t.Errorf("%s has the broken link %s", name, found[0][1:])
			}
		}
	}
}
