package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/witness"
	"example.com/velocity/internal/testing/devcluster/devtest"
	"example.com/velocity/internal/testing/must"
)

// startInProcess runs three servers where a test can see inside them.
func startInProcess(t *testing.T) (servers []*server) {
	var nodes []cluster.Node
	var probes []net.Listener
	for id := range cluster.NodeID(3) {
		probe, err := net.Listen("tcp", "127.0.0.1:0")
		must.Succeed(t, err)
		probes, nodes = append(probes, probe), append(nodes, cluster.Node{ID: id + 1, Name: fmt.Sprint("n", id+1), Addr: probe.Addr().String()})
	}
	secret := []byte(t.TempDir())
	first, err := cluster.NewMap("test", event.NewHasher(secret).Fingerprint(), nodes, 3, 1, featurefile.Reference())
	must.Succeed(t, err)
	for i, n := range nodes {
		s := newServer(Config{Name: n.Name, Listen: n.Addr, DataDir: t.TempDir(), Map: first, Secret: secret, Log: slog.New(slog.DiscardHandler)})
		must.Succeed(t, probes[i].Close())
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() { ended <- s.run(ctx) }()
		t.Cleanup(func() {
			stop()
			must.Succeed(t, errors.Join(<-ended, witness.Remove(s.DataDir)))
		})
		servers = append(servers, s)
	}
	for _, s := range servers {
		devtest.Eventually(t, func() error {
			if s.pool.Load() == nil || !s.ready() {
				return errors.New("a node isn't ready")
			}
			return nil
		})
	}
	return servers
}

func TestPromptFramesGoFromLoopToLoop(t *testing.T) {
	servers := startInProcess(t)
	from, to := servers[0], servers[1]
	const frames = 100
	for range frames {
		from.loop.After(0, func() { from.peers.sendPrompt(to.id, []byte("notice")) })
	}
	devtest.Eventually(t, func() error {
		if got := host.Await(to.loop, to.node.PromptFrames); got != frames {
			return fmt.Errorf("%d of %d frames arrived", got, frames)
		}
		return nil
	})
}
