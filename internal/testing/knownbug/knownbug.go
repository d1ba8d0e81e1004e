// Package knownbug marks the tests of bugs that are still open.
//
// Such a test sets its scene with ordinary checks, and hands its last one to Shows. When the bug is fixed, replace
// Shows with must.Succeed, and take the bug out of docs/known-issues.md.
package knownbug

// A Test is the part of testing.TB that Shows needs.
type Test interface {
	Helper()
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

// Shows passes while broken, the error of a check that the product should pass, shows the named bug.
// It fails the test once the bug is gone.
func Shows(t Test, bug string, broken error) {
	t.Helper()
	if broken == nil {
		t.Errorf("the known bug %q no longer shows: make this an ordinary test, and take it out of docs/known-issues.md", bug)
		return
	}
	t.Logf("expected failure, from the known bug %q: %v", bug, broken)
}
