package siphashes

import "golang.org/x/sys/cpu"

// The code needs only AVX512F. But the first CPUs with that, which lack VBMI2, lower their clock when it is used.
var hasVectors = cpu.X86.HasAVX512F && cpu.X86.HasAVX512VBMI2

// Sum hashes at least the first count messages under a key.
func Sum(k0, k1 uint64, messages *Messages, count int, sums *Sums) {
	if hasVectors {
		sumInVectors(k0, k1, messages, sums)
	} else {
		sumOneByOne(k0, k1, messages, count, sums)
	}
}

//go:noescape
func sumInVectors(k0, k1 uint64, messages *Messages, sums *Sums)
