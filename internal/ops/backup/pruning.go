package backup

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/velocity/internal/ops/objects"
)

// Each request to a store takes a round trip, and an hour has thousands of parts. So no round may make one for each expired file.
// A pruning moves whole lists to the manifest's Trash unread, and that round and the next ones each delete some of it.

// A round deletes so many files, in a few round trips.
const deletesInRound, deletesAtOnce = 128, 16

// due returns a time up to which none of a file's parts has expired.
func (f file) due() int64 {
	if f.Level == 0 {
		return f.Latest
	}
	return cmp.Or(f.Due, f.Earliest)
}

// prune returns the files without the parts that have no event from PrunedTo on, unless lifetime features need them.
// They are of the rounds from some first one on. It writes anew each list that keeps only some of its parts.
func (e *edit) prune(ctx context.Context, files []file, first int64) (kept []file, _ error) {
	for _, f := range files {
		if f.Level == 0 {
			first = f.Round
		}
		switch some, all := e.Evidence.needs(rounds{first, f.Round}, e.PrunedTo); {
		case all || f.due() >= e.PrunedTo:
			kept = append(kept, f)
		case !some && f.Latest < e.PrunedTo:
			e.Trash, e.Pruned = append(e.Trash, file{Name: f.Name, SHA256: f.SHA256, Level: f.Level}), true
			e.LetGo = pruning{max(e.LetGo.Round, f.Round), max(e.LetGo.Latest, f.Latest)}
		default:
			left, err := e.pruneList(ctx, f, first)
			if err != nil {
				return nil, err
			}
			kept = append(kept, left...)
		}
		first = f.Round
	}
	return kept, nil
}

// pruneList returns what takes a list's place: itself, a shorter one, or nothing.
func (e *edit) pruneList(ctx context.Context, list file, first int64) ([]file, error) {
	before, err := list.readList(ctx, e.store)
	if err != nil {
		return nil, err
	}
	after, err := e.prune(ctx, before, first)
	if err != nil || slices.EqualFunc(before, after, func(a, b file) bool { return a.Name == b.Name }) {
		return []file{list}, err
	}
	e.Dropped = append(e.Dropped, list.Name)
	if len(after) == 0 {
		return nil, nil
	}
	list, err = e.writeList(ctx, after, list.Level)
	return []file{list}, err
}

// dropTrash moves some of the Trash to Dropped. A list leaves its files in its place, unless it is lost.
func (e *edit) dropTrash(ctx context.Context) error {
	for len(e.Trash) > 0 && len(e.Dropped) < deletesInRound {
		last := e.Trash[len(e.Trash)-1]
		e.Trash, e.Dropped = e.Trash[:len(e.Trash)-1], append(e.Dropped, last.Name)
		if last.Level == 0 {
			continue
		}
		listed, err := last.readList(ctx, e.store)
		if unlessDamaged(err) != nil {
			return err
		}
		for _, f := range listed {
			e.Trash = append(e.Trash, file{Name: f.Name, SHA256: f.SHA256, Level: f.Level})
		}
	}
	e.Added = slices.DeleteFunc(e.Added, func(name string) bool { return slices.Contains(e.Dropped, name) })
	return nil
}

// tidy deletes what the manifest's round has dropped, and what other attempts at that round have left.
func (m *manifest) tidy(ctx context.Context, store objects.Store) error {
	found, err := store.List(ctx, prefixOf(m.Serial))
	if err != nil {
		return err
	}
	deletes, ctx := errgroup.WithContext(ctx)
	deletes.SetLimit(deletesAtOnce)
	for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.Dropped, found)))) {
		if !slices.Contains(m.Added, name) {
			deletes.Go(func() error { return store.Delete(ctx, name) })
		}
	}
	return deletes.Wait()
}
