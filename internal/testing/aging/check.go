package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"example.com/velocity/internal/model/answer"
	"example.com/velocity/internal/tools/load/check"
	"example.com/velocity/internal/tools/load/traffic"
)

const (
	checkEvery = 10 * time.Millisecond
	// oldestID leaves a day of the longest reference window.
	oldestID = 29 * day
)

type checkCommand struct{ target }

func (c *checkCommand) Run(ctx context.Context) error {
	way, schema, err := c.dial(ctx)
	if err != nil {
		return err
	}
	defer way.Close()
	history, err := readRecord(c.Record)
	if err != nil {
		return err
	}
	e, finished := newExaminer(schema, history), make(chan *call, 1)
	probe := newCall(way, e.checker, finished)
	ctx, stop := context.WithCancel(ctx)
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // an error is an end too
		stop()
	}()
	fmt.Println("ready")
	var stored []traffic.Request
	turns, values := 0, 0
	for ; (ctx.Err() == nil || turns < kindsOfTurn) && probe.err == nil; turns++ {
		probe.start(e.next(&probe.Request, turns))
		<-finished
		if values += probe.checked; probe.Request.Class != traffic.Read {
			stored = append(stored, probe.Request)
		}
		time.Sleep(checkEvery)
	}
	fmt.Printf("Checked %d values of old keys, and %d old ids.\n", values, turns/kindsOfTurn)
	return errors.Join(probe.err, appendToRecord(c.Record, stored))
}

// An examiner knows every event on the tracked keys, and makes requests whose answers follow from those.
type examiner struct {
	checker *check.Checker
	events  map[uint64]*check.Event // by id
	old     []traffic.Request       // those whose ids the cluster must still know
}

func newExaminer(schema *traffic.Schema, history []traffic.Request) *examiner {
	e := &examiner{checker: check.New(schema, 0, 0), events: map[uint64]*check.Event{}}
	acknowledged := traffic.Reply{
		Outcome: answer.Stored, Duplicate: true,
		Values: slices.Repeat([]answer.Value{{Status: answer.Unavailable}}, len(schema.Definitions.Features)),
	}
	var attempt check.Attempt
	now := time.Now().UnixMilli()
	for i := range history {
		q := &history[i]
		if e.events[q.ID] == nil {
			e.events[q.ID] = new(check.Event)
			if now-q.Time < oldestID.Milliseconds() {
				e.old = append(e.old, *q)
			}
		}
		e.checker.Begin(&attempt, q, e.events[q.ID], q.Time)
		e.checker.End(&attempt, &acknowledged, q.Time)
	}
	return e
}

// The kinds of request, which take turns. Each has the keys of some old event.
const (
	readTurn = iota
	newEventTurn
	oldIDTurn
	kindsOfTurn
)

// next fills a request, and returns the event that it is a copy of.
func (e *examiner) next(q *traffic.Request, turn int) *check.Event {
	*q = e.old[rand.IntN(len(e.old))]
	q.Time = time.Now().UnixMilli()
	switch turn % kindsOfTurn {
	case readTurn:
		q.Class = traffic.Read
	case newEventTurn:
		q.ID = rand.Uint64()
	case oldIDTurn:
		return e.events[q.ID]
	}
	return new(check.Event)
}
