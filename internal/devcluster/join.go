package devcluster

import (
	"cmp"
	"slices"

	"example.com/velocity/internal/security"
)

// AddNode prepares a node that joins the running cluster when it is started. The folder doesn't remember it.
// It must not be called while anything else uses Nodes.
func (c *Cluster) AddNode(zone string) (*Node, error) {
	founders := c.Nodes[:min(len(c.Nodes), defaultNodes)]
	n := c.newNode(len(c.Nodes))
	port, err := c.layout.freePort(slices.Max(c.layout.Ports))
	if err != nil {
		return nil, err
	}
	n.Addr, c.layout.Ports = loopback(port), append(c.layout.Ports, port)
	n.Argv = append(c.ownArguments(n, len(c.Nodes)), "--advertise", c.advertise(n, len(c.Nodes)), "--zone="+zone)
	for _, founder := range founders {
		n.Argv = append(n.Argv, "--join", founder.Addr)
	}
	if c.options.TLS {
		n.Argv = append(n.Argv, "--join-token-file", c.CredentialsFile(security.Admin.String()+security.TokenSuffix))
	}
	c.Nodes = append(c.Nodes, n)
	return n, cmp.Or(n.ForgetWitness(), c.issueCertificates(n))
}
