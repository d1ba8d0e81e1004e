package layers

import (
	"go/ast"
	"go/types"
	"path"
	"slices"
	"strings"
	"testing"
)

// changesDisk names the calls of vfs and os that change a file or a folder, or make a change durable.
var changesDisk = []string{
	"Create", "Mkdir", "MkdirAll", "Publish", "Remove", "RemoveAll", "Rename",
	"Sync", "SyncDir", "Truncate", "WriteAt", "WriteAtomic", "WriteFile", "WriteSynced",
}

// Go evaluates every argument of cmp.Or. So in cmp.Or(first(), second()), second changes the disk even after first has failed.
func TestNoLaterArgumentOfCmpOrChangesTheDisk(t *testing.T) {
	files, graphs := map[string]*ast.File{}, map[string]callGraph{}
	eachFile(t, []string{"client", "cmd", "internal"}, func(name string, file *ast.File) {
		if strings.HasPrefix(name, "internal/testing/") {
			return
		}
		files[name] = file
		if graphs[path.Dir(name)] == nil {
			graphs[path.Dir(name)] = callGraph{}
		}
		graphs[path.Dir(name)].add(file)
	})
	for name, file := range files {
		for _, called := range callsInLaterArguments(file) {
			if graphs[path.Dir(name)].reachesDisk(called, map[string]bool{}) {
				t.Errorf("%s calls %s in a later argument of cmp.Or, so it changes the disk even after an error", name, called)
			}
		}
	}
}

// A callGraph lists what each function of one package calls. It goes by names alone, so methods of one name count as one.
type callGraph map[string][]string

func (g callGraph) add(file *ast.File) {
	for _, declaration := range file.Decls {
		if f, ok := declaration.(*ast.FuncDecl); ok {
			g[f.Name.Name] = append(g[f.Name.Name], callsIn(f)...)
		}
	}
}

func (g callGraph) reachesDisk(name string, seen map[string]bool) bool {
	if seen[name] {
		return false
	}
	seen[name] = true
	return slices.Contains(changesDisk, name) ||
		slices.ContainsFunc(g[name], func(called string) bool { return g.reachesDisk(called, seen) })
}

func callsInLaterArguments(file *ast.File) (names []string) {
	for n := range ast.Preorder(file) {
		if call, ok := n.(*ast.CallExpr); ok && types.ExprString(call.Fun) == "cmp.Or" {
			for _, argument := range call.Args[1:] {
				names = append(names, callsIn(argument)...)
			}
		}
	}
	return names
}

// callsIn returns the names of the functions and methods that some code calls, without their packages and receivers.
func callsIn(code ast.Node) (names []string) {
	for n := range ast.Preorder(code) {
		if call, ok := n.(*ast.CallExpr); ok {
			switch called := call.Fun.(type) {
			case *ast.Ident:
				names = append(names, called.Name)
			case *ast.SelectorExpr:
				names = append(names, called.Sel.Name)
			}
		}
	}
	return names
}
