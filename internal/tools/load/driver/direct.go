package driver

import (
	"context"

	"example.com/velocity/client"
	"example.com/velocity/internal/coordinator/pool"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/host/realhost"
	"example.com/velocity/internal/platform/thread"
)

// directCallers are Go clients that each coordinate their own calls, as the gateways of a large cluster do.
// They share a few threads. With one each, the generator would spend its cores on switching between them.
type directCallers struct{ threads []*sharedThread }

func startDirectCallers(lanes int) (*directCallers, error) {
	d, clock := new(directCallers), realhost.New()
	for range max(thread.Cores()-lanes-1, 1) {
		guest, err := realhost.StartGuest(clock)
		if err != nil {
			d.close()
			return nil, err
		}
		shared := &sharedThread{Thread: guest}
		guest.AroundInput(func() { shared.each(0) }, func() { shared.each(1) })
		d.threads = append(d.threads, shared)
	}
	return d, nil
}

func (d *directCallers) dial(ctx context.Context, o Options, caller int) (*client.Client, error) {
	connections, err := pool.Dial(ctx, pool.Options{
		Addrs: []string{o.Addr}, TLS: o.TLS, Token: o.Token, Direct: true, Threads: []host.Rounds{d.threads[caller%len(d.threads)]},
	})
	if err != nil {
		return nil, err
	}
	return client.Over(connections, nil), nil
}

// close must follow the closing of the clients.
func (d *directCallers) close() {
	for _, t := range d.threads {
		t.Close()
	}
}

// A sharedThread lets many pools each take it for their own.
type sharedThread struct {
	*realhost.Thread
	hooks [][2]func() // for before a round's input, and after it
}

func (t *sharedThread) AroundInput(before, after func()) {
	t.After(0, func() {
		before() // this round has begun, and will call after
		t.hooks = append(t.hooks, [2]func(){before, after})
	})
}

func (t *sharedThread) each(side int) {
	for _, pair := range t.hooks {
		pair[side]()
	}
}
