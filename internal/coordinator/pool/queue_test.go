package pool

import (
	"slices"
	"testing"

	"example.com/velocity/internal/coordinator"
)

func TestAReadGoesFirstAndWritesKeepTheirOrder(t *testing.T) {
	var q queue
	var writes []*coordinator.Call
	for range ampleWrites + 1 {
		writes = append(writes, &coordinator.Call{Write: true})
		q.add(writes[len(writes)-1])
	}
	read := new(coordinator.Call)
	q.add(read)
	taken := q.takeLocked(leastBatch).calls
	if taken[0] != read || !slices.Equal(taken[1:], writes) {
		t.Errorf("the queue has the read at %d, or the writes out of order", slices.Index(taken, read))
	}
}
