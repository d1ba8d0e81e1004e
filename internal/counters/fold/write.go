package fold

import (
	"maps"
	"slices"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
)

// Write makes the run that follows Base and ends at an entry, and its tier of ids, retained once.
// Only an exact one recounts the extremes that it leaves unsure.
func (f *Fold) Write(info runs.Info) (Files, error) {
	if err := f.deal(); err != nil {
		return Files{}, err
	}
	if !info.Exact {
		info.Displaced = f.displacedKeys()
	} else if err := f.recountUnsure(info.Through); err != nil {
		return Files{}, err
	}
	var made Files
	err := f.both(func() error {
		run, err := f.writeRun(info)
		if err == nil {
			made.Runs = runs.Set{run}
		}
		return err
	}, func() (err error) {
		made.IDs, err = f.writeTier(info)
		return err
	})
	if err != nil {
		made.Release()
		return Files{}, err
	}
	return made, nil
}

func (f *Fold) writeRun(info runs.Info) (*runs.Run, error) {
	w := f.RunFolder.NewHoldingWriter(f.Priority, info, (f.byMember.items+f.byKey.items)*usualEntry, f.Holding)
	return w.Finish(f.fill(w))
}

// both works on the run and on the tier, side by side if the fold has a helper.
func (f *Fold) both(run, tier func() error) error {
	tasks := []func() error{run, tier}
	return f.share(len(tasks), func(_, task int) error { return tasks[task]() })
}

// Confirm takes the place of Write for the range of one provisional run. If that is just what Write would make as an exact one,
// it returns it as such, retained once, with a tier that it has confirmed likewise or written anew. Otherwise it returns no files.
func (f *Fold) Confirm(provisional Files) (Files, error) {
	if err := f.deal(); err != nil || f.displaces() {
		return Files{}, err
	}
	run, sameRun, sameTier := provisional.Runs[0], false, false
	err := f.both(func() error {
		w := runs.NewTrial(run.Info)
		err := f.fill(w)
		sameRun = w.Matches(run)
		return err
	}, func() (err error) {
		sameTier, err = provisional.IDs.Matches(f.tierInfo(run.Info), f.eachEntry)
		return err
	})
	if !sameRun || err != nil {
		return Files{}, err
	}
	tier := provisional.IDs
	if sameTier {
		tier.Retain()
	} else if tier, err = f.writeTier(run.Info); err != nil {
		return Files{}, err
	}
	return Files{runs.Set{run.Confirmed()}, tier}, nil
}

func (f *Fold) fill(w *runs.Writer) error {
	w.Horizon = f.Horizon
	add := func(s *summed) error { return w.AddRecord(s.hash, s.shape, s.record) }
	w.Begin(runs.Members, f.byMember.items)
	if err := f.eachMember(add); err != nil {
		return err
	}
	w.Begin(runs.Keys, f.byKey.items)
	return f.eachKey(add)
}

// Records returns, for some keys and members, the sum of Base and the rows. It takes the place of Write.
func (f *Fold) Records(wanted map[event.Hash]runs.Table) (map[event.Hash][]byte, error) {
	records := map[event.Hash][]byte{}
	for _, key := range slices.SortedFunc(maps.Keys(wanted), event.Hash.Compare) {
		earlier, err := f.own().earlier.Record(wanted[key], key)
		if err != nil {
			return nil, err
		}
		records[key] = slices.Clone(earlier)
	}
	var editor record.Editor
	add := func(s *summed) error {
		if earlier, isWanted := records[s.hash]; isWanted {
			records[s.hash] = editor.Merge(nil, earlier, s.record, s.shape, f.Horizon)
		}
		return nil
	}
	err := f.deal()
	if err == nil {
		err = f.eachMember(add)
	}
	if err == nil {
		err = f.eachKey(add)
	}
	return records, err
}
