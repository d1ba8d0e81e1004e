package main

import (
	"context"
	"fmt"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/ops/admin"
)

const (
	pollEvery   = 250 * time.Millisecond
	pollTimeout = 3 * time.Second // outlasts a node's own wait for another's status
)

// A poller asks a cluster's nodes in turn, since the one at --addr may leave, stop or be cut off.
type poller struct {
	flags clusterFlags
	turn  int
}

// next returns the flags for a turn. Every other one goes to --addr, which behind a tunnel is the only address that works.
func (p *poller) next(m *cluster.Map) *clusterFlags {
	flags := p.flags
	if p.turn++; p.turn%2 == 0 {
		flags.Addr = m.Nodes[p.turn/2%len(m.Nodes)].Addr
	}
	return &flags
}

// poll waits a moment, and returns a newer map of m's cluster if the next node has one, or else m.
func (p *poller) poll(ctx context.Context, m *cluster.Map) (*cluster.Map, error) {
	select {
	case <-ctx.Done():
		return nil, fmt.Errorf("stopped waiting, and the change goes on: %w", ctx.Err())
	case <-time.After(pollEvery):
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	if newer, err := ask(ctx, p.next(m), (*admin.Client).Map); err == nil && newer.Follows(m) {
		return newer, nil
	}
	return m, nil
}

// status returns that of the next node, or nil unless it answers as a member with m or a later map.
func (p *poller) status(ctx context.Context, m *cluster.Map) *admin.Status {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	client, err := p.next(m).admin()
	if err != nil {
		return nil
	}
	defer client.Close()
	client.ClusterID = func() string { return m.ID }
	if s, err := client.Status(ctx); err == nil && s.FromCurrentMember(m) {
		return s
	}
	return nil
}
