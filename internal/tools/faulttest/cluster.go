package faulttest

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"example.com/velocity/internal/tools/devcluster"
	"example.com/velocity/internal/tools/faulttest/proxy"
	"example.com/velocity/internal/tools/faulttest/workload"
	"example.com/velocity/internal/transport/security"
)

// localCluster is a cluster on this machine whose nodes reach each other only through proxies.
type localCluster struct {
	dev     *devcluster.Cluster
	network *proxy.Network
	target  workload.Target
	members map[string]*member
	rejoins int
	died    func(error) // told of a process that ended without being asked to
}

type member struct {
	*devcluster.Node
	ending *atomic.Bool // of the latest process
}

// newLocalCluster prepares a cluster in the run's folder, and starts its proxies but no node.
func newLocalCluster(o Options, died func(error)) (*localCluster, error) {
	features := filepath.Join(o.Dir, "features.yaml")
	if err := os.WriteFile(features, o.Features, 0o600); err != nil {
		return nil, err
	}
	listeners, err := listen(o.Nodes)
	if err != nil {
		return nil, err
	}
	var args []string
	if o.Doors {
		args = []string{"--doors=always"}
	}
	dev, err := devcluster.New(devcluster.Options{
		Binary: o.Binary, Dir: filepath.Join(o.Dir, "cluster"), Nodes: o.Nodes, Seats: o.Seats, Shards: o.Shards, Port: o.Port,
		TLS: o.TLS, Features: features, CloseAfter: closeAfter, RecomputeEvery: recomputeEvery, Args: args,
		Advertise: func(i int, _ string) string { return listeners[i].Addr().String() },
	})
	if err != nil {
		return nil, errors.Join(err, closeAll(listeners))
	}
	c := &localCluster{dev: dev, members: map[string]*member{}, died: died}
	c.target = workload.Target{TLS: dev.TLS, Token: dev.Token, Binary: o.Binary, Exclusive: true}
	var secure *proxy.TLS
	if o.TLS {
		c.target.CAFile = dev.CredentialsFile(security.AuthorityFile)
		if secure, err = proxyTLS(dev); err != nil {
			return nil, errors.Join(err, closeAll(listeners), dev.Destroy())
		}
	}
	c.network = proxy.New(secure)
	for i, node := range dev.Nodes {
		c.network.Serve(listeners[i], i+1, node.Addr)
		c.members[node.Name] = &member{Node: node, ending: new(atomic.Bool)}
		c.target.Nodes = append(c.target.Nodes, workload.Node{Name: node.Name, Addr: node.Addr})
	}
	return c, nil
}

func listen(count int) (listeners []net.Listener, err error) {
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, errors.Join(err, closeAll(listeners))
		}
		listeners = append(listeners, listener)
	}
	return listeners, nil
}

func closeAll(listeners []net.Listener) (err error) {
	for _, listener := range listeners {
		err = errors.Join(err, listener.Close())
	}
	return err
}

// proxyTLS lends the proxies the credentials that were made for this cluster.
func proxyTLS(dev *devcluster.Cluster) (*proxy.TLS, error) {
	byName := map[string]*security.Credentials{}
	for _, node := range dev.Nodes {
		credentials, err := security.Load(dev.CredentialsFile(""), node.Name)
		if err != nil {
			return nil, err
		}
		byName[node.Name] = credentials
	}
	return &proxy.TLS{
		Accept: func(node int) *tls.Config { return byName[dev.Nodes[node-1].Name].ServerTLS() },
		Dial: func(dialer tls.ConnectionState) *tls.Config {
			name, _ := byName[dev.Nodes[0].Name].NodeName(dialer) // without one, the dialer is a caller
			if credentials := byName[name]; credentials != nil {
				return credentials.PeerTLS()
			}
			return dev.TLS
		},
	}, nil
}

// close kills the nodes, which leaves their folders as they were when the run ended.
func (c *localCluster) close() (err error) {
	for _, name := range c.Nodes() {
		err = errors.Join(err, c.Kill(name), c.Reboot(name))
	}
	c.dev.Stop()
	c.network.Close()
	return err
}

func (c *localCluster) Nodes() []string { return c.target.Names() }

func (c *localCluster) Start(node string) error {
	m := c.members[node]
	if err := m.Start(); err != nil {
		return err
	}
	ending, exited := new(atomic.Bool), m.Exited()
	m.ending = ending
	go func() {
		<-exited
		if !ending.Load() {
			c.died(fmt.Errorf("%s exited by itself. From %s:\n%s", node, m.LogFile, m.LogTail()))
		}
	}()
	return nil
}

func (c *localCluster) Pause(node string) error {
	c.members[node].Pause()
	return nil
}

func (c *localCluster) Resume(node string) error {
	c.members[node].Resume()
	return nil
}

func (c *localCluster) Kill(node string) error {
	c.members[node].ending.Store(true)
	c.members[node].Kill()
	return nil
}

func (c *localCluster) Stop(node string) error {
	c.members[node].ending.Store(true)
	c.members[node].Stop()
	return nil
}

func (c *localCluster) Reboot(node string) error { return c.members[node].ForgetWitness() }

func (c *localCluster) Enroll(node string) error {
	i := slices.Index(c.Nodes(), node)
	c.rejoins++
	c.network.Alias(len(c.members)+c.rejoins, i+1)
	c.dev.JoinAtStart(i, "")
	return nil
}

func (c *localCluster) DataDir(node string) string { return c.members[node].DataDir }
