package main

import (
	"context"
	"os/signal"
	"syscall"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/server"
	"example.com/velocity/internal/transport/security"
)

type proxyCommand struct {
	Listen string   `help:"Where to serve HTTP and gRPC." required:"" placeholder:"HOST:PORT"`
	Addr   []string `help:"Some nodes' addresses. It learns the rest from the first that answers." default:"127.0.0.1:7400" placeholder:"HOST:PORT" group:"Cluster"`
	Zone   string   `help:"Prefer the nodes of this zone." group:"Cluster"`
	credentialFlags

	Insecure     bool     `group:"Security" help:"Listen beyond loopback. Whoever can connect has the use of the proxy's token."`
	AllowedHosts []string `group:"Security" help:"Further host names that HTTP callers may use." placeholder:"NAME"`

	Memory     byteSize      `group:"Tuning" help:"The bound on this process's memory." default:"512MiB" placeholder:"SIZE"`
	Cores      int           `group:"Tuning" help:"How many cores to size the threads for. All but one serve callers." default:"2" placeholder:"N"`
	ResendFor  time.Duration `group:"Tuning" help:"How long to go on sending an event that wasn't acknowledged. 0 turns that off." default:"10m"`
	DrainDelay time.Duration `group:"Tuning" help:"After SIGTERM, how long to go on serving, so that the scorer can stop first." default:"5s"`
	logFlags
}

func (*proxyCommand) Help() string {
	return `Run one beside each scorer. A call that a node is slow to answer is also sent to another, so the scorer doesn't notice when one fails. The proxy has the TLS settings and the token, and the scorer needs neither.

Examples:

	velocity proxy --listen 127.0.0.1:7500
	velocity proxy --listen 127.0.0.1:7500 --addr 10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400 \
	    --ca creds/ca.pem --token-file creds/record.token`
}

func (c *proxyCommand) Run(ctx context.Context) error {
	config, token, err := c.credentials()
	if err != nil {
		return err
	}
	if _, err := limitProcess(c.Cores, int64(c.Memory), leastProcessMemory, 0); err != nil {
		return err
	}
	log, lines := c.openLog()
	defer lines.Close()
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE) // a lost log ends nothing
	cluster := client.Options{Addrs: c.Addr, TLS: config, Token: token, Zone: c.Zone, ResendFor: c.ResendFor, ResendMemory: int64(c.Memory) / 4}
	cluster.CurrentTLS = security.FollowCallerTLS(c.CA, config, func(err error) { log.Warn("keeping the last certificate authority", "error", err) })
	return server.RunProxy(ctx, server.ProxyConfig{
		Listen: c.Listen, Cluster: cluster,
		Insecure: c.Insecure, AllowedHosts: c.AllowedHosts, Memory: int64(c.Memory), DrainDelay: c.DrainDelay,
		Version: buildVersion(), Log: log, DroppedLines: lines.Dropped,
	})
}
