package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/dustin/go-humanize/english"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/node/door"
	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/transport/security"
)

type devCommand struct {
	Nodes          int           `help:"How many nodes, 1 to 300 (default 3, or as many as the folder has)." placeholder:"N"`
	Dir            string        `help:"Where the cluster keeps its files." default:".velocity" type:"path"`
	Port           uint16        `help:"The first node's port. The others take the next free ones." default:"7400"`
	Features       string        `help:"A new cluster's feature file (default: the reference features)." type:"existingfile" placeholder:"FILE"`
	CloseAfter     time.Duration `help:"How long past its end a bucket closes." default:"1m"`
	RecomputeEvery time.Duration `help:"About how long a logged event waits for the recompute." default:"30s"`
	LeaveKeys      bool          `help:"Have two replicas of three count each key, as with serve." default:"true" negatable:""`
	Doors          string        `help:"When nodes join thin frames, as with serve: ${enum}." enum:"auto,always,never" default:"auto"`
	Seats          int           `help:"Replicas of each shard in a new cluster (default 3)." placeholder:"N"`
	Shards         int           `help:"Shards of a new cluster (default: nodes divided by seats)." placeholder:"N"`
	Memory         byteSize      `help:"Each node's memory bound (default: together, half of the machine's)." placeholder:"SIZE"`
	CPUs           []string      `name:"cpus" help:"Pin each node to its own CPUs, as in 0-5/6-11/12-17." sep:"/" placeholder:"SET"`
	Standby        bool          `help:"Found a new cluster as a standby." env:"-"`
	TLS            bool          `help:"Use TLS and tokens, as in production."`
}

func (*devCommand) Help() string {
	return `Each node is a process of its own. Once all are ready, DIR/cluster.json lists them. A node that is killed stays down until you run its argv from that file. Run again on the same folder, the cluster has its data.

Examples:

	velocity dev
	velocity dev --nodes 5 --dir /tmp/five --port 8400 --features features.yaml`
}

func (c *devCommand) Run(ctx context.Context) error {
	args := []string{"--close-after=" + c.CloseAfter.String(), "--recompute-every=" + c.RecomputeEvery.String()}
	if c.Doors != string(door.Auto) {
		args = append(args, "--doors="+c.Doors)
	}
	if !c.LeaveKeys {
		args = append(args, "--no-leave-keys")
	}
	cluster, err := devcluster.New(devcluster.Options{
		Dir: c.Dir, Nodes: c.Nodes, Port: int(c.Port), Features: c.Features, Seats: c.Seats, Shards: c.Shards, TLS: c.TLS, Standby: c.Standby,
		Memory: int64(c.Memory), CPUs: c.CPUs, Args: args,
	})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	signal.Ignore(syscall.SIGPIPE) // the cluster outlives whoever reads this output
	for _, note := range cluster.Notes {
		fmt.Fprintln(os.Stderr, "Warning:", note)
	}
	fmt.Printf("Starting %s in %s\n", english.Plural(len(cluster.Nodes), "node", ""), cluster.Dir)
	if err := startAndGreet(ctx, cluster); err != nil && ctx.Err() == nil {
		return err
	}
	for _, n := range cluster.Nodes {
		go reportExit(ctx, n)
	}
	<-ctx.Done()
	fmt.Println("Stopping")
	return nil
}

func reportExit(ctx context.Context, n *devcluster.Node) {
	<-n.Exited()
	if ctx.Err() == nil {
		fmt.Printf("%s has exited, and its argv in %s brings it back. Its log is %s\n", n.Name, devcluster.ManifestFile, n.LogFile)
	}
}

// slowStart is how long nodes may take before the user is told what they wait for, and how often that is looked up.
const slowStart = 5 * time.Second

// reportWaits prints what keeps shards from serving, whenever that changes.
func reportWaits(ctx context.Context, cluster *devcluster.Cluster) {
	for last := ""; ; {
		select {
		case <-time.After(slowStart):
		case <-ctx.Done():
			return
		}
		status, err := cluster.Admin.Status(ctx)
		if err != nil { // a node that has exited ends the start
			continue
		}
		lines := troubledShards(status.AllShards())
		if all := strings.Join(lines, "\n"); all != last {
			printSome(lines)
			last = all
		}
	}
}

func startAndGreet(ctx context.Context, cluster *devcluster.Cluster) error {
	starting, started := context.WithCancel(ctx)
	var reporter sync.WaitGroup
	reporter.Go(func() { reportWaits(starting, cluster) })
	err := cluster.Start(ctx)
	started()
	reporter.Wait()
	if err != nil {
		return err
	}
	m, err := cluster.Admin.Map(ctx)
	if err != nil {
		return err
	}
	addr := cluster.Nodes[0].Addr
	url, curl, flags := "http://"+addr, "curl -s", "--addr "+addr
	if cluster.TLS != nil {
		ca := shellWord(cluster.CredentialsFile(security.AuthorityFile))
		token := shellWord(cluster.CredentialsFile(security.Admin.String() + security.TokenSuffix))
		url = "https://" + addr
		curl += fmt.Sprintf(` --cacert %s -H "Authorization: Bearer $(cat %s)"`, ca, token)
		flags += fmt.Sprintf(" --ca %s --token-file %s", ca, token)
	}
	fmt.Printf(`Ready on %s. %s lists the nodes.

Record an event and get its counts (change the id to count another):

  %s %s/v1/events -d %s

Watch the cluster in a browser at %s/, or ask it:

  velocity status %s

Ctrl-C stops all nodes.
`, url, filepath.Join(cluster.Dir, devcluster.ManifestFile), curl, url, shellWord(exampleEvent(m.Features)), url, flags)
	return nil
}

// shellWord quotes text for a POSIX shell.
func shellWord(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }

// exampleEvent returns a request body that the given definitions accept and count.
func exampleEvent(defs *feature.Set) string {
	fields := map[string]any{}
	for _, field := range defs.Fields {
		if field.IsDerived() {
			continue
		}
		switch field.Type {
		case feature.Key, feature.Label:
			fields[field.Name] = field.Name + "-1"
		case feature.Email:
			fields[field.Name] = "a@example.com"
		case feature.IP:
			fields[field.Name] = "192.0.2.7"
		case feature.Integer:
			if !field.Revision { // a revision would need a time
				fields[field.Name] = 1299
			}
		}
	}
	body, _ := json.Marshal(struct { // strings and numbers always encode
		ID     string         `json:"id"`
		Type   string         `json:"type"`
		Fields map[string]any `json:"fields"`
	}{"event-1", defs.Types[0], fields})
	return string(body)
}
