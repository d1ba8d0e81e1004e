// Package slowdisk lets the benchmark slow one node's syncs. It does nothing without the build tag slowdisk.
package slowdisk
