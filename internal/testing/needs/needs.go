// Package needs decides which tests are left out.
//
// go test -short is the quick tier. It leaves out the tests that start a process or take long, which say so by calling FullRun.
//
// A test that the machine lacks something for is skipped. Where the variable Everything is set, as in CI, it fails.
package needs

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// Everything names the environment variable that forbids skipping.
const Everything = "VELOCITY_TEST_EVERYTHING"

// A Test is the part of testing.TB that this package needs.
type Test interface {
	Helper()
	Skip(args ...any)
	Fatal(args ...any)
}

// FullRun skips a test under -short. That is the only use of the flag, so .ci/run need only run the skipped tests afterwards.
func FullRun(t Test) {
	t.Helper()
	if testing.Short() {
		t.Skip("left out by -short")
	}
}

// Missing ends a test that this machine can't run, for a reason.
func Missing(t Test, reason error) {
	t.Helper()
	if os.Getenv(Everything) != "" {
		t.Fatal(reason)
	} else {
		t.Skip(reason)
	}
}

// Program returns the path of the first of some programs that is on PATH. It implies FullRun.
func Program(t Test, names ...string) string {
	t.Helper()
	FullRun(t)
	for _, name := range names {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	Missing(t, fmt.Errorf("this test needs %s on PATH", strings.Join(names, " or ")))
	return ""
}
