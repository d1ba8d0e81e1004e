package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/tools/load/driver"
	"example.com/velocity/internal/tools/load/traffic"
)

const (
	// preloadInFlight fills the window of a large cluster, whose calls gather for long.
	preloadInFlight = 2048
	preloadBackoff  = 50 * time.Millisecond
	preloadPatience = time.Minute // how long the cluster may store nothing
)

// A PreloadReport is the result of a preload.
type PreloadReport struct {
	Cards           uint64  `json:"cards"`
	Devices         uint64  `json:"devices"`
	Seconds         float64 `json:"seconds"`
	EventsPerSecond float64 `json:"events_per_s"`
	Resent          uint64  `json:"resent"`
}

func (r *PreloadReport) String() string {
	return fmt.Sprintf("Stored %d cards, spread over %d devices, in %.1f s: %.0f events/s, %d sent again.\n",
		r.Cards, r.Devices, r.Seconds, r.EventsPerSecond, r.Resent)
}

// A Part is every Of-th card, from the Number-th, so that several machines can share a preload.
type Part struct{ Number, Of uint64 }

// UnmarshalText reads a part as "2/5".
func (p *Part) UnmarshalText(text []byte) error {
	number, of, _ := strings.Cut(string(text), "/")
	p.Number, _ = strconv.ParseUint(number, 10, 16)
	p.Of, _ = strconv.ParseUint(of, 10, 16)
	if p.Number < 1 || p.Number > p.Of {
		return fmt.Errorf("%q is not a part, such as 2/5", text)
	}
	return nil
}

type preload struct {
	part                 Part
	driver               driver.Driver
	schema               *traffic.Schema
	cards, devices       uint64
	next, stored, resent atomic.Uint64
	stop                 context.CancelCauseFunc
}

// Preload stores one auth on each of the most frequent cards, spread over the most frequent devices, as fast as the
// cluster takes them. It sends each until it is acknowledged.
func Preload(
	ctx context.Context, d driver.Driver, schema *traffic.Schema, cards, devices uint64, part Part, progress io.Writer,
) (*PreloadReport, error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	cards = (cards + part.Of - part.Number) / part.Of
	p := &preload{part: part, driver: d, schema: schema, cards: cards, devices: devices, stop: stop}
	start, senderCount := time.Now(), max(runtime.GOMAXPROCS(0)/2, 1)
	var senders, watcher sync.WaitGroup
	for range senderCount {
		senders.Go(func() { p.send(ctx, preloadInFlight/senderCount) })
	}
	watcher.Go(func() { p.watch(ctx, progress) })
	senders.Wait()
	stop(nil)
	watcher.Wait()
	if stored := p.stored.Load(); stored < cards {
		return nil, fmt.Errorf("preload stopped at %d of %d cards: %w", stored, cards, context.Cause(ctx))
	}
	seconds := time.Since(start).Seconds()
	return &PreloadReport{cards, devices, seconds, float64(cards) / seconds, p.resent.Load()}, nil
}

type preloadSlot struct {
	driver.Exchange
	send func()
}

// send keeps that many events in flight until none is left.
func (p *preload) send(ctx context.Context, window int) {
	finished := make(chan *preloadSlot, window)
	inFlight := 0
	for range window {
		s := &preloadSlot{}
		s.Done = func() { finished <- s }
		s.send = p.driver.Bind(&s.Exchange)
		if p.sendNext(s) {
			inFlight++
		}
	}
	for inFlight > 0 {
		s := <-finished
		stored := s.Reply.Err == nil && s.Reply.Outcome == answer.Stored
		if stored {
			p.stored.Add(1)
		} else if rejected, is := errors.AsType[driver.RejectedError](s.Reply.Err); is {
			p.stop(rejected)
		}
		switch {
		case ctx.Err() != nil:
			inFlight--
		case !stored:
			p.resent.Add(1)
			time.AfterFunc(rand.N(preloadBackoff), s.send)
		case !p.sendNext(s):
			inFlight--
		}
	}
}

func (p *preload) sendNext(s *preloadSlot) bool {
	i := p.next.Add(1) - 1
	if i >= p.cards {
		return false
	}
	p.schema.Preload(&s.Request, i*p.part.Of+p.part.Number-1, p.devices, time.Now().UnixMilli())
	s.send()
	return true
}

func (p *preload) watch(ctx context.Context, progress io.Writer) {
	before, lastStored := uint64(0), time.Now()
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case now := <-ticks:
			stored := p.stored.Load()
			_, _ = fmt.Fprintf(progress, "%11d of %d cards %9d events/s\n", stored, p.cards, stored-before) // progress is a courtesy
			if stored > before {
				before, lastStored = stored, now
			} else if now.Sub(lastStored) > preloadPatience {
				p.stop(fmt.Errorf("the cluster stored nothing for %v; see velocity status", preloadPatience))
			}
		}
	}
}
