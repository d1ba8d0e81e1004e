package thread

import _ "unsafe"

//go:linkname writeBarrier runtime.writeBarrier
var writeBarrier struct {
	enabled bool
	pad     [3]byte
	alignme uint64
}

//go:noinline
func marking() bool { return writeBarrier.enabled }
