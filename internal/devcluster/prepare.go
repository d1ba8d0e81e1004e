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
	"strconv"
	"strings"
	"time"

	"example.com/velocity/internal/admin"
	"example.com/velocity/internal/dirlock"
	"example.com/velocity/internal/feature/featurefile"
	"example.com/velocity/internal/machine"
	"example.com/velocity/internal/security"
)

const (
	featuresFile        = "features.yaml"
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
	if err := c.addNodes(len(l.Ports), isNew); err != nil {
		return err
	}
	if err := l.choosePorts(o.Port); err != nil {
		return err
	}
	if err := c.keepFeatures(o.Features, isNew); err != nil {
		return err
	}
	if err := c.makeCredentials(o.TLS); err != nil {
		return err
	}
	if err := c.assignArguments(o, l); err != nil {
		return err
	}
	c.Admin = admin.NewClient(c.Nodes[0].Addr, c.TLS, c.Token)
	if err := removeIfThere(filepath.Join(c.Dir, ManifestFile)); err != nil {
		return err
	}
	return writeJSON(path, l)
}

func (c *Cluster) addNodes(count int, isNew bool) error {
	for i := range count {
		name := "n" + strconv.Itoa(i+1)
		n := &Node{Name: name, DataDir: filepath.Join(c.Dir, name), LogFile: filepath.Join(c.Dir, name+".log"), cluster: c}
		if !n.waitUnlocked(time.Second) {
			return fmt.Errorf("%s is still running, as process %d; stop it first", name, dirlock.Holder(n.DataDir))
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

// keepFeatures copies a new cluster's feature file into its folder, so that later edits change no node's arguments.
func (c *Cluster) keepFeatures(source string, isNew bool) error {
	kept := filepath.Join(c.Dir, featuresFile)
	if source == "" {
		return nil
	}
	text, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	if _, err := featurefile.Parse(source, text); err != nil {
		return err
	}
	if isNew {
		return security.WritePrivate(kept, text)
	}
	if old, _ := os.ReadFile(kept); !bytes.Equal(old, text) {
		c.Notes = append(c.Notes, source+" isn't the file that this cluster was made with. The cluster keeps its features.")
	}
	return nil
}

func (c *Cluster) makeCredentials(withTLS bool) (err error) {
	dir := c.CredentialsFile("")
	if !withTLS {
		return errors.Join(os.MkdirAll(dir, 0o700), security.EnsureSecret(c.CredentialsFile(security.SecretFile)))
	}
	order := security.Order{Nodes: map[string][]string{}, Lifetime: certificateLifetime}
	for _, n := range c.Nodes {
		order.Nodes[n.Name] = nil
	}
	if err := security.Issue(dir, order); err != nil {
		return err
	}
	if c.TLS, err = security.CallerTLS(c.CredentialsFile(security.AuthorityFile)); err != nil {
		return err
	}
	c.Token, err = security.ReadToken(c.CredentialsFile(security.Admin.String() + security.TokenSuffix))
	return err
}

// assignArguments puts every setting in each node's Argv, so that anyone can restart it with that alone.
func (c *Cluster) assignArguments(o Options, l layout) (err error) {
	if o.Binary == "" {
		if o.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	var peers []string
	for i, n := range c.Nodes {
		n.Addr = loopback(l.Ports[i])
		advertised := n.Addr
		if o.Advertise != nil {
			advertised = o.Advertise(i, n.Addr)
		}
		peers = append(peers, n.Name+"="+advertised)
	}
	shared := append(c.sharedArguments(o, l), "--peers", strings.Join(peers, ","))
	for i, n := range c.Nodes {
		n.Argv = []string{o.Binary, "serve", "--name", n.Name, "--listen", n.Addr, "--data-dir", n.DataDir}
		if len(o.CPUs) > 0 {
			n.Argv = append(n.Argv, "--cpus", o.CPUs[i])
		} else {
			n.Argv = append(n.Argv, "--cores", strconv.Itoa(max(runtime.GOMAXPROCS(0)/len(c.Nodes), leastCores)))
		}
		n.Argv = append(append(n.Argv, shared...), o.Args...)
	}
	return nil
}

func (c *Cluster) sharedArguments(o Options, l layout) []string {
	memory := cmp.Or(o.Memory, max(machine.Memory()/2/int64(len(c.Nodes)), machine.LeastMemory))
	args := []string{"--secret-file", c.CredentialsFile(security.SecretFile), "--memory", strconv.FormatInt(memory, 10)}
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
