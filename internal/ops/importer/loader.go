package importer

import (
	"bytes"
	"context"
	"slices"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/missing"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/rpc"
	"example.com/velocity/internal/ops/transfer"
)

// A Loader stores events of any age as an import does, for a program that runs on while the features change.
// It is safe for concurrent use.
type Loader struct {
	sender    *transfer.Sender
	hasher    *event.Hasher
	latestMap func() *cluster.Map
	margins   margins
}

// NewLoader takes a source of the cluster's map, since every node may be replaced between two loads.
// Its loads give up once no node has stored anything for the client's Patience.
func NewLoader(client transfer.Client, hasher *event.Hasher, latestMap func() *cluster.Map) *Loader {
	return &Loader{sender: transfer.NewSender(client, latestMap(), hasher.Fingerprint(), client.Patience), hasher: hasher, latestMap: latestMap}
}

func (l *Loader) view(ctx context.Context) (current.View, error) {
	l.sender.Follow(l.latestMap())
	return l.sender.View(ctx)
}

// Clock asks for the cluster's time.
func (l *Loader) Clock(ctx context.Context) (current.Clock, error) {
	view, err := l.view(ctx)
	return view.Clock, err
}

// CheckAccess returns an error if the nodes turn this caller away, and none if they are only down.
func (l *Loader) CheckAccess(ctx context.Context) error {
	_, err := l.view(ctx)
	if answer := rpc.AnswerIn(err); answer.DeniesAccess() || answer.Message == cluster.ErrAnother.Error() {
		return err
	}
	return nil
}

// Breaks is that of a transfer.Sender.
func (l *Loader) Breaks(ctx context.Context) (region.Breaks, error) {
	l.sender.Follow(l.latestMap())
	return l.sender.Breaks(ctx, l.latestMap())
}

// WithTombstones is that of a transfer.Client, on any node.
func (l *Loader) WithTombstones(ctx context.Context, m *cluster.Map) (whole *cluster.Map, err error) {
	err = l.sender.OnAnyNode(ctx, "the request for the erasures", func(node transfer.Client) (err error) {
		whole, err = node.WithTombstones(ctx, m)
		return err
	})
	return whole, err
}

// NoteTopics is that of a transfer.Sender.
func (l *Loader) NoteTopics(ctx context.Context, topics cluster.Topics) error {
	l.sender.Follow(l.latestMap())
	return l.sender.NoteTopics(ctx, topics)
}

// A Result says what became of one event. If it is zero, the event is stored.
type Result struct {
	Mistake    error
	Expired    bool
	Incomplete bool // it is stored without a field that was bad, or counts nowhere for lack of one
}

// A Scrubber may replace the encoded events, of which some are nil, before they are sent. Those for which it gives a mistake are left out.
type Scrubber func(ctx context.Context, view current.View, events [][]byte) (mistakes map[int]error, _ error)

// Load returns once every key has the events. After an error some may have them, and it is safe to repeat. scrub may be nil.
func (l *Loader) Load(ctx context.Context, events []*intake.Event, scrub Scrubber) ([]Result, error) {
	view, err := l.view(ctx)
	if err != nil {
		return nil, err
	}
	defs, now := view.Map.Features, view.Clock.Millis()
	oldest := now - retentionOf(view.Map)
	results, encoded := make([]Result, len(events)), make([][]byte, len(events))
	var request intake.Request
	var gaps missing.Gaps
	for i, e := range events {
		switch err := request.Import(defs, l.hasher, e, "", now); {
		case err != nil && view.Map.Upcoming != nil && request.Import(view.Map.Upcoming, l.hasher, e, "", now) == nil:
			return nil, control.ErrNotYetNoted
		case err != nil:
			results[i].Mistake = err
		case request.Time < oldest && !keepsAnyAge(view.Map)(e.Type):
			results[i].Expired = true
			gaps.AddExpired(defs.IDMemory, e.Type, request.Time)
		default:
			nowhere, _ := request.Uncounted()
			results[i].Incomplete = len(request.Warnings) > 0 || nowhere.Uncounted == intake.LacksField
			encoded[i] = bytes.Clone(request.Encoded)
		}
	}
	if scrub != nil {
		mistakes, err := scrub(ctx, view, encoded)
		if err != nil {
			return nil, err
		}
		for i, mistake := range mistakes {
			results[i], encoded[i] = Result{Mistake: mistake}, nil
		}
	}
	if err := l.send(ctx, encoded, &defs.Schema); err != nil {
		return nil, err
	}
	return results, l.noteExpired(ctx, gaps, view, oldest)
}

func (l *Loader) send(ctx context.Context, events [][]byte, under *feature.Schema) error {
	for events = slices.DeleteFunc(events, func(e []byte) bool { return e == nil }); len(events) > 0; {
		chunk := transfer.NewChunk(len(events))
		for ; len(events) > 0 && chunk.Size() <= transfer.MaxChunk/2; events = events[1:] {
			chunk.Add(events[0])
		}
		if err := l.sender.Import(ctx, chunk, under); err != nil {
			return err
		}
	}
	return nil
}

// noteExpired gives the cluster the gaps that it doesn't know, each with its margin.
func (l *Loader) noteExpired(ctx context.Context, gaps missing.Gaps, view current.View, oldest int64) error {
	var note control.Note
	for eventType, end := range gaps.Expired {
		known := view.Map.Features.Gaps(view.Clock.Millis(), false)
		if end > known.Expired[eventType] || gaps.Types[eventType] > known.Types[eventType] {
			note.AddExpired(view.Map.Features.IDMemory, eventType, min(l.margins.widen(eventType, end), oldest)-1)
		}
	}
	if note.Empty() {
		return nil
	}
	_, err := l.sender.TakeNote(ctx, note, 0)
	return err
}
