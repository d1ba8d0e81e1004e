package knownbug

import (
	"errors"
	"testing"
)

type outcome struct{ logged, failed bool }

func (*outcome) Helper()                 {}
func (o *outcome) Logf(string, ...any)   { o.logged = true }
func (o *outcome) Errorf(string, ...any) { o.failed = true }

func TestAnExpectedFailureFailsOnlyOnceItsBugIsGone(t *testing.T) {
	var open, fixed outcome
	Shows(&open, "a bug", errors.New("5 for 25"))
	Shows(&fixed, "a bug", nil)
	if open != (outcome{logged: true}) || !fixed.failed {
		t.Errorf("an open bug gave %+v, and a fixed one %+v", open, fixed)
	}
}
