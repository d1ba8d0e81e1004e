// Package must ends a test at an error that it doesn't expect.
package must

// A Test is what testing.TB and a property test's T share.
type Test interface {
	Helper()
	Fatal(args ...any)
}

// Succeed ends the test unless err is nil.
func Succeed(t Test, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Get returns the result of a call that can't fail, and panics if it does.
func Get[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
