//go:build amd64 || arm64

package coldstore

// prefetch asks the CPU to load the cache lines at some addresses, which needn't be valid.
// Issued in one tight loop, their page table walks overlap.
//
//go:noescape
func prefetch(addresses []uintptr)
