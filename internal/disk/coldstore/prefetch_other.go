//go:build !amd64 && !arm64

package coldstore

// prefetch is only a hint, so other CPUs do without it.
func prefetch([]uintptr) {}
