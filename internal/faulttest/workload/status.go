package workload

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"
)

// A Shard is what the test needs of a shard's entry in `velocity status`.
type Shard struct {
	ID       int
	Seats    []string
	Replicas []struct {
		Node    string
		Applied uint64
	}
}

// Status asks a node about every shard, the one that holds the cluster map included.
func (t *Target) Status(ctx context.Context, node string) ([]Shard, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	output, err := t.Command(ctx, t.node(node), "status", "--json")
	if err != nil {
		return nil, err
	}
	var status struct {
		Shards  []Shard
		Control Shard
	}
	if err := json.Unmarshal(output, &status); err != nil || len(status.Shards) == 0 {
		return nil, errors.Join(errors.New("velocity status listed no shards"), err)
	}
	return append(status.Shards, status.Control), nil
}

func (t *Target) node(name string) Node {
	return t.Nodes[slices.IndexFunc(t.Nodes, func(n Node) bool { return n.Name == name })]
}
