package server

import (
	"fmt"
	"testing"

	"example.com/velocity/internal/testing/knownbug"
)

func TestKnownBugASmallNodeHasRoomForItsTables(t *testing.T) {
	const bound = 128 << 20
	var broken error
	if planned := fixedMemory + nodeMemory(bound); planned > bound {
		broken = fmt.Errorf("when it is busy and its tables are full, it takes %d MiB", planned>>20)
	}
	knownbug.Shows(t, "a node of 128 MiB passes its bound", broken, `it takes \d+ MiB`)
}
