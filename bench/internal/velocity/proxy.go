package velocity

import (
	"context"
	"net"
	"net/netip"
	"strconv"
)

// proxyPortAfter is how far the proxy's port is from the first node's.
const proxyPortAfter = 100

// Proxy returns the address of a `velocity proxy`, which is sized for a third of the generator's cores and shares them all.
// The first call starts it, and it runs until Stop.
func (c *Cluster) Proxy(ctx context.Context) (string, error) {
	if c.proxy != "" {
		return c.proxy, nil
	}
	first, err := netip.ParseAddrPort(c.Nodes[0].HTTP)
	if err != nil {
		return "", err
	}
	c.proxy = netip.AddrPortFrom(first.Addr(), first.Port()+proxyPortAfter).String()
	running, interrupt := context.WithCancel(context.Background())
	cores := max(len(c.options.Machine.Generator)/3, 1)
	cmd := c.Caller(running, c.options.Program, "proxy", "--listen", c.proxy, "--drain-delay=0s", "--cores", strconv.Itoa(cores))
	p, err := c.launch(cmd, interrupt)
	if err != nil {
		return "", err
	}
	return c.proxy, poll(ctx, p, func() bool {
		conn, err := net.Dial("tcp", c.proxy)
		return err == nil && conn.Close() == nil
	})
}
