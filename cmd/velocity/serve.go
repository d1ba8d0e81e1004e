package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/node/door"
	"example.com/velocity/internal/platform/machine"
	"example.com/velocity/internal/platform/thread"
	"example.com/velocity/internal/server"
	"example.com/velocity/internal/transport/security"
)

type serveCommand struct {
	Name      string `help:"This node's name." required:""`
	DataDir   string `help:"The folder for this node's data." required:"" type:"path" placeholder:"DIR"`
	Listen    string `help:"The one address for HTTP, gRPC and other nodes." default:"127.0.0.1:7400"`
	Advertise string `help:"Where others reach this node, if --peers doesn't list it (default: --listen)." placeholder:"HOST:PORT[@ZONE]"`
	Zone      string `help:"This node's zone, if --peers doesn't list it."`

	Join          []string `group:"Joining" help:"Join the running cluster that has a node at one of these addresses. --peers then gives only this node's address and zone." placeholder:"HOST:PORT"`
	JoinTokenFile string   `group:"Joining" help:"An admin token, which a first join needs under TLS." type:"existingfile" placeholder:"FILE"`

	Peers    []string `group:"The same on every node" help:"The cluster's nodes (default: this one alone)." placeholder:"NAME=HOST:PORT[@ZONE]"`
	Cluster  string   `group:"The same on every node" help:"The cluster's name." default:"velocity"`
	Features string   `group:"The same on every node" help:"A new cluster's feature file (default: the reference features)." type:"existingfile" placeholder:"FILE"`
	Seats    int      `group:"The same on every node" help:"Replicas of each shard in a new cluster (default 3)." placeholder:"N"`
	Shards   int      `group:"The same on every node" help:"Fix a new cluster's number of shards, which otherwise follows the nodes. \"velocity shards\" changes it later." placeholder:"N"`

	TLSDir       string   `group:"Security" help:"The folder that \"velocity certs\" made. Turns on TLS and tokens." type:"existingdir" placeholder:"DIR"`
	TLSKey       string   `group:"Security" help:"This node's private key (default: the one in --tls-dir)." type:"existingfile" placeholder:"FILE"`
	SecretFile   string   `group:"Security" help:"The cluster's hashing secret (default: the one in --tls-dir)." type:"existingfile" placeholder:"FILE"`
	Insecure     bool     `group:"Security" help:"Listen beyond loopback without TLS. Whoever can connect is an admin."`
	AllowedHosts []string `group:"Security" help:"Further host names that HTTP callers may use without TLS." placeholder:"NAME"`

	Memory         byteSize      `group:"Tuning" help:"The bound on this process's memory (default: half of what it may use)." placeholder:"SIZE"`
	Cores          int           `group:"Tuning" help:"How many cores to size the threads for (default: all). Only --cpus is a hard limit." placeholder:"N"`
	CPUs           string        `group:"Tuning" name:"cpus" help:"Pin the process to these CPUs, as in 0-5,8." placeholder:"SET"`
	CloseAfter     time.Duration `group:"Tuning" help:"How long past its end a bucket closes." default:"1m"`
	RecomputeEvery time.Duration `group:"Tuning" help:"About how long a logged event waits for the recompute." default:"30s"`
	ReplaceAfter   time.Duration `group:"Tuning" help:"How long a node may be silent before its seats are rebuilt on others; at least 5s." default:"10m"`
	DrainDelay     time.Duration `group:"Tuning" help:"After SIGTERM, how long to go on serving while /readyz fails, so that balancers notice." default:"5s"`
	Doors          door.Mode     `group:"Tuning" help:"When this node joins many coordinators' thin frames into one: auto, or for tests always or never." enum:"auto,always,never" default:"auto"`
	LeaveKeys      bool          `group:"Tuning" help:"Leave a third of the keys to the other replicas, which saves CPU and memory. Without it, one node alone has stale values for all keys." default:"true" negatable:""`

	// Tests fill a node's tables sooner with less memory than it could keep to under overload.
	TinyMemory bool `hidden:"" env:"-"`
	// It is off since nothing can check it. trust.Folder.NeverCopied and journal/restarted-majority.md say what it gains, and when to use it.
	FoldersNeverCopied bool `group:"Tuning" help:"After all nodes were killed, serve once a majority is back. Counts can be low if a node ever goes back to a folder that it left."`

	logFlags
}

