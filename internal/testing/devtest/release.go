package devtest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"example.com/velocity/internal/platform/invariant"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/testing/needs"
)

// A Release is an earlier one, which comes from the checkout's history.
type Release struct {
	Name, commit string

	unpacking, building sync.Once
	missing, unbuilt    error
}

// Releases lists them, oldest first.
var Releases = []*Release{
	{Name: "0.1", commit: "b4ade624ffc9"},
	{Name: "0.2", commit: "fcd9a36d9c40"},
	{Name: "0.3", commit: "16eb646b5582"},
	{Name: "0.4", commit: "edd8ea7c2e06"},
	{Name: "0.5", commit: "8fb9d9d5211e"},
	{Name: "0.6", commit: "36e9d667db2e"},
}

// LastRelease is the one that can run beside this code.
var LastRelease = Releases[len(Releases)-1]

// Source returns a folder with the release's files, which a package's tests share. They need the checkout's history.
func (r *Release) Source(tb testing.TB) string {
	tb.Helper()
	needs.FullRun(tb)
	if binaryDir == "" {
		tb.Fatal(errNoMain)
	}
	dir := filepath.Join(binaryDir, r.Name)
	r.unpacking.Do(func() {
		must.Succeed(tb, os.Mkdir(dir, 0o700))
		r.missing = runIn("", "sh", "-c", `git -C "$(git rev-parse --show-toplevel)" archive -o "$1.tar" "$0" && tar xf "$1.tar" -C "$1"`, r.commit, dir)
	})
	if r.missing != nil {
		needs.Missing(tb, fmt.Errorf("this test needs a checkout whose history has release %s: %w", r.Name, r.missing))
	}
	return dir
}

// Binary returns the path of the release's velocity, which is built once for all of a package's tests.
func (r *Release) Binary(tb testing.TB) string {
	tb.Helper()
	path := filepath.Join(r.Source(tb), "velocity")
	r.building.Do(func() { r.unbuilt = Build(filepath.Dir(path), path, "-trimpath") })
	must.Succeed(tb, r.unbuilt)
	return path
}

// Build builds the velocity of the module in a folder. It checks its invariants, as the test's own process does.
func Build(dir, path string, flags ...string) error {
	build := []string{"build", "-buildvcs=false", "-ldflags=-w " + invariant.LinkerFlag, "-o", path}
	return runIn(dir, "go", append(append(build, flags...), program)...)
}

func runIn(dir, name string, args ...string) error {
	command := exec.Command(name, args...)
	command.Dir = dir
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w\n%s", command, err, output)
	}
	return nil
}
