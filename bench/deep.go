package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"example.com/velocity/bench/internal/velocity"
)

const (
	deepPackage = "./internal/testing/deep"
	// deepBoundPerCard is the memory bound, in bytes for each card, at which a node loads all of the base's keys.
	deepBoundPerCard = 900
	leastDeepBound   = 512 << 20
	// loadingPerCard is more time than the nodes take to be ready, for each card. A run with a lap starts only after that.
	loadingPerCard = time.Microsecond
)

// A deepener gives a new cluster the deep state, and audits it. journal/deep-state.md has the method.
type deepener struct{ *subject }

func (s deepener) memoryFlag() string {
	return fmt.Sprintf("--memory=%dMiB", (leastDeepBound+s.deepCards*deepBoundPerCard)>>20)
}

// deepen stops the cluster, writes its base, and starts it again. The nodes are ready once they have loaded their keys.
func (s deepener) deepen(ctx context.Context) error {
	program, err := s.tool(ctx, deepPackage)
	if err != nil {
		return err
	}
	if err := eraseLongAgo(ctx, s.cluster, s.scratch); err != nil {
		return err
	}
	if _, err := s.cluster.Report(ctx, "load", "--preload-cards=1"); err != nil { // so that each replica has a run
		return err
	}
	if err := s.cluster.Settle(ctx); err != nil {
		return err
	}
	if s.base, err = os.MkdirTemp(s.DeepDir, "velocity-base-"); err != nil {
		return err
	}
	var written time.Time
	loading := time.Duration(s.deepCards) * loadingPerCard
	err = s.cluster.WhileStopped(ctx, func(dir string) error {
		args := []string{"write", "--dir", dir, "--base", s.base, "--cards", strconv.Itoa(s.deepCards)}
		if features := s.featuresOf(s.setup); features != "" {
			args = append(args, "--features", features)
		}
		if s.setup.lapAfter > 0 {
			args = append(args, "--first-lap", (loading + s.setup.lapAfter).String())
		}
		write := slices.Concat(s.machine.Servers, s.machine.Generator).Command(ctx, program, args...)
		write.Stdout, write.Stderr = os.Stdout, os.Stderr
		err := write.Run()
		if written = time.Now(); err == nil && s.setup.ownDisks {
			err = s.moveShardsOffDisk(ctx)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("writing the base: %w", errors.Join(err, context.Cause(ctx)))
	}
	if err := describeLoaded(ctx, s.cluster, time.Since(written)); err != nil || s.setup.lapAfter == 0 {
		return err
	}
	select {
	case <-time.After(time.Until(written.Add(loading))):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// moveShardsOffDisk puts the shards of all nodes but the first beside the base. Their write-ahead logs stay.
// The first node's background work then meets no other's, as if each had its own disk.
func (s deepener) moveShardsOffDisk(ctx context.Context) error {
	for _, node := range s.cluster.Nodes[1:] {
		from, to := filepath.Join(node.DataDir, "shards"), filepath.Join(s.base, node.Name)
		if out, err := exec.CommandContext(ctx, "mv", from, to).CombinedOutput(); err != nil { // which copies between file systems
			return fmt.Errorf("%w: %s", err, out)
		}
		if err := os.Symlink(to, from); err != nil {
			return err
		}
	}
	return nil
}

func describeLoaded(ctx context.Context, cluster *velocity.Cluster, took time.Duration) error {
	keys, keysErr := cluster.LiveKeys(ctx)
	usage, usageErr := cluster.Usage()
	fmt.Printf("A node has loaded %.0f keys in %.0f s, and takes %d MB.\n", keys, took.Seconds(), usage.Memory/int64(len(cluster.Nodes))/1e6)
	return errors.Join(keysErr, usageErr)
}

// audit recounts keys that some runs have created, given their reports. The base has no log behind it, so a whole audit would fail.
func (s deepener) audit(ctx context.Context, reports []json.RawMessage) error {
	program, err := s.tool(ctx, deepPackage)
	for _, report := range reports {
		if err != nil {
			break
		}
		audit := s.cluster.Caller(ctx, program, "audit", "--cards", strconv.Itoa(s.deepCards))
		audit.Stdin, audit.Stdout, audit.Stderr = bytes.NewReader(report), os.Stdout, os.Stderr
		err = audit.Run()
	}
	if err != nil {
		return fmt.Errorf("auditing the deep state: %w", err)
	}
	return nil
}

// tool returns the path of one of this repository's programs, which it builds unless --tools has it.
func (s *subject) tool(ctx context.Context, program string) (string, error) {
	if s.Tools != "" {
		return filepath.Join(s.Tools, filepath.Base(program)), nil
	}
	return filepath.Join(s.scratch, filepath.Base(program)), s.compile(ctx, s.scratch, program)
}
