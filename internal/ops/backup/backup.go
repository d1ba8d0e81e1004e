package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/region"
	"example.com/velocity/internal/ops/objects"
	"example.com/velocity/internal/ops/rpc"
	"example.com/velocity/internal/ops/transfer"
)

const (
	followEvery = time.Second
	// After a round with busyRound events, which is half a part, the next comes in half the time. That makes few more files.
	busyRound = 30_000
	// usualRoundBytes bounds what a killed backup has to do again.
	usualRoundBytes = 1 << 30
)

// Options are what a backup and a restore have in common.
type Options struct {
	Store   objects.Store
	Cluster *transfer.Sender
	// Patience is how long to try a step again. Zero is for ever.
	Patience time.Duration
	Log      *slog.Logger
	// Progress is called after each step.
	Progress func(Report)
	// New lets a backup begin in an empty place where the cluster has had one.
	New bool
}

// A Report says what a command has done so far.
type Report struct {
	Events int64 `json:"events"` // that it has copied
	// AsOf is a time by which the backup has every event that its cluster had. It is zero until the first backup has ended.
	AsOf time.Time `json:"as_of,omitzero"`
	// Final says that the backup is of a standby, and has every event that it took and still has.
	Final bool `json:"final,omitempty"`
	// HasGap says that the cluster may lack acknowledged events, as after an accepted risk or a forced promotion.
	HasGap bool `json:"has_gap,omitempty"`
}

// A Writer adds to one backup.
type Writer struct {
	command
	id                       string
	roundBytes, stretchBytes int

	last   manifest
	tag    string
	unsure bool         // a round has failed, so the stored manifest may be a later one, and files may be left over
	known  *cluster.Map // with its tombstones
	wrote  string       // the feature file
	report Report
}

// Open finds the backup, or prepares a new one.
func Open(ctx context.Context, o Options) (w *Writer, err error) {
	w = &Writer{command: command{Options: o}, id: rand.Text(), roundBytes: usualRoundBytes, stretchBytes: usualStretchBytes, unsure: true, known: new(cluster.Map)}
	err = o.Persist(ctx, func() (err error) {
		w.last, w.tag, err = readManifest(ctx, o.Store)
		if errors.Is(err, fs.ErrNotExist) {
			w.last.ID, err = rand.Text(), w.checkNew(ctx)
		}
		return err
	})
	return w, err
}

// CatchUp adds all that the cluster has logged since the last time.
func (w *Writer) CatchUp(ctx context.Context) (_ Report, err error) {
	for more := true; more && err == nil; {
		err = w.persist(ctx, func() (err error) {
			more, err = w.step(ctx)
			w.unsure = err != nil
			return err
		})
	}
	return w.report, err
}

// Follow catches up again and again until ctx ends, which is no error.
func (w *Writer) Follow(ctx context.Context) (Report, error) {
	rests := false
	err := repeat(ctx, followEvery/2, func() error {
		if rests {
			rests = false
			return nil
		}
		before := w.report.Events
		after, err := w.CatchUp(ctx)
		rests = after.Events-before < busyRound
		return err
	})
	return w.report, err
}

// repeat runs a step until it fails, or ctx ends.
func repeat(ctx context.Context, every time.Duration, step func() error) error {
	for tick := time.Tick(every); ; {
		if err := step(); err != nil && ctx.Err() == nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-tick:
		}
	}
}

// step does one round, and reports whether another should follow at once.
func (w *Writer) step(ctx context.Context) (more bool, err error) {
	if w.unsure || w.isGone(ctx) {
		if err := w.reload(ctx); err != nil {
			return false, err
		} else if err := w.dropUnfinished(ctx); err != nil {
			return false, err
		}
	}
	r, err := w.gather(ctx)
	if err != nil {
		return false, err
	}
	if err := w.replace(ctx, r.manifest); err != nil {
		return false, err
	}
	w.report.Events += r.events
	if whole := w.last.Whole; whole != nil {
		w.report.AsOf, w.report.Final = time.UnixMilli(whole.Note.AsOf).UTC(), whole.Coverage.Stopped()
		w.report.HasGap = whole.Coverage.GapsEnd() != 0
	}
	w.noteProgress()
	w.Progress(w.report)
	if w.unsure || len(w.last.Dropped) > 0 {
		err = w.last.tidy(ctx, w.Store)
	}
	w.restoreLease(ctx, r.ended)
	w.tell(ctx, r.ended, "where its backup is", &control.NoteBackup{Place: region.Place{URL: w.Store.URL(), ID: w.last.ID}})
	if w.last.Rewinds != 0 {
		w.tell(ctx, r.ended, "that it has gone back", &control.GoBack{Before: w.last.Rewinds})
	}
	if gaps := w.last.lostRounds(); len(gaps) > 0 {
		w.tell(ctx, r.ended, "what it may have lost", &control.NoteLostRounds{Gaps: gaps})
	}
	return r.more || r.demoting || r.foundRollback || len(r.Trash) > 0, err
}

func (w *Writer) replace(ctx context.Context, next manifest) error {
	tag, err := w.Store.Swap(ctx, manifestName, w.tag, next.encode())
	if errors.Is(err, objects.ErrChanged) { // perhaps by an attempt of its own, whose answer was lost
		return cmp.Or(w.reload(ctx), err)
	} else if err == nil {
		w.last, w.tag = next, tag
	}
	return err
}

// dropUnfinished deletes the files of failed attempts at the next round, which may take the room that it needs.
// Their manifest may still be on its way, so it first uses up their serial.
func (w *Writer) dropUnfinished(ctx context.Context) error {
	if found, err := w.Store.List(ctx, prefixOf(w.last.Serial+1)); err != nil || len(found) == 0 {
		return err
	}
	view, err := w.look(ctx)
	if err != nil {
		return err
	}
	next := w.last
	next.Serial, next.Writer, next.Added, next.Dropped = next.Serial+1, w.id, nil, nil
	if w.tag == "" {
		next = w.newRound(view.Map, view.Clock.Millis()).manifest
		next.ReadAgain = next.Round
	}
	if err := w.replace(ctx, next); err != nil {
		return err
	}
	return next.tidy(ctx, w.Store)
}

// isGone keeps a round from writing under an empty mount point.
func (w *Writer) isGone(ctx context.Context) bool {
	_, _, err := w.Store.Get(ctx, manifestName)
	return errors.Is(err, fs.ErrNotExist)
}

// unlessFollowing makes an error a refusal, unless the command waits through any outage.
func (w *Writer) unlessFollowing(err error) error {
	if w.Patience != 0 {
		return rpc.Refuse(err)
	}
	return err
}

func (w *Writer) reload(ctx context.Context) error {
	w.wrote = "" // it may have gone under an empty mount point
	stored, tag, err := readManifest(ctx, w.Store)
	switch missing := errors.Is(err, fs.ErrNotExist); {
	case missing && w.tag == "":
		return nil
	case missing:
		return w.unlessFollowing(fmt.Errorf("the backup's %s has been deleted, or its folder isn't mounted", manifestName))
	case err != nil:
		return err
	case tag != w.tag && stored.Writer != w.id:
		_ = stored.tidy(ctx, w.Store) // what this writer has left, as far as it can
		return refuse("another velocity backup is writing to the same place, so this one stops")
	}
	w.last, w.tag = stored, tag
	return stored.tidy(ctx, w.Store)
}
