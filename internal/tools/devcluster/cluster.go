// Package devcluster runs a cluster on loopback, each node its own process, for `velocity dev` and for tests.
package devcluster

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/platform/dirlock"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/transport/security"
)

// MaxNodes is the most nodes that one machine is asked to run.
const MaxNodes = 300

// ManifestFile lists the nodes once all are ready.
const ManifestFile = "cluster.json"

// Options describe a cluster. A zero value means the default. A folder remembers Nodes, Seats, Shards and Features.
type Options struct {
	Binary   string // of velocity; by default this process's
	Dir      string
	Nodes    int
	Port     int    // of the first node; by default the one it had, or any that is free
	Features string // path of a feature file
	Seats    int
	Shards   int
	TLS      bool
	Standby  bool // for a new cluster
	Zones    int  // spreads the nodes over this many zones, named z1 and up

	CloseAfter     time.Duration
	RecomputeEvery time.Duration
	Memory         int64    // for each node; by default they share half of the machine's
	CPUs           []string // a list such as "0-5" for each node; by default they share the cores
	Args           []string // further flags for every node

	// Advertise, if set, returns the address at which others reach node i, which listens on listen. That may be a proxy's.
	Advertise func(i int, listen string) string
}

// A Cluster is a set of nodes that keep their files in one folder.
type Cluster struct {
	Dir   string
	Nodes []*Node
	// Notes are things that the user should know, such as a setting that was ignored.
	Notes []string
	// TLS and Token are an admin's credentials, and are empty without Options.TLS.
	TLS   *tls.Config
	Token string
	// Admin talks to the first node.
	Admin *admin.Client

	lock    io.Closer
	options Options
	layout  layout
}

// New locks a folder and prepares a cluster in it, or resumes the one that is there. It starts no node.
func New(options Options) (*Cluster, error) {
	dir, err := filepath.Abs(options.Dir)
	if err != nil {
		return nil, err
	}
	c := &Cluster{Dir: dir}
	if err := vfs.OS.MkdirAll(dir); err != nil {
		return nil, err
	}
	if c.lock, err = dirlock.Acquire(dir); err != nil {
		return nil, err
	}
	if err := c.prepare(options); err != nil {
		return nil, errors.Join(err, c.lock.Close())
	}
	return c, nil
}

// Start runs every node, founds the cluster if its folder is new, waits until all are ready, and writes the manifest.
func (c *Cluster) Start(ctx context.Context) error {
	for _, n := range c.Nodes {
		if err := n.Start(); err != nil {
			return err
		}
	}
	if err := c.FoundIfNew(ctx); err != nil {
		return err
	}
	if err := c.WaitReady(ctx); err != nil {
		return err
	}
	return c.writeManifest()
}

// FoundIfNew founds the cluster of a new folder, whose nodes must all have been started.
func (c *Cluster) FoundIfNew(ctx context.Context) error {
	mark := filepath.Join(c.Dir, unfoundedFile)
	if _, err := os.Stat(mark); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	options := admin.InitOptions{Standby: c.options.Standby, NoOthers: true}
	if _, err := c.Admin.Init(ctx, options, func(string) error { return checkRunning(c.Nodes) }); err != nil {
		return err
	}
	return errors.Join(os.Remove(mark), vfs.OS.SyncDir(c.Dir))
}

func checkRunning(nodes []*Node) error {
	for _, n := range nodes {
		if !n.Running() {
			return fmt.Errorf("%s has exited. From %s:\n%s", n.Name, n.LogFile, n.LogTail())
		}
	}
	return nil
}

// WaitReady waits for every node. It fails at once if one has exited.
func (c *Cluster) WaitReady(ctx context.Context) error {
	for _, n := range c.Nodes {
		if err := c.waitFor(ctx, n, c.Nodes); err != nil {
			return err
		}
	}
	return nil
}

const readinessPoll = 20 * time.Millisecond

// waitFor waits until n is ready, while all of needed are running.
func (c *Cluster) waitFor(ctx context.Context, n *Node, needed []*Node) error {
	for {
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		err := c.Admin.Ready(attempt, n.Addr)
		cancel()
		if exited := checkRunning(needed); exited != nil {
			return exited
		}
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s isn't ready (%w): %w", n.Name, err, ctx.Err())
		case <-time.After(readinessPoll):
		}
	}
}

// Addrs returns the address on which each node listens.
func (c *Cluster) Addrs() []string {
	addrs := make([]string, len(c.Nodes))
	for i, n := range c.Nodes {
		addrs[i] = n.Addr
	}
	return addrs
}

// CredentialsFile returns the path of one of the files that package security names.
func (c *Cluster) CredentialsFile(name string) string {
	return filepath.Join(c.Dir, "credentials", name)
}

// Stop ends every node in good order, also those that someone else restarted, and unlocks the folder.
func (c *Cluster) Stop() {
	var stopping sync.WaitGroup
	for _, n := range c.Nodes {
		stopping.Go(n.Stop)
	}
	stopping.Wait()
	c.Admin.Close()
	c.layout.reserved.Release()
	_ = c.lock.Close() // the file holds nothing
}

// Destroy kills every node and removes all that the cluster has stored, in its folder and outside.
func (c *Cluster) Destroy() (err error) {
	for _, n := range c.Nodes {
		n.Kill()
		err = errors.Join(err, n.ForgetWitness())
	}
	c.Stop()
	return errors.Join(err, os.RemoveAll(c.Dir))
}

func (c *Cluster) writeManifest() error {
	type entry struct {
		Name    string   `json:"name"`
		PID     int      `json:"pid"`
		HTTP    string   `json:"http"`
		DataDir string   `json:"data_dir"`
		Argv    []string `json:"argv"`
	}
	var nodes []entry
	for _, n := range c.Nodes {
		nodes = append(nodes, entry{n.Name, n.PID(), n.Addr, n.DataDir, n.Argv})
	}
	return writeJSON(filepath.Join(c.Dir, ManifestFile), map[string][]entry{"nodes": nodes})
}

func writeJSON(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return security.WritePrivate(path, append(text, '\n'))
}
