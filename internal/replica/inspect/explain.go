package inspect

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/explain"
)

const (
	// maxExplained bounds the work of an explanation.
	maxExplained = 500_000
	// maxSearchedRows bounds the work of one search for ids.
	maxSearchedRows = 4 << 20
)

var (
	// ErrTooManyEvents refuses to explain a very busy key.
	ErrTooManyEvents = errors.New("ask about a shorter window, or export the events")

	errNotCounted = errors.New("this replica doesn't count that feature at the moment")
	errWrongClock = errors.New("no majority agrees with this replica's clock")
)

func tooManyEvents(most int) error {
	return fmt.Errorf("the key has over %d events to explain; %w", most, ErrTooManyEvents)
}

// A Figure is one feature of one key, as the views gave it.
type Figure struct {
	explain.Figure
	// Unsure says that the figure has lost events to other copies, and has no value until the next recompute.
	Unsure bool
	// Erasing says that an erasure may explain a difference from the recount: it has taken the value, or began after that was read.
	Erasing bool
	// MostCopies is how many may be read before ErrTooManyEvents.
	MostCopies int

	key   event.Hash
	query event.Event // has the fields of the key
}

// ReadFigure reads a feature's value over the applied log, and calls done once the log on disk reaches that far.
// query has the fields of the key, and any that the feature Compares. It gives up silently after patience, or if the replica's files are closed.
func (in *Inspector) ReadFigure(name string, query event.Event, patience time.Duration, done func(*Figure, error)) {
	if !in.serves() || in.Defs == nil || in.Counters.Retired() {
		done(nil, ErrNotServing)
		return
	}
	f, asOf, expires := in.Defs.Feature(name), in.Host.Wall(), in.Host.Now()+patience
	switch {
	case f == nil || f.AwaitsBackfill() || in.Defs.CountedOn(f.Slot, &query) == nil:
		done(nil, errNotCounted)
		return
	case !in.member.ClockTrusted(in.Host.Now(), asOf) || asOf < in.Counters.Horizon():
		done(nil, errWrongClock)
		return
	}
	query.Erasures = in.Erasures
	stats, erasing := in.Counters.Stats(), !in.eraser.Finished()
	figure := &Figure{MostCopies: maxExplained, key: f.Group.Key(&query), query: query, Figure: explain.Figure{
		Feature: f, AsOf: asOf, Compared: explain.ComparedIn(f, &query),
		Positions: explain.Positions{Batch: stats.Batch, Stream: stats.Stream, Applied: stats.Applied},
	}}
	in.Counters.LoggedValue(f, &query, asOf, func(value *int64, unsure bool, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		figure.Value, figure.Unsure, figure.Erasing = value, unsure, erasing && value == nil
		if in.Saved < stats.Applied && in.IsRunning() {
			in.Raft.Save()
		}
		in.Waiters.Add(func() bool { return in.Saved >= stats.Applied }, expires, func() { done(figure, nil) })
	})
}

// Explain finds a figure's events in the log.
func (v View) Explain(ctx context.Context, figure *Figure, page explain.Page) (*explain.Report, error) {
	copies, err := v.copiesOf(ctx, figure, 0)
	if err != nil {
		return nil, err
	}
	if ofResets := *figure; figure.Feature.Resets != nil {
		ofResets.Feature = figure.Feature.Resets
		resets, err := v.copiesOf(ctx, &ofResets, len(copies))
		if err != nil {
			return nil, err
		}
		copies = append(copies, resets...)
	}
	figure.Erasing = figure.Erasing || v.open.Erasures() != figure.query.Erasures
	return figure.Explain(copies, page), nil
}

func countsOn(row *event.Row, group *feature.Group) bool {
	return row.Groups>>group.Slot&1 != 0 && row.Event.Version >= group.Since && group.HasKey(&row.Event)
}

// FindIDs returns the texts of those ids that the shard keeps whole in some stretches of its log, by their hashes.
func (v View) FindIDs(ctx context.Context, search explain.Search) (map[string]string, error) {
	wanted, texts := map[event.Hash]bool{}, map[string]string{}
	for _, text := range search.IDHashes {
		id, err := event.ParseHash(text)
		if err != nil {
			return nil, err
		}
		wanted[id] = true
	}
	step, rows, after := v.pacer(ctx), 0, uint64(0)
	for _, span := range search.Spans {
		after = v.open.LastBefore(span.From, after, v.through)
		err := v.open.Rows(after+1, v.open.LastBefore(span.To, after, v.through), func(_ uint64, row *event.Row) error {
			if e := &row.Event; row.Flags != 0 && wanted[e.Copy.ID()] && !e.IsCarried() {
				texts[e.Copy.ID().String()] = string(e.ID())
			}
			rows++
			if rows == maxSearchedRows || len(texts) == len(wanted) {
				return entry.ErrEnough
			}
			return step()
		})
		if errors.Is(err, entry.ErrEnough) {
			break
		} else if err != nil {
			return nil, err
		}
	}
	return texts, nil
}
