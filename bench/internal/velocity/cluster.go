// Package velocity runs and measures a cluster, with only the commands and files that any user has.
package velocity

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"example.com/velocity/bench/internal/machine"
)

const (
	stopPatience = 30 * time.Second
	pollInterval = 50 * time.Millisecond
	witnessPath  = "/dev/shm/velocity-%x.witness" // see docs/formats/witness.md
)

// Options describe a cluster.
type Options struct {
	Machine *machine.Machine
	Program string
	// Generator, unless empty, is the binary that runs `velocity load` in place of Program.
	Generator string
	Dir       string   // in which the cluster makes a folder
	Kept      string   // unless empty, a folder to use in its place, which may have a cluster already, and is not removed
	Env       []string // further variables for the nodes and their callers
	Port      int
	Nodes     int
	DevArgs   []string // further flags for `velocity dev`
}

// A Node is an entry of cluster.json.
type Node struct {
	Name    string   `json:"name"`
	PID     int      `json:"pid"`
	HTTP    string   `json:"http"`
	DataDir string   `json:"data_dir"`
	Argv    []string `json:"argv"`
}

// A Cluster is a running `velocity dev`.
type Cluster struct {
	Nodes []*Node `json:"nodes"`

	options   Options
	dir       string
	proxy     string // its address, once there is one
	quotas    []machine.Quota
	processes []*process // `velocity dev`, the proxy, and the nodes that were brought back
}

type process struct {
	interrupt context.CancelFunc
	ended     chan struct{}
}

// Start returns a cluster that is ready.
func Start(ctx context.Context, o Options) (_ *Cluster, err error) {
	c := &Cluster{options: o, dir: o.Kept}
	if o.Kept == "" {
		c.dir, err = os.MkdirTemp(o.Dir, "cluster")
	} else {
		err = os.RemoveAll(c.manifest()) // which would say that it is ready
	}
	if err != nil {
		return nil, err
	}
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

func (c *Cluster) manifest() string { return filepath.Join(c.dir, "cluster.json") }

func (c *Cluster) start(ctx context.Context) error {
	o := c.options
	var cores []string
	for i := range o.Nodes {
		cores = append(cores, o.Machine.Servers.Part(i, o.Nodes).String())
	}
	argv := []string{
		o.Program, "dev", "--dir", c.dir, "--nodes", strconv.Itoa(o.Nodes), "--port", strconv.Itoa(o.Port), "--cpus", strings.Join(cores, "/"),
		"--close-after", "10s", // so that an audit finds closed buckets in the one-minute windows too
	}
	dev, _, err := c.spawn(append(argv, o.DevArgs...))
	if err != nil {
		return err
	}
	return poll(ctx, dev, func() bool {
		manifest, err := os.ReadFile(c.manifest())
		return err == nil && json.Unmarshal(manifest, c) == nil
	})
}

// spawn starts a program on the servers' cores.
func (c *Cluster) spawn(argv []string) (p *process, pid int, err error) {
	ctx, interrupt := context.WithCancel(context.Background())
	cmd := c.options.Machine.Servers.Command(ctx, argv[0], argv[1:]...)
	cmd.Env = append(os.Environ(), c.options.Env...)
	p, err = c.launch(cmd, interrupt)
	if err != nil {
		return nil, 0, err
	}
	return p, cmd.Process.Pid, nil
}

// launch starts a command that runs until Stop calls interrupt. Its errors go to ours.
func (c *Cluster) launch(cmd *exec.Cmd, interrupt context.CancelFunc) (*process, error) {
	cmd.Stderr, cmd.WaitDelay = os.Stderr, stopPatience
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.SysProcAttr.Pdeathsig = syscall.SIGTERM // so that `velocity dev` stops its nodes
	if err := cmd.Start(); err != nil {
		interrupt()
		return nil, err
	}
	p := &process{interrupt, make(chan struct{})}
	go func() {
		_ = cmd.Wait() // it has said why on standard error
		close(p.ended)
	}()
	c.processes = append(c.processes, p)
	return p, nil
}

// poll waits for a process to get somewhere.
func poll(ctx context.Context, p *process, arrived func() bool) error {
	for !arrived() {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-p.ended:
			return errors.New("velocity ended before it was ready")
		case <-time.After(pollInterval):
		}
	}
	return nil
}

