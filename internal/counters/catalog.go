package counters

import (
	"slices"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/invariant"
)

// A catalog is the published runs and tiers of ids. It changes them one step at a time.
// Each step is durable, but for what it changes from the first held run on.
type catalog struct {
	folder  *runs.Folder
	jobs    *jobs
	current runs.Set   // retained once
	ids     tiers.Set  // likewise
	saved   fold.Files // the first of both, which the manifest lists
	amended int        // the tombstones that the exact runs are counted with
	// changed is called after each step, and takes over the former runs.
	changed func(former runs.Set, first func())

	queue []edit // the first is under way
}

type edit struct {
	// next returns the runs that follow the current ones, or nil if the edit has been overtaken.
	next  func(current runs.Set) runs.Set
	made  runs.Set // the edit takes them over
	first func()   // for changed
	done  func()

	// These are the same for the tiers. Without nextIDs they stay as they are.
	nextIDs func(current tiers.Set) tiers.Set
	madeIDs tiers.Set
	amended int // the new catalog.amended, or zero to leave that as it is
}

func (e *edit) release() {
	e.made.Release()
	e.madeIDs.Release()
	e.made, e.madeIDs = nil, nil
}

func (c *catalog) files() fold.Files { return fold.Files{Runs: c.current, IDs: c.ids} }

// unsaved returns the exact runs that the manifest lacks. The first is held.
func (c *catalog) unsaved() runs.Set { return c.current[len(c.saved.Runs):].Exact() }

// replace publishes runs in the place of others, unless any of those has gone meanwhile.
func (c *catalog) replace(replaced, made runs.Set, done func()) {
	c.edit(replacing(replaced, made, done))
}

// replaceFiles is replace for what folds have made.
func (c *catalog) replaceFiles(replaced runs.Set, made fold.Files, done func()) {
	e := replacing(replaced, made.Runs, done)
	e.madeIDs = made.IDs
	e.nextIDs = func(current tiers.Set) tiers.Set {
		return current.With(made.Runs[0].After, made.Runs.Through(), made.IDs)
	}
	c.edit(e)
}

func replacing(replaced, made runs.Set, done func()) edit {
	return edit{made: made, done: done, next: func(current runs.Set) runs.Set {
		if slices.ContainsFunc(replaced, func(r *runs.Run) bool { return !slices.Contains(current, r) }) {
			return nil
		}
		return current.With(made)
	}}
}

func (c *catalog) edit(e edit) {
	if c.queue = append(c.queue, e); len(c.queue) == 1 {
		c.publishFirst()
	}
}

func (c *catalog) publishFirst() {
	e, former := c.queue[0], c.current
	next, formerIDs, nextIDs := e.next(former), c.ids, c.ids
	amended := max(c.amended, e.amended)
	if next != nil && e.nextIDs != nil {
		nextIDs = e.nextIDs(formerIDs)
	}
	files := fold.Files{Runs: next, IDs: nextIDs}
	was, saved := c.saved, files.Saved()
	same := slices.Equal(was.Runs, saved.Runs) && slices.Equal(was.IDs, saved.IDs) && amended == c.amended
	if next != nil {
		checkSaved(files, saved, e.amended != 0)
	}
	startJob(c.jobs, host.Pressing, files, func() (none fold.Files, _ error) {
		if next == nil || same {
			return none, nil
		}
		return none, tiers.Publish(was.IDs, saved.IDs, func(ids []byte) error { return c.folder.Publish(was.Runs, saved.Runs, amended, ids) })
	}, func(fold.Files) {
		if next != nil {
			c.current, c.ids, c.saved, c.amended = next.Retain(), nextIDs.Retain(), saved, amended
			c.changed(former, e.first)
			formerIDs.Release()
		}
		c.queue[0].release()
		e.done()
		if c.queue = c.queue[1:]; len(c.queue) > 0 && !c.jobs.closed.Load() {
			c.publishFirst()
		}
	})
}

// checkSaved makes sure that a restart could go on from the saved part of some files.
func checkSaved(all, saved fold.Files, amends bool) {
	if len(saved.Runs) == len(all.Runs) {
		return
	}
	through := saved.Runs.Through()
	lap, _, _ := all.Runs.Lap()
	crosses := slices.ContainsFunc(saved.IDs, func(t *tiers.Tier) bool { return t.Through > through })
	invariant.Check(!crosses && lap <= through && !amends, "the manifest would rest on a run that is only in RAM")
}

// abandon lets go of the runs that were never published.
func (c *catalog) abandon() {
	for i := range c.queue {
		c.queue[i].release()
	}
}
