package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/velocity/internal/tools/load"
	"example.com/velocity/internal/tools/load/check"
	"example.com/velocity/internal/tools/load/driver"
	"example.com/velocity/internal/tools/load/traffic"
)

const (
	day = 24 * time.Hour
	// trackedShare is the share of the keys whose events are recorded. No other traffic reaches those.
	trackedShare = 1.0 / 128
	// The cards are preloaded in equal parts, at the end of each of the last days.
	preloadDays = 5
	inFlight    = 4096
)

type playCommand struct {
	target
	Clock       string        `required:"" help:"The file that says how many seconds the clocks are behind. The history lasts that long."`
	Leap        time.Duration `default:"12h" help:"How far the clocks go at a time."`
	MonthEvents int           `required:"" help:"Events in 30 days."`
	Cards       uint64        `help:"Cards to preload besides."`
}

func agedMix(schema *traffic.Schema, namespace uint64, lanes int) *traffic.Mix {
	plan, _ := traffic.NewPlan(1, nil) // which is valid
	return &traffic.Mix{
		Schema: schema, Plan: plan, Seed: namespace, Namespace: namespace, Lanes: lanes,
		Populations: []traffic.Population{traffic.Aged}, Tracked: trackedShare,
	}
}

func (c *playCommand) Run(ctx context.Context) error {
	way, schema, err := c.dial(ctx)
	if err != nil {
		return err
	}
	defer way.Close()
	behind, err := readClock(c.Clock)
	if err != nil {
		return err
	}
	players := newPlayers(way, schema)
	each := int(float64(c.MonthEvents) * float64(c.Leap) / float64(30*day) / float64(len(players)))
	for began := time.Now(); behind > 0 && err == nil; {
		behind = max(behind-c.Leap, 0)
		err = c.leap(ctx, behind, players, each)
		if left := uint64(behind / day); behind%day == 0 && left < preloadDays && c.Cards > 0 && err == nil {
			_, err = load.Preload(ctx, way, schema, c.Cards, max(c.Cards/5, 1), load.Part{Number: 1 + left, Of: preloadDays}, io.Discard)
		}
		if behind%(10*day) == 0 {
			fmt.Fprintf(os.Stderr, "%3d days to go after %.0f s\n", behind/day, time.Since(began).Seconds())
		}
	}
	return err
}

// leap moves the clocks, and has each player send so many events of the time that they passed over.
func (c *playCommand) leap(ctx context.Context, behind time.Duration, players []*player, events int) error {
	if err := writeClock(c.Clock, behind); err != nil {
		return err
	}
	var playing errgroup.Group
	for _, p := range players {
		playing.Go(func() error { return p.play(ctx, events, c.Leap) })
	}
	if err := playing.Wait(); err != nil {
		return err
	}
	var tracked []traffic.Request
	for _, p := range players {
		tracked, p.tracked = append(tracked, p.tracked...), p.tracked[:0]
	}
	return appendToRecord(c.Record, tracked)
}

func readClock(path string) (behind time.Duration, err error) {
	var seconds int64
	text, err := os.ReadFile(path)
	if err == nil {
		_, err = binary.Decode(text, binary.NativeEndian, &seconds)
	}
	return time.Duration(seconds) * time.Second, err
}

// writeClock writes in place, since the file is mapped.
func writeClock(path string, behind time.Duration) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(binary.Write(file, binary.NativeEndian, int64(behind/time.Second)), file.Close())
}

// A player sends a share of the history, as fast as the cluster takes it.
type player struct {
	generator *traffic.Generator
	calls     []*call
	finished  chan *call
	tracked   []traffic.Request // sent, and not yet in the record
}

func newPlayers(way driver.Driver, schema *traffic.Schema) []*player {
	players := make([]*player, max(runtime.GOMAXPROCS(0)/2, 1))
	mix, checker := agedMix(schema, 1+rand.Uint64N(1<<traffic.NamespaceBits-1), len(players)), check.New(schema, 0, 0)
	for i := range players {
		p := &player{generator: traffic.NewGenerator(mix, i), finished: make(chan *call, inFlight/len(players))}
		for range cap(p.finished) {
			p.calls = append(p.calls, newCall(way, checker, p.finished))
		}
		players[i] = p
	}
	return players
}

// play spreads events evenly over a span that ends now. The first goes alone, since the nodes refuse it until they agree on the time.
func (p *player) play(ctx context.Context, events int, span time.Duration) error {
	from, sent := time.Now().Add(-span).UnixMilli(), 0
	sendNext := func(c *call) {
		if sent == events {
			return
		}
		p.generator.Next(&c.Request, from+span.Milliseconds()*int64(sent)/int64(events))
		if c.Request.Tracked != 0 {
			p.tracked = append(p.tracked, c.Request)
		}
		sent++
		c.start(new(check.Event))
	}
	sendNext(p.calls[0])
	for done := range events {
		c := <-p.finished
		if err := errors.Join(c.err, ctx.Err()); err != nil {
			return err
		}
		sendNext(c)
		if done == 0 {
			for _, other := range p.calls[1:] {
				sendNext(other)
			}
		}
	}
	return nil
}