// Stop ends the cluster and removes its files, unless they are kept.
func (c *Cluster) Stop() (err error) {
	c.endProcesses()
	for _, quota := range c.quotas {
		err = errors.Join(err, quota.Remove())
	}
	for _, n := range c.Nodes {
		sum := sha256.Sum256([]byte(n.DataDir))
		_ = os.Remove(fmt.Sprintf(witnessPath, sum[:16])) // it is tiny, and may be elsewhere
	}
	if c.options.Kept != "" {
		return err
	}
	return errors.Join(err, machine.Remove(c.dir))
}

func (c *Cluster) endProcesses() {
	for _, p := range c.processes {
		p.interrupt()
	}
	for _, p := range c.processes {
		<-p.ended
	}
	c.processes, c.proxy = nil, ""
}

// WhileStopped ends the cluster's processes, has its folder changed, and waits until it is ready again.
func (c *Cluster) WhileStopped(ctx context.Context, change func(dir string) error) error {
	c.endProcesses()
	if err := errors.Join(os.RemoveAll(c.manifest()), change(c.dir)); err != nil {
		return err
	}
	return c.start(ctx)
}

// Signal sends a signal to a node.
func (n *Node) Signal(signal syscall.Signal) error { return syscall.Kill(n.PID, signal) }

// Stop sends a signal that ends a node, and waits until it has.
func (n *Node) Stop(ctx context.Context, signal syscall.Signal) error {
	if err := n.Signal(signal); err != nil {
		return err
	}
	return poll(ctx, new(process), func() bool { return n.Signal(0) != nil })
}

// Wipe gives a node that was killed an empty folder. It moves the old one aside, since deleting it would stall the
// other nodes' syncs, as a lost disk on another machine wouldn't.
func (n *Node) Wipe() error {
	aside := fmt.Sprintf("%s-lost-%d", n.DataDir, n.PID)
	return errors.Join(os.Rename(n.DataDir, aside), os.Mkdir(n.DataDir, 0o700))
}

// Revive runs a dead node's argv, and waits until it has caught up.
func (c *Cluster) Revive(ctx context.Context, n *Node) error {
	p, pid, err := c.spawn(n.Argv)
	if err != nil {
		return err
	}
	n.PID = pid
	return poll(ctx, p, func() bool {
		response, err := c.get(ctx, n, "/readyz")
		return err == nil && response.Body.Close() == nil
	})
}

// Leader returns the number of the node that leads the first shard.
func (c *Cluster) Leader(ctx context.Context) (int, error) {
	var status struct {
		Shards []struct {
			ID     int
			Leader string
		}
	}
	report, err := c.Report(ctx, "status")
	err = errors.Join(err, json.Unmarshal(report, &status))
	for _, shard := range status.Shards {
		if i := slices.IndexFunc(c.Nodes, func(n *Node) bool { return n.Name == shard.Leader }); i >= 0 && shard.ID == 0 {
			return i + 1, nil
		}
	}
	return 0, errors.Join(errors.New("the status names no leader"), err)
}

// Usage adds up the nodes' usage.
func (c *Cluster) Usage() (machine.Usage, error) { return machine.Measure(c.pids()...) }

func (c *Cluster) pids() (pids []int) {
	for _, n := range c.Nodes {
		pids = append(pids, n.PID)
	}
	return pids
}

// command prepares a command that reports on the cluster.
func (c *Cluster) command(ctx context.Context, args ...string) *exec.Cmd {
	program := c.options.Program
	if args[0] == "load" {
		program = cmp.Or(c.options.Generator, program)
	}
	return c.Caller(ctx, program, append(args, "--json")...)
}

// Caller prepares a program on the generator's cores, with the flags that say how to reach the cluster.
func (c *Cluster) Caller(ctx context.Context, program string, args ...string) *exec.Cmd {
	args = append(args, "--addr", c.Nodes[0].HTTP)
	if c.secured() {
		authority, token := c.credentials()
		args = append(args, "--ca", authority, "--token-file", token)
	}
	cmd := c.options.Machine.Generator.Command(ctx, program, args...)
	cmd.Env = append(os.Environ(), c.options.Env...)
	return cmd
}

// Report runs a command to its end, and returns what JSON it printed, also if it failed. Its progress goes to standard error.
func (c *Cluster) Report(ctx context.Context, args ...string) (json.RawMessage, error) {
	cmd := c.command(ctx, args...)
	cmd.Stderr = os.Stderr
	report, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("velocity %s: %w", args[0], errors.Join(err, context.Cause(ctx)))
	}
	return report, err
}
