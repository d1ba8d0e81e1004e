// Package devtest gives a test a real cluster of processes. Under -short, it skips the test instead.
//
// A package that uses it needs
//
//	func TestMain(m *testing.M) { devtest.Main(m) }
package devtest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/velocity/internal/testing/needs"
	"example.com/velocity/internal/testing/share"
	"example.com/velocity/internal/tools/devcluster"
)

const (
	// Patience is how long a test waits for something that should happen, however busy the machine.
	Patience = 90 * time.Second

	defaultMemory = 512 << 20
	program       = "example.com/velocity/cmd/velocity"
)

var (
	binaryDir string
	errNoMain = errors.New("the package's TestMain must call devtest.Main")
)

// Main runs a package's tests, and then removes the binary that they shared.
func Main(m *testing.M) {
	var err error
	if binaryDir, err = os.MkdirTemp("", "velocity-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDir)
	share.LimitTests()
	m.Run()
}

var build = sync.OnceValues(func() (string, error) {
	if binaryDir == "" {
		return "", errNoMain
	}
	if given := os.Getenv("VELOCITY_TEST_BINARY"); given != "" {
		return given, nil
	}
	path := filepath.Join(binaryDir, "velocity")
	if err := Build("", path); err != nil {
		return "", err
	}
	return path, listSources()
})

// listSources reads the binary's source folders. Go repeats a test that has passed only if something that it read has changed.
func listSources() error {
	folders, err := exec.Command("go", "list", "-buildvcs=false", "-deps", "-f", "{{if and .Module .Module.Main}}{{.Dir}}{{end}}", program).Output()
	for folder := range strings.Lines(string(folders)) {
		_, unread := os.ReadDir(strings.TrimSuffix(folder, "\n"))
		err = errors.Join(err, unread)
	}
	return err
}

// Binary returns the path of the velocity binary, which is built once for all of a package's tests.
// To time a release's build instead, put its absolute path in VELOCITY_TEST_BINARY.
func Binary(tb testing.TB) string {
	tb.Helper()
	needs.FullRun(tb)
	path, err := build()
	if err != nil {
		tb.Fatal(err)
	}
	return path
}

// Start returns a ready cluster that is destroyed when the test ends. By default it has little memory.
func Start(tb testing.TB, options devcluster.Options) *devcluster.Cluster {
	tb.Helper()
	options.Binary, options.Dir = cmp.Or(options.Binary, Binary(tb)), cmp.Or(options.Dir, tb.TempDir())
	options.Memory = cmp.Or(options.Memory, defaultMemory)
	c, err := devcluster.New(options)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() {
		for _, n := range c.Nodes {
			if tb.Failed() {
				tb.Logf("the log of %s:\n%s", n.Name, n.LogTail())
			}
		}
		if err := c.Destroy(); err != nil {
			tb.Error(err)
		}
	})
	if err := c.Start(Context(tb)); err != nil {
		tb.Fatal(err)
	}
	return c
}

// Restart kills those of the nodes that are running, starts them all, and waits until they are ready.
func Restart(tb testing.TB, nodes ...*devcluster.Node) {
	tb.Helper()
	for _, n := range nodes {
		n.Kill()
	}
	for _, n := range nodes {
		if err := n.Start(); err != nil {
			tb.Fatal(err)
		}
	}
	for _, n := range nodes {
		if err := n.WaitReady(Context(tb)); err != nil {
			tb.Fatal(err)
		}
	}
}

// Context returns a context that ends with the test, or after Patience.
func Context(tb testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(tb.Context(), Patience)
	tb.Cleanup(cancel)
	return ctx
}

// Eventually calls check until it returns nil, and fails the test with its last error after Patience.
func Eventually(tb testing.TB, check func() error) {
	tb.Helper()
	deadline := time.Now().Add(Patience)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			tb.Fatal(err)
		}
		time.Sleep(25 * time.Millisecond)
	}
}

// A Result is how a command ended.
type Result struct {
	Stdout, Stderr string
	Code           int
}

// Run runs velocity to its end, or for Patience.
func Run(tb testing.TB, args ...string) Result {
	tb.Helper()
	Binary(tb) // its build doesn't count
	return RunUntil(Context(tb), tb, args...)
}

// RunUntil runs velocity to its end, or to that of ctx.
func RunUntil(ctx context.Context, tb testing.TB, args ...string) Result {
	tb.Helper()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, Binary(tb), args...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); command.ProcessState == nil {
		tb.Fatal(err)
	}
	return Result{stdout.String(), stderr.String(), command.ProcessState.ExitCode()}
}
