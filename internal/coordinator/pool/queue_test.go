package pool

import (
	"slices"
	"testing"

	"example.com/velocity/internal/coordinator"
)

func TestAReadGoesFirstAndWritesKeepTheirOrder(t *testing.T) {
	for name, q := range map[string]*queue{"a client's": {dueAt: writeGap, readsDueAt: Gap}, "a node's": {dueAt: nodeGap, readsDueAt: nodeGap}} {
		var writes []*coordinator.Call
		for range ampleWrites + 1 {
			writes = append(writes, &coordinator.Call{Write: true})
			q.add(writes[len(writes)-1])
		}
		read := new(coordinator.Call)
		q.add(read)
		taken := q.take(leastBatch)
		if taken[0] != read || !slices.Equal(taken[1:], writes) {
			t.Errorf("%s queue has the read at %d, or the writes out of order", name, slices.Index(taken, read))
		}
	}
}
