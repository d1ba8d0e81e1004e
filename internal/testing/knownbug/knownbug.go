// Package knownbug marks the tests that show a wrong or unwanted outcome, and pass for as long as it lasts.
//
// Such a test sets its scene with ordinary checks, and hands its last one to this package. There are two kinds:
//
//   - A bug that we intend to fix calls Shows. Its name begins with TestKnownBug, and docs/known-issues.md lists it.
//   - A limit or an assumption that will stay calls Limit. Its name begins with TestLimit, and docs/limits.md lists it.
//
// Both take the error to expect. Otherwise a test whose scene had broken would go on passing, for the wrong reason.
// When the outcome is gone, replace the call with must.Succeed, and take the test off its page.
package knownbug

import "regexp"

// The pages that list the tests.
const (
	bugsPage   = "docs/known-issues.md"
	limitsPage = "docs/limits.md"
)

// A Test is the part of testing.TB that this package needs.
type Test interface {
	Helper()
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

// Shows passes while the named bug makes a check fail. broken is that check's error, and must match the regular expression want.
func Shows(t Test, bug string, broken error, want string) {
	t.Helper()
	expect(t, bugsPage, bug, broken, want)
}

// Limit is like Shows, for a documented limit.
func Limit(t Test, limit string, broken error, want string) {
	t.Helper()
	expect(t, limitsPage, limit, broken, want)
}

func expect(t Test, page, name string, broken error, want string) {
	t.Helper()
	switch {
	case broken == nil:
		t.Errorf("%q no longer shows: make this an ordinary test, and take it out of %s", name, page)
	case !regexp.MustCompile(want).MatchString(broken.Error()):
		t.Errorf("%q should show as an error that matches %q, but the error is: %v", name, want, broken)
	default:
		t.Logf("expected failure, since %s lists %q: %v", page, name, broken)
	}
}
