package node

import (
	"errors"
	"testing"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
)

func TestAChangeThatWasMadeIsNotProposedAgain(t *testing.T) {
	change := onlyOnce(func(m *cluster.Map) (*cluster.Map, error) { return control.FixShards(m, 5), nil })
	for _, step := range []struct {
		name     string
		shards   int
		proposes bool
		err      error
	}{
		{"an outdated map that has it by chance", 5, false, nil},
		{"the current map", 4, true, nil},
		{"a map that beat the proposal", 4, true, nil},
		{"the proposed map", 5, false, nil},
		{"a later change", 4, false, errReplaced},
	} {
		if next, err := change(&cluster.Map{FixedShards: step.shards}); (next != nil) != step.proposes || !errors.Is(err, step.err) {
			t.Errorf("for %s, got %v and %v", step.name, next, err)
		}
	}
}
