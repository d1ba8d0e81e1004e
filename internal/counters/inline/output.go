package inline

import (
	"slices"
	"sync/atomic"
)

const outputRoom = 32 << 10

// output is where a worker writes its commands' values. It has two buffers, and reuses one once the loop has copied all from it.
type output struct {
	inUse, spare buffer
	taken        *atomic.Uint64 // the pool's
}

type buffer struct {
	bytes []byte
	last  uint64 // the number of the last command that has values there
}

// begin returns no bytes, with room that is nearly always enough.
func (o *output) begin(cmd *Command) []byte {
	if cap(o.inUse.bytes)-len(o.inUse.bytes) < len(cmd.Rows) {
		o.inUse, o.spare = o.spare, o.inUse
		if size := max(outputRoom, len(cmd.Rows)); cap(o.inUse.bytes) != size || o.inUse.last > o.taken.Load() {
			o.inUse.bytes = make([]byte, 0, size)
		}
		o.inUse.bytes = o.inUse.bytes[:0]
	}
	o.inUse.last = cmd.number
	return o.inUse.bytes[len(o.inUse.bytes):]
}

// end takes what has been appended to the result of begin.
func (o *output) end(values []byte) []byte {
	o.inUse.bytes = o.inUse.bytes[:min(len(o.inUse.bytes)+len(values), cap(o.inUse.bytes))]
	return slices.Clip(values)
}
