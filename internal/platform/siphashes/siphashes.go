// Package siphashes works out SipHash-2-4, with its 128-bit result, for many short messages at once.
// Where the CPU has AVX-512, each message takes one lane of a vector. See journal/marks-in-vectors.md.
package siphashes

import "github.com/dchest/siphash"

// A Batch has so many messages, each of MessageSize bytes.
const (
	Batch       = 16
	MessageSize = 12
)

// Messages are a Batch of them, one after another.
type Messages [Batch * MessageSize]byte

// Sums has the two halves of each message's hash, as siphash.Hash128 returns them.
type Sums struct{ First, Second [Batch]uint64 }

func sumOneByOne(k0, k1 uint64, messages *Messages, count int, sums *Sums) {
	for i := range count {
		sums.First[i], sums.Second[i] = siphash.Hash128(k0, k1, messages[i*MessageSize:][:MessageSize])
	}
}
