package driver

import (
	"context"
	"errors"
	"sync"
	"time"

	"example.com/velocity/client"
	"example.com/velocity/internal/platform/fifo"
	"example.com/velocity/internal/platform/shorttimer"
	"example.com/velocity/internal/xp"
)

// A fake call only waits for about 0.7 ms.
type fakeCall struct {
	link  fifo.Link[fakeCall]
	ended chan struct{}
	at    int32
}

var (
	fakeCalls = sync.Pool{New: func() any { return &fakeCall{ended: make(chan struct{}, 1)} }}
	fakes     fifo.Inbox[fakeCall]
	errFake                                          = errors.New("fake")
	fakeSink  func([]client.Feature, []client.Field) = func([]client.Feature, []client.Field) {}
	startFake                                        = sync.OnceFunc(func() {
		go func() {
			t := shorttimer.New()
			var waiting fifo.Queue[*fakeCall]
			var next *fakeCall
			for {
				if next == nil && !xp.On("F") && !xp.On("f") {
					time.Sleep(time.Millisecond)
				} else {
					t.Set(200 * time.Microsecond)
					t.Wait()
				}
				fakes.Drain(waiting.Add)
				for now := xp.Now(); next != nil || waiting.Len() > 0; next = nil {
					if next == nil {
						next = waiting.TakeFirst()
					}
					if now-next.at < 600 {
						break
					}
					next.at = now
					next.ended <- struct{}{}
				}
			}
		}()
	})
)

func fake(ctx context.Context, fields []client.Field, row *xp.Row) {
	startFake()
	f := fakeCalls.Get().(*fakeCall)
	f.at = xp.Now()
	row.T[3], row.T[4] = f.at, f.at
	fakes.Add(f, &f.link)
	select {
	case <-f.ended:
		row.T[5] = f.at
		fakeCalls.Put(f)
	case <-ctx.Done():
	}
	if xp.On("F") {
		fakeSink(make([]client.Feature, 11), fields)
	}
	row.T[6] = xp.Now()
}
