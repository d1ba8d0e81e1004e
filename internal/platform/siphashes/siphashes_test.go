package siphashes

import (
	"math/rand/v2"
	"testing"

	"github.com/dchest/siphash"
)

func TestEveryLaneHasTheLibrarysHash(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for name, sum := range map[string]func(uint64, uint64, *Messages, int, *Sums){"this CPU's way": Sum, "one by one": sumOneByOne} {
		for round := range 1000 {
			var messages Messages
			var sums Sums
			_, _ = random.Read(messages[:]) // it never fails
			k0, k1, count := random.Uint64(), random.Uint64(), 1+round%Batch
			sum(k0, k1, &messages, count, &sums)
			for i := range count {
				first, second := siphash.Hash128(k0, k1, messages[i*MessageSize:][:MessageSize])
				if sums.First[i] != first || sums.Second[i] != second {
					t.Fatalf("%s: message %d of %x has %x %x, and not %x %x", name, i, messages, sums.First[i], sums.Second[i], first, second)
				}
			}
		}
	}
}

func BenchmarkABatch(b *testing.B) {
	for name, sum := range map[string]func(uint64, uint64, *Messages, int, *Sums){"Sum": Sum, "OneByOne": sumOneByOne} {
		b.Run(name, func(b *testing.B) {
			messages, sums := new(Messages), new(Sums)
			for b.Loop() {
				sum(1, 2, messages, Batch, sums)
			}
		})
	}
}
