//go:build powercut

package main

import (
	"os"
	"slices"

	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/tools/faulttest/powercut"
)

// A test can cut the power of this build's nodes.
func init() {
	if i := slices.Index(os.Args, "--data-dir"); i >= 0 {
		vfs.OS = must.Get(powercut.Trace(vfs.OS, os.Args[i+1]))
	}
}
