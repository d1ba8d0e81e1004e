package knownbug

import (
	"errors"
	"testing"
)

type outcome struct{ logged, failed bool }

func (*outcome) Helper()                 {}
func (o *outcome) Logf(string, ...any)   { o.logged = true }
func (o *outcome) Errorf(string, ...any) { o.failed = true }

func TestAnExpectedFailurePassesOnlyWithItsOwnError(t *testing.T) {
	for broken, passes := range map[error]bool{errors.New("5 for 25"): true, errors.New("connection refused"): false, nil: false} {
		var bug, limit outcome
		Shows(&bug, "a bug", broken, `\d+ for 25`)
		Limit(&limit, "a limit", broken, `\d+ for 25`)
		if want := (outcome{logged: passes, failed: !passes}); bug != want || limit != want {
			t.Errorf("with the error %v, a bug gave %+v, and a limit %+v", broken, bug, limit)
		}
	}
}
