package runs

import "example.com/velocity/internal/platform/host"

// NewSliceWriter is NewWriter for one of so many slices of a base.
func (f *Folder) NewSliceWriter(p host.Priority, info Info, size int64, slices uint64) *Writer {
	w := f.NewWriter(p, info, size)
	w.run.stretch = slices
	return w
}

// BaseOf returns a set whose base has these slices, which are in the order of their keys and end at one log entry.
// Nodes make their bases by laps. This is for the benchmark, which writes one directly.
func BaseOf(slices Set) Set {
	whole := layer{through: slices.Through(), count: uint64(len(slices)), slices: slices}
	return Set{slices[0].folder.newBase(whole, layer{})}
}
