package invariant

import "testing"

func TestABrokenInvariantPanicsInATest(t *testing.T) {
	Check(true, "this one holds")
	defer func() {
		if got, want := recover(), "broken invariant: 2 seats"; got != want {
			t.Errorf("got %v, want %q", got, want)
		}
	}()
	Check(false, "%d seats", 2)
}
