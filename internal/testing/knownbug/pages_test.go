package knownbug

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"example.com/velocity/internal/testing/must"
)

const moduleRoot = "../../.."

// listedTest matches a test as the manual writes it: `sim.Seeds` is TestSeeds in the folder sim.
var listedTest = regexp.MustCompile("`([a-z][a-z0-9]*\\.[A-Z][A-Za-z0-9]{4,})`")

// kinds ties each function of this package to the names of the tests that call it, and to the page that lists those.
var kinds = []struct{ function, prefix, page string }{
	{"Shows", "KnownBug", bugsPage},
	{"Limit", "Limit", limitsPage},
}

// testsOfTheModule returns every test, whatever its build tags, under the name that the manual would give it.
func testsOfTheModule(t *testing.T) map[string]*ast.FuncDecl {
	t.Helper()
	tests := map[string]*ast.FuncDecl{}
	must.Succeed(t, filepath.WalkDir(moduleRoot, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		for _, declared := range must.Get(parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)).Decls {
			if f, isFunction := declared.(*ast.FuncDecl); isFunction && strings.HasPrefix(f.Name.Name, "Test") {
				tests[filepath.Base(filepath.Dir(path))+"."+strings.TrimPrefix(f.Name.Name, "Test")] = f
			}
		}
		return nil
	}))
	return tests
}

func testsOnPage(page string) map[string]bool {
	listed := map[string]bool{}
	for _, match := range listedTest.FindAllSubmatch(must.Get(os.ReadFile(filepath.Join(moduleRoot, page))), -1) {
		listed[string(match[1])] = true
	}
	return listed
}

// calls reports whether a test calls a function of this package in its own body.
func calls(test *ast.FuncDecl, function string) bool {
	for node := range ast.Preorder(test) {
		if selector, ok := node.(*ast.SelectorExpr); ok && selector.Sel.Name == function {
			if from, ok := selector.X.(*ast.Ident); ok && from.Name == "knownbug" {
				return true
			}
		}
	}
	return false
}

func TestEveryTestThatAPageNamesExists(t *testing.T) {
	tests := testsOfTheModule(t)
	for _, page := range []string{bugsPage, limitsPage, "docs/promises.md"} {
		for name := range testsOnPage(page) {
			if tests[name] == nil {
				t.Errorf("%s names %s, and there is no such test", page, name)
			}
		}
	}
}

func TestEveryExpectedFailureIsNamedSoAndListed(t *testing.T) {
	tests := testsOfTheModule(t)
	for _, kind := range kinds {
		listed := testsOnPage(kind.page)
		for name, test := range tests {
			switch named := strings.Contains(name, "."+kind.prefix); {
			case named && !listed[name]:
				t.Errorf("%s doesn't list %s", kind.page, name)
			case !named && calls(test, kind.function):
				t.Errorf("%s calls %s, so its name must begin with Test%s", name, kind.function, kind.prefix)
			}
		}
	}
}
