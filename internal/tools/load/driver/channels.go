package driver

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"
)

const sweepEvery = 100 * time.Millisecond

// A channelDriver is the Driver of many gRPC callers, each with a channel of its own.
type channelDriver struct {
	channels []*channel
	pollers  pollers
	stop     context.CancelFunc
	sweeper  sync.WaitGroup
}

func newChannelDriver(o Options, addrs []string, names names, readers pollers) (Driver, error) {
	d := &channelDriver{pollers: readers}
	if len(d.pollers) == 0 {
		return nil, errors.New("--via grpc-stream needs Linux")
	}
	for i := range max(o.Callers, 1) {
		d.channels = append(d.channels, newChannel(&o, addrs, i%len(addrs), names, d.pollers[i/len(addrs)%len(d.pollers)]))
	}
	var ctx context.Context
	ctx, d.stop = context.WithCancel(context.Background())
	d.sweeper.Go(func() { d.sweep(ctx) })
	if err := connectAll(len(d.channels), func(i int) error { return d.channels[i].connect() }); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

func (d *channelDriver) Bind(x *Exchange) func() {
	call := &channelCall{Exchange: x}
	return func() { d.channels[rand.IntN(len(d.channels))].send(call) }
}

func (d *channelDriver) Close() {
	d.stop()
	d.sweeper.Wait()
	for _, c := range d.channels {
		c.close()
	}
	d.pollers.close()
}

func (d *channelDriver) sweep(ctx context.Context) {
	for ticks := time.Tick(sweepEvery); ; {
		select {
		case <-ctx.Done():
			return
		case now := <-ticks:
			for _, c := range d.channels {
				c.expire(now)
			}
		}
	}
}
