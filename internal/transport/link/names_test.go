package link

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"
)

func TestALinkLeavesAMachineThatItsNameNoLongerLeadsTo(t *testing.T) {
	t.Parallel()
	n := listen(t, false, admitAll)
	_, port, _ := net.SplitHostPort(n.Addr().String())
	changes, answers := make(chan error, 10), make(chan []netip.Addr)
	defer close(answers)
	var nobodyAnswers atomic.Bool
	l := New(Config{
		Dial: func(ctx context.Context) (*Conn, error) {
			if nobodyAnswers.Swap(false) {
				return nil, errors.New("the address is a wildcard's")
			}
			conn, _, err := Dial(ctx, "localhost:"+port, nil, Hello{})
			return conn, err
		},
		Changed: func(down error) { changes <- down },
	})
	defer l.Close()
	l.names = &nameWatch{pause: time.Millisecond, lookUp: func(_ context.Context, network, host string) ([]netip.Addr, error) {
		if network != "ip4" || host != "localhost" { // for both groups, an answer for either hides a failure of the other
			t.Errorf("it looks up %s for %s", host, network)
		}
		if addrs := <-answers; addrs != nil {
			return addrs, nil
		}
		return nil, errors.New("the resolver is down")
	}}
	l.Connect()
	if err := receive(t, changes); err != nil {
		t.Fatal(err)
	}
	collect(receive(t, n.accepted))

	here, elsewhere := netip.MustParseAddr("::ffff:127.0.0.1"), netip.MustParseAddr("127.0.0.2")
	nobodyAnswers.Store(true)
	for _, addrs := range [][]netip.Addr{{here}, nil, {elsewhere, here}, {elsewhere}, {here}} { // each is asked for once the one before was judged
		select {
		case answers <- addrs:
		case err := <-changes:
			t.Fatalf("the link ended with %v", err)
		case <-time.After(patience):
			t.Fatal("the name isn't looked up")
		}
	}
	if len(changes) > 0 {
		t.Fatalf("the link ended with %v", <-changes)
	}
	answers <- []netip.Addr{elsewhere}
	if err := receive(t, changes); !errors.Is(err, ErrRepointed) {
		t.Errorf("the link ended with %v", err)
	}
	if err := receive(t, changes); err != nil {
		t.Errorf("the next dial gave %v", err)
	}
}
