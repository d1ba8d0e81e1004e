package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"example.com/velocity/bench/internal/velocity"
)

// A hotKeyRunner measures the peak with a hot key.
type hotKeyRunner struct{ *subject }

// hotKey adds a hot key of each kind to the peak, and then kills the node that leads a hot key's shard.
func (s hotKeyRunner) hotKey(ctx context.Context) error {
	for _, field := range []string{"card", "account", "device", "ip"} {
		if err := s.measure(ctx, s.hotTrial("hot-"+field, field)); err != nil {
			return err
		}
	}
	return s.hotLeaderDies(ctx)
}

func (s hotKeyRunner) hotTrial(name, field string) trial {
	return s.newTrial(name, s.peak, fmt.Sprintf("--scenario=hot-key=%d", min(s.machine.Scale(50_000)[0], s.peak)), "--hot-field="+field)
}

func (s hotKeyRunner) hotLeaderDies(ctx context.Context) error {
	t := s.hotTrial("hot-leader", "device")
	t.duration = max(t.duration, 3*time.Second)
	if err := s.prepare(ctx, t.setup, t.events()); err != nil {
		return err
	}
	before, err := shards(ctx, s.cluster)
	if err != nil {
		return err
	}
	var leader *velocity.Node
	t.actions = []velocity.Action{{Second: int(t.duration.Seconds()) / 2, Do: func(mark func(string)) error {
		if leader, err = awaitBusiestLeader(ctx, s.cluster, before); err != nil {
			return err
		}
		mark("leader killed")
		return leader.Signal(syscall.SIGKILL)
	}}}
	if err := s.measurePrepared(ctx, t); err != nil || leader == nil {
		return err
	}
	return s.cluster.Revive(ctx, leader)
}

// A shard is an entry of `velocity status`.
type shard struct {
	Leader   string
	Replicas []struct{ Applied int64 }
}

func (s shard) applied() (most int64) {
	for _, r := range s.Replicas {
		most = max(most, r.Applied)
	}
	return most
}

func shards(ctx context.Context, cluster *velocity.Cluster) ([]shard, error) {
	var status struct{ Shards []shard }
	report, err := cluster.Report(ctx, "status")
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(report, &status)
	return status.Shards, err
}

// awaitBusiestLeader outlasts an election, which starved nodes can be holding at any moment.
func awaitBusiestLeader(ctx context.Context, cluster *velocity.Cluster, before []shard) (*velocity.Node, error) {
	const pause, patience = 100 * time.Millisecond, 30 * time.Second
	for began := time.Now(); ; time.Sleep(pause) {
		if leader, err := busiestLeader(ctx, cluster, before); !errors.Is(err, errNoLeader) || time.Since(began) > patience {
			return leader, err
		}
	}
}

var errNoLeader = errors.New("the hot key's shard has no leader")

// busiestLeader returns the leader of the shard whose log has grown most since an earlier status.
func busiestLeader(ctx context.Context, cluster *velocity.Cluster, before []shard) (*velocity.Node, error) {
	now, err := shards(ctx, cluster)
	if err != nil {
		return nil, err
	}
	leader, most := "", int64(0)
	for i := range now {
		if grown := now[i].applied() - before[i].applied(); grown > most {
			leader, most = now[i].Leader, grown
		}
	}
	i := slices.IndexFunc(cluster.Nodes, func(n *velocity.Node) bool { return n.Name == leader })
	if i < 0 {
		return nil, errNoLeader
	}
	return cluster.Nodes[i], nil
}