func (*serveCommand) Help() string {
	return `Restart a node with the same arguments whatever became of its data folder: it recovers from the others. SIGTERM drains it.

Examples:

	velocity certs --dir creds --peers n1=10.0.0.1:7400,n2=10.0.0.2:7400,n3=10.0.0.3:7400
	velocity serve --name n1 --listen :7400 --data-dir /var/lib/velocity --tls-dir creds \
	    --features features.yaml --peers n1=10.0.0.1:7400,n2=10.0.0.2:7400,n3=10.0.0.3:7400
	velocity init --addr 10.0.0.1:7400 --ca creds/ca.pem --token-file creds/admin.token
	velocity serve --name n4 --listen 10.0.0.4:7400 --data-dir /var/lib/velocity --tls-dir creds \
	    --join 10.0.0.1:7400 --zone a --join-token-file creds/admin.token
	velocity serve --config /etc/velocity/node.yaml`
}

func (c *serveCommand) Run(ctx context.Context) (err error) {
	if c.CloseAfter < 0 || c.RecomputeEvery <= 0 {
		return errors.New("--close-after can't be negative, and --recompute-every must be positive")
	}
	if c.ReplaceAfter < control.LeastReplaceAfter {
		return fmt.Errorf("--replace-after must be at least %v", control.LeastReplaceAfter)
	}
	log, lines := c.openLog()
	defer lines.Close()
	config := server.Config{
		Name: c.Name, Listen: c.Listen, DataDir: c.DataDir, Insecure: c.Insecure, AllowedHosts: c.AllowedHosts,
		CloseAfter: c.CloseAfter, RecomputeEvery: c.RecomputeEvery, DrainDelay: c.DrainDelay,
		ReplaceAfter: c.ReplaceAfter, Join: c.Join, FoldersNeverCopied: c.FoldersNeverCopied, LeavesKeys: c.LeaveKeys, Doors: c.Doors,
		FeaturesFile: c.Features, Version: buildVersion(), Log: log.With("node", c.Name), DroppedLines: lines.Dropped,
	}
	if config.Secret, config.Credentials, err = c.loadCredentials(); err != nil {
		return err
	}
	if c.JoinTokenFile != "" {
		if config.JoinToken, err = security.ReadToken(c.JoinTokenFile); err != nil {
			return err
		}
	}
	if config.Map, err = c.firstMap(event.NewHasher(config.Secret).Fingerprint()); err != nil {
		return err
	}
	if config.Memory, config.Warm, err = c.limitResources(); err != nil {
		return err
	}
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE) // credentials reload by themselves, and a lost log ends nothing
	return server.Run(ctx, config)
}

func (c *serveCommand) loadCredentials() (secret []byte, credentials *security.Credentials, err error) {
	secretFile := c.SecretFile
	if c.TLSKey != "" && c.TLSDir == "" {
		return nil, nil, errors.New("--tls-key needs --tls-dir, which has the certificate")
	}
	if c.TLSDir != "" {
		secretFile = cmp.Or(secretFile, filepath.Join(c.TLSDir, security.SecretFile))
		if credentials, err = security.LoadWithKey(c.TLSDir, c.Name, c.TLSKey); err != nil {
			return nil, nil, err
		}
	}
	if secretFile == "" {
		return nil, nil, errors.New(`give --tls-dir or --secret-file; "velocity certs" makes both`)
	}
	secret, err = security.ReadSecret(secretFile)
	return secret, credentials, err
}

