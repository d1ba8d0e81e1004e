//go:build !amd64 && !arm64

package prefetch

// issue is only a hint, so other CPUs do without it.
func issue([]uintptr) {}
