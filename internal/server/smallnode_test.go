package server

import (
	"testing"

	"example.com/velocity/internal/platform/machine"
)

func TestTheSmallestNodeHasRoomForItsTables(t *testing.T) {
	tables := nodeMemory(machine.LeastMemory)
	if planned := fixedMemory + tables; planned > machine.LeastMemory/10*9 {
		t.Errorf("when it is busy and its %d MiB of tables are full, it takes %d MiB", tables>>20, planned>>20)
	}
}
