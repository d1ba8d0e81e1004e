package devcluster

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/node"
	"example.com/velocity/internal/ops/admin"
	"example.com/velocity/internal/platform/dirlock"
	"example.com/velocity/internal/platform/machine"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/tools/ports"
	"example.com/velocity/internal/transport/security"
)

const (
	featuresFile        = "first-features.yaml"
	unfoundedFile       = "unfounded" // is there from when the folder is made until its cluster is founded
	certificateLifetime = 365 * 24 * time.Hour
	leastCores          = 2
)

func (c *Cluster) prepare(o Options) error {
	path := filepath.Join(c.Dir, layoutFile)
	l, isNew, err := loadLayout(path, o)
	if err != nil {
		return err
	}
	if len(o.CPUs) != 0 && len(o.CPUs) != len(l.Ports) {
		return fmt.Errorf("%d nodes need as many sets of CPUs, not %d", len(l.Ports), len(o.CPUs))
	}
	features, defs, err := readFeatures(o.Features)
	if err == nil && isNew {
		err = l.checkFounding(defs)
	}
	if err != nil {
		return err
	}
	if err := c.addNodes(len(l.Ports), isNew); err != nil {
		return err
	}
	if err := l.choosePorts(o.Port); err != nil {
		return err
	}
	if err := c.keepFeatures(o.Features, features, isNew); err != nil {
		return err
	}
	c.options, c.layout = o, l
	if err := c.makeCredentials(o.TLS); err != nil {
		return err
	}
	if err := c.assignArguments(); err != nil {
		return err
	}
	c.dropRemoved()
	c.Admin = admin.NewClient(c.Nodes[0].Addr, c.TLS, c.Token)
	if err := removeIfThere(filepath.Join(c.Dir, ManifestFile)); err != nil {
		return err
	}
	if isNew {
		if err := security.WritePrivate(filepath.Join(c.Dir, unfoundedFile), nil); err != nil {
			return err
		}
	}
	return writeJSON(path, l)
}

func (c *Cluster) newNode(i int) *Node {
	name := "n" + strconv.Itoa(i+1)
	return &Node{Name: name, DataDir: filepath.Join(c.Dir, name), LogFile: filepath.Join(c.Dir, name+".log"), cluster: c}
}

func (c *Cluster) addNodes(count int, isNew bool) error {
	for i := range count {
		n := c.newNode(i)
		if !n.waitUnlocked(time.Second) {
			return fmt.Errorf("%s is still running, as process %d; stop it first", n.Name, dirlock.Holder(n.DataDir))
		}
		if isNew { // a witness may be left from a cluster whose folder was deleted
			if err := n.ForgetWitness(); err != nil {
				return err
			}
		}
		c.Nodes = append(c.Nodes, n)
	}
	return nil
}

// dropRemoved leaves out the nodes that the newest stored map lacks, since the members would turn them away.
func (c *Cluster) dropRemoved() {
	var newest *cluster.Map
	for _, n := range c.Nodes {
		m, _ := node.StoredMap(vfs.OS, n.DataDir) // the node reports a map that it can't read
		if m != nil && (newest == nil || m.Version > newest.Version) {
			newest = m
		}
	}
	if newest == nil {
		return
	}
	members := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return newest.NodeNamed(n.Name) == nil })
	if len(members) > 0 { // or else all its members joined by hand
		c.Nodes = members
	}
}

func readFeatures(path string) (text []byte, defs *feature.Set, err error) {
	if path == "" {
		return nil, featurefile.Reference(), nil
	}
	if text, err = os.ReadFile(path); err == nil {
		defs, err = featurefile.Parse(path, text)
	}
	return text, defs, err
}

