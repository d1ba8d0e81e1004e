// Package needs decides what becomes of a test on a machine that lacks something.
//
// On a developer's it is skipped. Where the variable Everything is set, as in CI, it fails.
package needs

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
)

// Everything names the environment variable that forbids skipping.
const Everything = "VELOCITY_TEST_EVERYTHING"

// A Test is the part of testing.TB that this package needs.
type Test interface {
	Helper()
	Skip(args ...any)
	Fatal(args ...any)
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

// Program returns the path of the first of some programs that is on PATH.
func Program(t Test, names ...string) string {
	t.Helper()
	for _, name := range names {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	Missing(t, fmt.Errorf("this test needs %s on PATH", strings.Join(names, " or ")))
	return ""
}
