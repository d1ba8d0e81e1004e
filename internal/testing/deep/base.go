package main

import (
	"context"
	"math/bits"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/tools/load/traffic"
)

const (
	// keysPerSlice come to about the size of a lap's slices.
	keysPerSlice = 2 << 20
	leastSlices  = 8
	// A band has at most mostPerBand keys, which share at most mostHistories.
	mostPerBand, mostHistories = 1 << 20, 256
)

// A base is the keys of a population with their histories, on the way to the disk.
type base struct {
	rules  *record.Rules
	hasher *event.Hasher
	now    int64

	mu        sync.Mutex
	histories []history
	slices    [][][]entry // for each, what each band has added
}

type history struct {
	record []byte
	until  int64 // no read from then on needs it
}

// An entry is a key and its history, in 16 bytes.
type entry struct {
	hi          uint64
	lo, history uint32
}

func (e entry) key() event.Hash { return event.Hash{Hi: e.hi, Lo: e.lo} }

// A band is the keys of one kind from one rank to another, which are about equally busy.
type band struct {
	traffic.Kind
	shape       *record.Shape
	first, last uint64
}

// bandsOf divides a population's keys, for each group that has a key of one field.
func bandsOf(rules *record.Rules, population traffic.Population) (bands []band, keys uint64) {
	for _, kind := range population.Kinds() {
		for _, group := range rules.Defs.Groups {
			if !slices.Equal(group.Features[0].By, []string{kind.Field.String()}) {
				continue
			}
			keys += kind.Keys
			for first := uint64(1); first <= kind.Keys; {
				last := min(first+min(first/4, mostPerBand), kind.Keys)
				bands = append(bands, band{kind, rules.InSlot(group.Slot), first, last})
				first = last + 1
			}
		}
	}
	return bands, keys
}

// populate draws the histories, and hashes the keys that have one.
func (b *base) populate(ctx context.Context, population traffic.Population) error {
	bands, keys := bandsOf(b.rules, population)
	b.slices = make([][][]entry, max(keys/keysPerSlice, leastSlices))
	return inParallel(ctx, len(bands), func(i int) error { return b.addBand(bands[i]) })
}

func (b *base) addBand(keys band) error {
	count, rate := keys.last-keys.first+1, keys.Rate((keys.first+keys.last)/2)
	histories := make([]history, min(count/1000+1, mostHistories))
	for i := range histories {
		if made := makeHistory(keys.shape, keys.Kind, rate, b.now); made != nil {
			histories[i] = history{made, keys.shape.Until(record.Newest(made))}
		}
	}
	b.mu.Lock()
	firstHistory := uint32(len(b.histories))
	b.histories = append(b.histories, histories...)
	b.mu.Unlock()

	bySlice, hasher := make([][]entry, len(b.slices)), keyHasher{Hasher: b.hasher, group: keys.shape.Group}
	for rank := keys.first; rank <= keys.last; rank++ {
		key, err := hasher.hash(keys.Kind, rank)
		if err != nil {
			return err
		}
		if chosen := key.Lo % uint32(len(histories)); histories[chosen].record != nil {
			slice, _ := bits.Mul64(key.Hi, uint64(len(bySlice)))
			bySlice[slice] = append(bySlice[slice], entry{key.Hi, key.Lo, firstHistory + chosen})
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for i, entries := range bySlice {
		b.slices[i] = append(b.slices[i], entries)
	}
	return nil
}

// write returns a set that has only the base.
func (b *base) write(ctx context.Context, folder *runs.Folder, info runs.Info) (runs.Set, error) {
	written := make(runs.Set, len(b.slices))
	err := inParallel(ctx, len(written), func(i int) (err error) {
		entries := slices.Concat(b.slices[i]...)
		b.slices[i] = nil
		slices.SortFunc(entries, func(x, y entry) int { return x.key().Compare(y.key()) })
		w := folder.NewSliceWriter(host.Batch, info, 0, uint64(len(written)))
		w.Begin(runs.Members, 0)
		w.Begin(runs.Keys, int64(len(entries)))
		for _, e := range entries {
			w.Add(e.key(), b.histories[e.history].record, b.histories[e.history].until)
		}
		written[i], err = w.Finish(nil)
		return err
	})
	if err != nil {
		return nil, err
	}
	return runs.BaseOf(written), nil
}

func inParallel(ctx context.Context, tasks int, do func(task int) error) error {
	workers, failed := errgroup.WithContext(ctx)
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for task := 0; task < tasks && failed.Err() == nil; task++ {
		workers.Go(func() error { return do(task) })
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
