//go:build amd64 || arm64

package coldstore

// prefetch asks the CPU to load the cache line at an address, which needn't be valid.
func prefetch(address uintptr)