// keepFeatures copies a new cluster's feature file into its folder, so that later edits change no node's arguments.
func (c *Cluster) keepFeatures(source string, text []byte, isNew bool) error {
	kept := filepath.Join(c.Dir, featuresFile)
	if source == "" {
		return nil
	} else if isNew {
		return security.WritePrivate(kept, text)
	}
	if old, _ := os.ReadFile(kept); !bytes.Equal(old, text) {
		c.Notes = append(c.Notes,
			source+" isn't the file that this cluster was made with. Only `velocity features apply` changes its features.")
	}
	return nil
}

func (c *Cluster) makeCredentials(withTLS bool) (err error) {
	if !withTLS {
		return errors.Join(vfs.OS.MkdirAll(c.CredentialsFile("")), security.EnsureSecret(c.CredentialsFile(security.SecretFile)))
	}
	if err := c.issueCertificates(c.Nodes...); err != nil {
		return err
	}
	if c.TLS, err = security.CallerTLS(c.CredentialsFile(security.AuthorityFile)); err != nil {
		return err
	}
	c.Token, err = security.ReadToken(c.CredentialsFile(security.Admin.String() + security.TokenSuffix))
	return err
}

func (c *Cluster) issueCertificates(nodes ...*Node) error {
	if !c.options.TLS {
		return nil
	}
	order := security.Order{Nodes: map[string][]string{}, Lifetime: certificateLifetime}
	for _, n := range nodes {
		order.Nodes[n.Name] = nil
	}
	return security.Issue(c.CredentialsFile(""), order)
}

// assignArguments puts every setting in each node's Argv, so that anyone can restart it with that alone.
func (c *Cluster) assignArguments() (err error) {
	o := &c.options
	if o.Binary == "" {
		if o.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	peers := make([]string, len(c.Nodes))
	for i, n := range c.Nodes {
		n.Addr = ports.Addr(c.layout.Ports[i])
		peers[i] = n.Name + "=" + c.advertise(n, i)
		if o.Zones > 0 {
			peers[i] += "@z" + strconv.Itoa(i%o.Zones+1)
		}
	}
	for i, n := range c.Nodes {
		n.Argv = append(c.ownArguments(n, i), "--peers", strings.Join(peers, ","))
	}
	return nil
}

func (c *Cluster) advertise(n *Node, i int) string {
	if c.options.Advertise == nil {
		return n.Addr
	}
	return c.options.Advertise(i, n.Addr)
}

// ownArguments returns a node's Argv but for how it finds the others.
func (c *Cluster) ownArguments(n *Node, i int) []string {
	o := c.options
	cores := []string{"--cores", strconv.Itoa(max(runtime.GOMAXPROCS(0)/len(c.Nodes), leastCores))}
	if i < len(o.CPUs) {
		cores = []string{"--cpus", o.CPUs[i]}
	}
	serve := []string{o.Binary, "serve", "--name", n.Name, "--listen", n.Addr, "--data-dir", n.DataDir}
	return slices.Concat(serve, cores, c.sharedArguments(o, c.layout), o.Args)
}

func (c *Cluster) sharedArguments(o Options, l layout) []string {
	memory := cmp.Or(o.Memory, max(machine.Memory()/2/int64(len(c.Nodes)), machine.LeastMemory))
	args := []string{"--secret-file", c.CredentialsFile(security.SecretFile), "--memory", strconv.FormatInt(memory, 10)}
	args = append(args, "--drain-delay=0s") // no balancer has to notice a stop
	addIf := func(wanted bool, flag string, value any) {
		if wanted {
			args = append(args, flag, fmt.Sprint(value))
		}
	}
	features := filepath.Join(c.Dir, featuresFile)
	_, missing := os.Stat(features)
	addIf(missing == nil, "--features", features)
	addIf(l.Seats != 0, "--seats", l.Seats)
	addIf(l.Shards != 0, "--shards", l.Shards)
	addIf(o.CloseAfter != 0, "--close-after", o.CloseAfter)
	addIf(o.RecomputeEvery != 0, "--recompute-every", o.RecomputeEvery)
	addIf(o.TLS, "--tls-dir", c.CredentialsFile(""))
	return args
}

func removeIfThere(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
