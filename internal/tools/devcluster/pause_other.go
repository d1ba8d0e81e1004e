//go:build !linux

package devcluster

// stopping can't be told here.
func stopping(int) bool { return false }
