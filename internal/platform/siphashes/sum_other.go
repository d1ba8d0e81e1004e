//go:build !amd64

package siphashes

// Sum hashes at least the first count messages under a key.
func Sum(k0, k1 uint64, messages *Messages, count int, sums *Sums) {
	sumOneByOne(k0, k1, messages, count, sums)
}
