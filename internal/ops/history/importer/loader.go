package importer

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/coordinator/intake"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/history/transfer"
)

// A Loader stores events of any age as an import does, for a program that runs on while the features change.
// It is safe for concurrent use.
type Loader struct {
	sender    *transfer.Sender
	hasher    *event.Hasher
	latestMap func() *cluster.Map
}

// NewLoader takes a source of the cluster's map, since every node may be replaced between two loads.
// Its loads give up once no node has stored anything for the client's Patience.
func NewLoader(client transfer.Client, hasher *event.Hasher, latestMap func() *cluster.Map) *Loader {
	return &Loader{transfer.NewSender(client, latestMap(), hasher.Fingerprint(), client.Patience), hasher, latestMap}
}

func (l *Loader) view(ctx context.Context) (current.View, error) {
	l.sender.Follow(l.latestMap())
	return l.sender.View(ctx)
}

// CheckAccess returns an error if the nodes turn this caller away, and none if they are only down.
func (l *Loader) CheckAccess(ctx context.Context) error {
	_, err := l.view(ctx)
	if refusal, ok := errors.AsType[*transfer.Error](err); ok &&
		(refusal.Status == http.StatusUnauthorized || refusal.Status == http.StatusForbidden || refusal.Message == cluster.ErrAnother.Error()) {
		return err
	}
	return nil
}

// A Result says what became of one event. If it is zero, the event is stored.
type Result struct {
	Mistake    error
	Expired    bool
	Incomplete bool // it is stored without a field that was bad, or counts nowhere for lack of one
}

// Load returns once every key has the events. After an error some may have them, and it is safe to repeat.
func (l *Loader) Load(ctx context.Context, events []*intake.Event) ([]Result, error) {
	view, err := l.view(ctx)
	if err != nil {
		return nil, err
	}
	defs, now := view.Map.Features, view.Clock.Millis()
	oldest := now - retentionOf(view.Map)
	results, chunks := make([]Result, len(events)), []*transfer.Chunk{transfer.NewChunk(len(events))}
	var request intake.Request
	var gaps feature.Gaps
	for i, e := range events {
		switch err := request.Import(defs, l.hasher, e, "", now); {
		case err != nil && view.Map.Upcoming != nil && request.Import(view.Map.Upcoming, l.hasher, e, "", now) == nil:
			return nil, control.ErrNotYetNoted
		case err != nil:
			results[i].Mistake = err
		case request.Time < oldest:
			results[i].Expired = true
			gaps.AddExpired(defs, e.Type, request.Time)
		default:
			nowhere, _ := request.Uncounted()
			results[i].Incomplete = len(request.Warnings) > 0 || nowhere.Uncounted == intake.LacksField
			if chunks[len(chunks)-1].Size() > transfer.MaxChunk/2 {
				chunks = append(chunks, transfer.NewChunk(len(events)-i))
			}
			chunks[len(chunks)-1].Add(request.Encoded)
		}
	}
	for _, chunk := range chunks {
		if chunk.Size() > 0 && err == nil {
			err = l.sender.Import(ctx, chunk)
		}
	}
	return results, cmp.Or(err, l.noteExpired(ctx, gaps, view, oldest))
}

// noteExpired widens a gap that the cluster doesn't know to the latest end that any expired event could give it.
// Otherwise each further load of a long history would change the map.
func (l *Loader) noteExpired(ctx context.Context, gaps feature.Gaps, view current.View, oldest int64) error {
	var note control.Note
	for eventType, end := range gaps.Expired {
		known := view.Map.Features.History().Gaps(view.Clock.Millis(), false)
		if end > known.Expired[eventType] || gaps.Types[eventType] > known.Types[eventType] {
			note.AddExpired(view.Map.Features, eventType, oldest-1)
		}
	}
	if note.Empty() {
		return nil
	}
	_, err := l.sender.TakeNote(ctx, note, 0)
	return err
}
