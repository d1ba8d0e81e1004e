package backup

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"example.com/velocity/internal/control"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/ops/current"
	"example.com/velocity/internal/ops/history/transfer"
)

const (
	// A wave is the parts that are loaded between two checkpoints.
	waveEvents, waveParts = 4 << 20, 1024
	chunkBytes            = 2 << 20
	chunksPerNode         = 12 // in flight
)

// A Restore loads a backup into a cluster.
type Restore struct {
	Options
	Hasher   *event.Hasher
	StateDir string // the folder for checkpoints; empty for none

	backup manifest
	view   current.View
	oldest int64 // the time of the earliest event that can still count
	loaded checkpoint
	report Report

	wave   []file
	inWave span
}

// Run loads what no earlier run has. It returns the cluster's map, which says what its history still lacks.
func (r *Restore) Run(ctx context.Context) (Report, *cluster.Map, error) {
	if err := r.prepare(ctx); err != nil {
		return r.report, nil, err
	} else if r.loaded.Ended && r.loaded.Round == r.backup.Round {
		return r.report, r.view.Map, nil
	}
	if _, err := r.tell(ctx, control.RestoreBegun); err != nil {
		return r.report, nil, err
	} else if err := r.each(ctx, r.backup.Tombstones, r.erase); err != nil {
		return r.report, nil, err
	} else if err := r.each(ctx, r.backup.Parts, r.addToWave); err != nil {
		return r.report, nil, err
	} else if err := r.loadWave(ctx, r.backup.Round); err != nil {
		return r.report, nil, err
	}
	if _, err := r.Cluster.Confirm(ctx, r.view.Map); err != nil {
		return r.report, nil, err
	}
	m, err := r.tell(ctx, control.RestoreWhole)
	r.loaded.Ended = err == nil
	r.loaded.save()
	return r.report, m, err
}

func (r *Restore) prepare(ctx context.Context) (err error) {
	r.backup, _, err = readManifest(ctx, r.Store)
	if errors.Is(err, fs.ErrNotExist) {
		return refuse(`there is no backup there, or it lacks its %s. An export is loaded by "velocity import"`, manifestName)
	} else if err != nil {
		return err
	}
	switch r.view, err = r.Cluster.View(ctx); {
	case err != nil:
		return err
	case r.backup.Fingerprint != r.view.Map.Fingerprint:
		return refuse("the backup comes from a cluster with another secret, so its keys would match nothing here")
	case r.backup.Note == nil:
		return refuse(`the first "velocity backup" to that place hasn't ended`)
	}
	r.report.AsOf = time.UnixMilli(r.backup.Note.AsOf).UTC()
	r.oldest = r.view.Clock.Millis() - max(r.view.Map.Features.Retention(), r.view.Map.LatestFeatures().Retention())
	r.loaded = findCheckpoint(r.StateDir, &r.backup, r.view.Map)
	return r.backup.Note.Fits(r.view.Map.Features)
}

// tell has the cluster flag what the backup doesn't cover: all of it until the restore ends, and then the time since the backup.
// A cluster's own backup lacks nothing that it didn't.
func (r *Restore) tell(ctx context.Context, stage control.Restore) (*cluster.Map, error) {
	source, defs := r.backup.Note, r.view.Map.Features
	if r.backup.ClusterID != r.view.Map.ID {
		note := source.For(defs, func(string) bool { return false })
		note.Restore, note.Import, note.BackupAsOf, note.LatestRow = stage, xxhash.Sum64String(r.backup.ID), source.AsOf, source.AsOf
		note.Add(feature.Gaps{Types: defs.GapsOfAll(r.view.Clock.Millis() + transfer.DatedAhead).Types})
		if _, err := r.Cluster.TakeNote(ctx, note, 0); err != nil {
			return nil, err
		}
	}
	view, err := r.Cluster.View(ctx)
	return view.Map, err
}

// each visits the files under some that an earlier run hasn't loaded, but for lists and expired parts.
func (r *Restore) each(ctx context.Context, files []file, visit func(context.Context, file) error) (err error) {
	for i := 0; i < len(files) && err == nil; i++ {
		switch f := files[i]; {
		case f.Round <= r.loaded.Round || f.Events > 0 && f.Latest < r.oldest:
		case f.Level == 0:
			err = visit(ctx, f)
		default:
			var listed []file
			err = r.persist(ctx, func() (err error) {
				listed, err = f.readList(ctx, r.Store)
				return err
			})
			err = cmp.Or(err, r.each(ctx, listed, visit))
		}
	}
	return err
}

func (r *Restore) read(ctx context.Context, f file) (content []byte, err error) {
	err = r.persist(ctx, func() (err error) {
		content, err = f.read(ctx, r.Store)
		return err
	})
	return content, err
}

func (r *Restore) erase(ctx context.Context, f file) error {
	tombstones, err := r.read(ctx, f)
	if err == nil {
		_, err = r.Cluster.TakeNote(ctx, control.Note{Tombstones: tombstones}, 0)
	}
	return err
}

func (r *Restore) addToWave(ctx context.Context, part file) (err error) {
	if r.inWave.Events >= waveEvents || len(r.wave) >= waveParts {
		err = r.loadWave(ctx, part.Round-1)
	}
	r.wave = append(r.wave, part)
	r.inWave.add(part.span)
	return err
}

// loadWave stores the parts that have gathered, with which the cluster has all of those up to a round.
func (r *Restore) loadWave(ctx context.Context, round uint64) error {
	sends, ctx := errgroup.WithContext(ctx)
	sends.SetLimit(min(chunksPerNode*len(r.view.Map.Nodes), 64))
	chunks := chunker{send: func(c *transfer.Chunk) { sends.Go(func() error { return r.Cluster.Import(ctx, c) }) }}
	reads, reading := errgroup.WithContext(ctx)
	reads.SetLimit(transfers)
	for _, part := range r.wave {
		reads.Go(func() error {
			if reading.Err() != nil {
				return reading.Err()
			}
			content, err := r.read(reading, part)
			if err != nil {
				return err
			}
			return translatePart(content, r.view.Map.Features, r.Hasher, r.oldest, chunks.add)
		})
	}
	err := reads.Wait()
	chunks.flush()
	if err := cmp.Or(sends.Wait(), err); err != nil {
		return err
	}
	r.wave, r.inWave, r.report.Events = nil, span{}, r.report.Events+chunks.events
	r.loaded.Round, r.loaded.Ended = round, false
	r.loaded.save()
	r.Progress(r.report)
	return nil
}

// A chunker gathers events into chunks, since a following backup's parts may be tiny.
type chunker struct {
	send func(*transfer.Chunk)

	mu     sync.Mutex
	chunk  *transfer.Chunk
	events int64
}

func (c *chunker) add(encoded []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.chunk == nil {
		c.chunk = transfer.NewChunk(chunkBytes / 150)
	}
	c.chunk.Add(encoded)
	c.events++
	if c.chunk.Size() >= chunkBytes {
		c.flush()
	}
}

func (c *chunker) flush() {
	if c.chunk != nil {
		c.send(c.chunk)
	}
	c.chunk = nil
}
