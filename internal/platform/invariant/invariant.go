// Package invariant checks what the code takes for granted, in builds with the tag "invariants". The simulator's searches use it.
// A release leaves the checks out, so that a wrong one can't stop a node.
package invariant

import "fmt"

// Check panics if checks are Enabled and the condition is false. Test Enabled first where the arguments are costly.
func Check(holds bool, format string, args ...any) {
	if Enabled && !holds {
		panic("broken invariant: " + fmt.Sprintf(format, args...))
	}
}

// Poison overwrites a buffer that is about to be reused, if checks are Enabled. Whoever still reads it then fails a checksum or a comparison.
func Poison(buffer []byte) {
	if Enabled {
		for i := range buffer {
			buffer[i] = 0xdb
		}
	}
}
