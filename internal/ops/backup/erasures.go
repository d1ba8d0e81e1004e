package backup

import (
	"context"
	"log/slog"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/objects"
	"example.com/velocity/internal/ops/rpc"
)

func (l *loader) erase(ctx context.Context, f file) error {
	tombstones, err := l.read(ctx, f)
	if err == nil {
		_, err = l.Cluster.TakeNote(ctx, control.Note{Tombstones: tombstones}, 0)
	}
	return err
}

// mustAwaitErasures reports that the command ends with this pass, or that the pass may make values ok.
// A standby that follows would only fall behind: its values are stale, and its promotion waits.
func (p *pass) mustAwaitErasures() bool {
	t := &p.view.Map.Coverage
	return !p.follows || t.Standby == nil && t.HasUntil(0) != region.Whole
}

// erasedBySource counts this cluster's tombstones that the source has restored. It returns nil if that restores none of its backups.
func (p *pass) erasedBySource() (most *int) {
	for _, place := range p.view.Map.Coverage.Own.Places {
		own := manifest{ID: place.ID}
		if count := p.source.Table.Positions.Find(own.tag(), p.backup.Whole.Incarnation).Erased; most == nil || count != nil && *count > *most {
			most = count
		}
	}
	return most
}

// takeErasures does the first part of a restore. A forced promotion flags the events that it lacks, but nothing flags an erased identifier.
func (p Promotion) takeErasures(ctx context.Context, view current.View, store objects.Store, b opened) error {
	o := Options{Store: store, Cluster: p.Cluster, Patience: markWithin, Log: slog.New(slog.DiscardHandler)}
	had := view.Map.Coverage.Positions.Find(b.tag(), view.Map.Incarnation())
	l := &loader{pass: &pass{Restore: &Restore{Options: o, command: &command{Options: o}}}, from: had.Through, rewound: had.Rewound}
	_, err := inTime(ctx, finalWithin, func(ctx context.Context) (any, error) { return nil, l.each(ctx, b.Tombstones, l.erase) })
	return err
}

// returnErasures gives the backup's tombstones to a cluster that has lost some. It comes before the round that notes the
// cluster's own count, since nothing shows the loss after that.
func (w *Writer) returnErasures(ctx context.Context) error {
	w.Log.Warn("the cluster has lost erasures that the backup has, so they are repeated")
	l := &loader{pass: &pass{Restore: &Restore{Options: w.Options, command: &w.command}}}
	err := l.each(ctx, w.last.Tombstones, l.erase)
	if rpc.ClassOf(err) == rpc.Damaged { // which mustn't stop the backup for good
		w.Log.Warn("some of them can't be read", "error", err)
		return nil
	}
	return err
}
