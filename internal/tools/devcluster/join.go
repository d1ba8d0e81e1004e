package devcluster

import (
	"cmp"
	"slices"

	"example.com/velocity/internal/tools/ports"
	"example.com/velocity/internal/transport/security"
)

// joinAddrs is how many of the first nodes a joining one is told of.
const joinAddrs = 3

// AddNode prepares a node that joins the running cluster when it is started. The folder doesn't remember it.
// It must not be called while anything else uses Nodes.
func (c *Cluster) AddNode(zone string) (*Node, error) {
	port, err := c.layout.reserved.Take(slices.Max(c.layout.Ports) + 1)
	if err != nil {
		return nil, err
	}
	n := c.newNode(len(c.layout.Ports))
	n.Addr, c.layout.Ports, c.Nodes = ports.Addr(port), append(c.layout.Ports, port), append(c.Nodes, n)
	c.JoinAtStart(len(c.Nodes)-1, zone)
	return n, cmp.Or(n.ForgetWitness(), c.issueCertificates(n))
}

// JoinAtStart gives a stopped node the arguments to join the running cluster.
func (c *Cluster) JoinAtStart(i int, zone string) {
	n := c.Nodes[i]
	n.Argv = append(c.ownArguments(n, i), "--advertise", c.advertise(n, i), "--zone="+zone)
	for _, other := range c.Nodes[:min(len(c.Nodes), joinAddrs)] {
		if other != n {
			n.Argv = append(n.Argv, "--join", other.Addr)
		}
	}
	if c.options.TLS {
		n.Argv = append(n.Argv, "--join-token-file", c.CredentialsFile(security.Admin.String()+security.TokenSuffix))
	}
}