// firstMap returns the map that the cluster has if it is new.
func (c *serveCommand) firstMap(fingerprint string) (*cluster.Map, error) {
	entries := c.Peers
	listed := slices.ContainsFunc(entries, func(entry string) bool {
		return strings.HasPrefix(strings.TrimSpace(entry), c.Name+"=")
	})
	if !listed {
		if len(entries) > 0 && c.Advertise == "" {
			return nil, fmt.Errorf("--peers doesn't list %s; add it, or give --advertise", c.Name)
		}
		entries = append(entries, c.Name+"="+cmp.Or(c.Advertise, c.Listen))
	}
	nodes, err := parsePeers(entries)
	if err != nil {
		return nil, fmt.Errorf("--peers or --advertise: %w", err)
	}
	if err := c.placeInZone(nodes, listed); err != nil {
		return nil, err
	}
	defs, err := c.definitions()
	if err != nil {
		return nil, err
	}
	return cluster.NewMap(c.Cluster, fingerprint, nodes, c.Seats, c.Shards, defs)
}

// placeInZone applies --zone. For a node that --peers lists it can only confirm, as every node must make the same first map.
func (c *serveCommand) placeInZone(nodes []cluster.Node, listed bool) error {
	self := &nodes[slices.IndexFunc(nodes, func(n cluster.Node) bool { return n.Name == c.Name })]
	if c.Zone != "" && c.Zone != self.Zone && (listed || self.Zone != "") {
		return fmt.Errorf("--zone is %q, but --peers or --advertise gives %s the zone %q", c.Zone, c.Name, self.Zone)
	}
	self.Zone = cmp.Or(self.Zone, c.Zone)
	return nil
}

func (c *serveCommand) definitions() (*feature.Set, error) {
	if c.Features == "" {
		return featurefile.Reference(), nil
	}
	text, err := os.ReadFile(c.Features)
	if err != nil {
		return nil, err
	}
	return featurefile.Parse(c.Features, text)
}

// limitResources holds the process to its cores and memory, and returns the latter with the channel of machine.LimitMemory.
func (c *serveCommand) limitResources() (memory int64, warm <-chan struct{}, err error) {
	if c.CPUs != "" {
		cpus, err := machine.ParseCPUs(c.CPUs)
		if err == nil {
			err = machine.Pin(cpus)
		}
		if err != nil {
			return 0, nil, err
		}
	}
	memory = cmp.Or(int64(c.Memory), machine.Memory()/2)
	least := int64(machine.LeastMemory)
	if c.TinyMemory {
		least = leastProcessMemory
	}
	// A node that has stored much is about to be busy. One that has stored little, as on a laptop, shouldn't take gigabytes.
	warm, err = limitProcess(c.Cores, memory, least, folderSize(c.DataDir))
	return memory, warm, err
}

// folderSize counts the files that links lead to, and passes over whatever it can't read. The node reports that when it opens the folder.
func folderSize(dir string) (bytes int64) {
	folder := os.DirFS(dir)
	_ = fs.WalkDir(folder, ".", func(path string, _ fs.DirEntry, _ error) error {
		if info, err := fs.Stat(folder, path); err == nil {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}

// leastProcessMemory is enough for a process without a node's tables and Raft's buffers, such as a proxy.
const leastProcessMemory = 64 << 20

// limitProcess sizes the threads for some cores, unless that is zero, and bounds the memory as machine.LimitMemory does.
func limitProcess(cores int, memory, leastMemory, firstRoom int64) (warm <-chan struct{}, err error) {
	if memory < leastMemory {
		return nil, fmt.Errorf("--memory is %v, and must be at least %v", byteSize(memory), byteSize(leastMemory))
	}
	if cores > 0 {
		runtime.GOMAXPROCS(cores)
	}
	warm = machine.LimitMemory(memory, firstRoom)
	thread.SetQuota(machine.ReadCPU().Quota)
	thread.AllotCores()
	return warm, nil
}
