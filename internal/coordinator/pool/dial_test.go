package pool

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/transport/link"
)

func TestANodeDialsItsOwnAddressForAPeerWhateverItWasOffered(t *testing.T) {
	const ownAddr, offeredAddr = "own-without-a-port", "offered-without-a-port" // so neither is ever connected to
	mapWith := func(addr string) *cluster.Map { return &cluster.Map{Nodes: []cluster.Node{{ID: 2, Addr: addr}}} }
	p := &Pool{options: Options{From: 1, DialOwn: func(ctx context.Context, hello link.Hello) (link.Answer, error) {
		return link.DialAny(ctx, []string{ownAddr}, nil, hello)
	}}}
	p.current.Store(mapWith(offeredAddr))
	p.reroute(nil)
	_, _, err := p.dial(t.Context(), 2, false)
	if bad, ok := errors.AsType[*net.AddrError](err); !ok || bad.Addr != ownAddr {
		t.Errorf("dialling gave %v", err)
	}
}

func TestAClientTriesTheOfferedAddressAndThenTheMaps(t *testing.T) {
	p := new(Pool)
	p.current.Store(&cluster.Map{Nodes: []cluster.Node{{ID: 2, Addr: "mapped-without-a-port"}}})
	p.reroute(map[cluster.NodeID]string{2: "offered-without-a-port"})
	_, _, err := p.dial(t.Context(), 2, false)
	if _, after, _ := strings.Cut(err.Error(), "offered"); !strings.Contains(after, "mapped") {
		t.Errorf("dialling gave %v", err)
	}
}
