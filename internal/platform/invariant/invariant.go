// Package invariant checks what the code takes for granted. The checks are Enabled in every test, and in no release.
package invariant

import "fmt"

// Check panics if checks are Enabled and the condition is false.
// Its arguments are computed either way, and may allocate. So on a request's path, test Enabled first or pass none.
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
