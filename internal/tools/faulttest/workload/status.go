package workload

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"
)

// Status is what the test needs of `velocity status`.
type Status struct {
	MapVersion uint64    `json:"map_version"`
	Resharding *struct{} `json:"resharding"` // nil unless keys are moving
	Moves      []json.RawMessage
	Shards     []Shard // the last holds the cluster map
}

// A Shard is one shard's entry in a Status.
type Shard struct {
	ID       int
	Seats    []string
	Replicas []struct {
		Node    string
		Applied uint64
	}
}

// Status asks a node about the whole cluster.
func (t *Target) Status(ctx context.Context, node string) (*Status, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	output, err := t.Command(ctx, node, "status", "--json")
	if err != nil {
		return nil, err
	}
	var status struct {
		Status
		Control Shard
	}
	if err := json.Unmarshal(output, &status); err != nil || len(status.Shards) == 0 {
		return nil, errors.Join(errors.New("velocity status listed no shards"), err)
	}
	status.Shards = append(status.Shards, status.Control)
	return &status.Status, nil
}

func (t *Target) node(name string) Node {
	return t.Nodes[slices.IndexFunc(t.Nodes, func(n Node) bool { return n.Name == name })]
}
