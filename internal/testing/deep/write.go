package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/feature/featurefile"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/host/realhost"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/tools/load/traffic"
	"example.com/velocity/internal/transport/security"
)

// baseThrough is the log entry at which the base claims to end. An empty run takes each replica on to where its own runs ended.
const baseThrough = 1

type writeCommand struct {
	Dir      string `required:"" type:"existingdir" help:"The folder of a stopped velocity dev, with one shard."`
	Base     string `required:"" type:"existingdir" help:"An empty folder for the base's files, which must stay while the cluster does."`
	Features string `type:"existingfile" help:"The feature file that it was made with, unless that is the reference."`
	Cards    uint64 `required:"" help:"So many cards, and the same share of the other keys."`

	FirstLap time.Duration `default:"24h" help:"A lap falls due this long after the base is written, if not sooner. It is a day at most."`
}

func (c *writeCommand) Run(ctx context.Context) error {
	began := time.Now()
	replicas, err := filepath.Glob(filepath.Join(c.Dir, "*", "shards", "0", "views", "runs"))
	if err != nil || len(replicas) == 0 {
		return fmt.Errorf("%s has no replica of the first shard", c.Dir)
	}
	definitions, definitionsErr := c.definitions()
	secret, secretErr := security.ReadSecret(filepath.Join(c.Dir, "credentials", security.SecretFile))
	if err := errors.Join(definitionsErr, secretErr); err != nil {
		return err
	}

	hasher := event.NewHasher(secret)
	b := &base{rules: record.NewRules(definitions, nil, hasher.Marker()), hasher: hasher, now: began.UnixMilli()}
	if err := b.populate(ctx, traffic.WithCards(c.Cards)); err != nil {
		return err
	}
	source, info := newFolder(c.Base), runs.Info{Through: baseThrough, Exact: true, Made: b.now}
	written, err := b.write(ctx, source, info)
	if err != nil {
		return err
	}
	lastLap := time.Now().Add(c.FirstLap).UnixMilli() - feature.Day // a lap is due daily
	for i, replica := range replicas {
		if err := install(i, newFolder(replica), source, written, lastLap); err != nil {
			return fmt.Errorf("%s: %w", replica, err)
		}
	}
	sizes := written.Sizes()
	fmt.Printf("Wrote %d keys in %d MB, in %.0f s.\n", sizes.Records, sizes.Disk/1e6, time.Since(began).Seconds())
	return nil
}

func (c *writeCommand) definitions() (*feature.Set, error) {
	if c.Features == "" {
		return featurefile.Reference(), nil
	}
	text, err := os.ReadFile(c.Features)
	if err != nil {
		return nil, err
	}
	return featurefile.Parse(c.Features, text)
}

func newFolder(dir string) *runs.Folder {
	folder := &runs.Folder{FS: vfs.OS, Paced: func(host.Priority) vfs.FS { return vfs.OS }, Dir: dir, Host: realhost.New()}
	folder.Filters.Set(math.MaxInt32)
	return folder
}

// install puts links to a base in place of a replica's runs, so the replicas share its files.
func install(number int, replica, source *runs.Folder, base runs.Set, lastLap int64) error {
	former, err := replica.Open()
	if err != nil {
		return err
	}
	if len(former) == 0 || len(former.Provisional()) > 0 {
		return errors.New("the replica must have recomputed all of its log")
	}
	last := former[len(former)-1]
	rest := runs.Info{After: baseThrough, Through: last.Through, Exact: true, Made: lastLap, Horizon: last.Horizon}
	w := source.NewWriter(host.Batch, rest, 0)
	w.Begin(runs.Members, 0)
	w.Begin(runs.Keys, 0)
	empty, err := w.Finish(nil)
	if err != nil {
		return err
	}
	for _, file := range former.Listed() {
		if err := os.Remove(filepath.Join(replica.Dir, file.Name)); err != nil {
			return err
		}
	}
	next := slices.Concat(base, runs.Set{empty})
	for _, file := range next.Listed() {
		// A node empties or reuses a retired file only if that has no other name.
		shared := filepath.Join(source.Dir, file.Name)
		own := fmt.Sprint(shared, ".", number)
		if err := errors.Join(os.Link(shared, own), os.Symlink(own, filepath.Join(replica.Dir, file.Name))); err != nil {
			return err
		}
	}
	return replica.Publish(former, next, replica.Amended, replica.IDs) // it keeps the mark that ties the runs to their log
}
