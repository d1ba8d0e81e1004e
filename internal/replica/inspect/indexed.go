package inspect

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/storage/shardlog"
)

// spans are parts of the log, in order and apart.
type spans []shardlog.Span

func (s spans) entries() (count uint64) {
	for _, span := range s {
		count += span.To + 1 - span.From
	}
	return count
}

func (v View) find(ctx context.Context, marks iter.Seq[event.Hash], within shardlog.Span) (spans, error) {
	return v.open.Log.Find(files.KeysOf(marks), within, func() error { return v.pace(ctx) })
}

// rowsOfKey visits at least the rows of a span that have all of some fields of an event. It goes by the rarest identifier.
func (v View) rowsOfKey(ctx context.Context, e *event.Event, fields event.FieldMask, within shardlog.Span, visit func(uint64, *event.Row) error) error {
	fields &= e.Identifiers
	if fields == 0 {
		return v.open.Rows(within.From, within.To, visit)
	}
	var rarest event.Hash
	least := spans{within}
	for field := range uint8(event.MaxFields) {
		if !fields.Has(field) {
			continue
		}
		found, err := v.find(ctx, slices.Values([]event.Hash{v.open.Hasher.Marker().Mark(e.Identifier(field))}), within)
		if err != nil {
			return err
		}
		if found.entries() <= least.entries() {
			rarest, least = e.Identifier(field), found
		}
	}
	upcoming := slices.Clone(least)
	for taken, begun := 0, 0; len(least) > 0; taken++ {
		for ; len(upcoming) > 0 && begun < min(taken+stepsAtOnce, hurriedSteps); begun++ {
			v.open.Log.ReadAhead(upcoming.takeStep())
		}
		step := least.takeStep()
		if err := cmp.Or(v.open.RowsWith(rarest, step.From, step.To, visit), v.pace(ctx)); err != nil {
			return err
		}
	}
	return nil
}

const (
	// A search pauses after each step.
	entriesInStep = 16
	// The disk is given its first hurriedSteps, about 100 MB, a few at once. Any more take turns with the log's writes.
	hurriedSteps, stepsAtOnce = 400, 4
)

func (s *spans) takeStep() shardlog.Span {
	first := &(*s)[0]
	step := shardlog.Span{From: first.From, To: min(first.From+entriesInStep-1, first.To)}
	first.From = step.To + 1
	if step.To == first.To {
		*s = (*s)[1:]
	}
	return step
}

func (v View) pace(ctx context.Context) error {
	v.open.Host.Pace(host.Stream)
	return cmp.Or(ctx.Err(), v.open.CheckOpen())
}
