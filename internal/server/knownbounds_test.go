package server

import (
	"fmt"
	"testing"

	"example.com/velocity/client"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/testing/knownbug"
)

func TestKnownBugThreeCallersBatchesTakeFarMoreThanTheMemoryForRequests(t *testing.T) {
	const memory, features, batch = 256 << 20, 512, 1000
	e := &entrance{buffers: newBuffers(memory, true)}
	e.openAccounts(func(string, host.Rounds) *client.Client { return nil }, func() int { return features })

	var granted int64
	for _, caller := range []string{"a", "b", "c"} {
		a := e.accounts.of(accountKey{caller: caller})
		if size := a.BytesFor(batch); a.Memory.Take(size) {
			granted += size
		}
	}
	var broken error
	if granted > memory/2 { // four times their share
		broken = fmt.Errorf("batches of %d MiB were let in, and requests may take %d", granted>>20, memory/8>>20)
	}
	knownbug.Shows(t, "large batches pass the bound on memory", broken, "were let in")
}
