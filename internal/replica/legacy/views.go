package legacy

import (
	"example.com/velocity/internal/counts"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/host"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/replica/inspect"
	"example.com/velocity/internal/replica/views"
	"example.com/velocity/internal/request/snapshot"
)

// storeViews is a counts.Store as views.Views.
type storeViews struct {
	*counts.Store
	open *files.Set
}

func (v *storeViews) ShortOfMemory(hurry bool) bool         { return v.Crowded(hurry) }
func (v *storeViews) FlagErasures(erasures *event.Erasures) { v.Doubt(erasures) }
func (v *storeViews) FlaggedAll() bool                      { return v.ExamineRest() }

func (v *storeViews) DropProvisional() error {
	return counts.RemoveSavedStream(v.open.FS, v.open.Path(files.ViewsFolder))
}

// storeHost counts the store's jobs, and leaves locking to its timers.
type storeHost struct {
	host.Host
	jobs *files.Jobs
}

func (h storeHost) Go(p host.Priority, f func()) { h.jobs.Go(p, f) }

// OpenViews opens a data shard's views. It blocks, so a job calls it.
func (r *Path) OpenViews(with views.Config) (_ views.Views, err error) {
	c, open := &r.config, with.Files
	v := &storeViews{open: open}
	if with.DropProvisional {
		if err := v.DropProvisional(); err != nil {
			return nil, err
		}
	}
	v.Store, err = counts.Open(counts.Config{
		FS: open.FS, Dir: open.Path(files.ViewsFolder), Host: storeHost{c.Unlocked, &open.Jobs}, Lock: c.Lock, Budget: c.Budget,
		Tuning: c.Tuning, Marker: c.Marker, Defs: with.Defs, Rows: open.Rows, RecomputeEvery: c.RecomputeEvery,
		Progress: func() {
			with.Progress()
			r.answerParked()
		},
		// A read can fail in the middle of a batch, whose other keys still need the files.
		Failed: func(err error) { open.Fail(files.ViewsFault, err) },
	})
	if err != nil {
		return nil, err
	}
	return v, nil
}

// ReadValue implements inspect.Values.
func (r *Path) ReadValue(f *feature.Feature, query *event.Event, asOf int64) (value *int64, ready bool, _ error) {
	data, status := r.read(nil, &counts.Query{Family: f.Family, Key: f.Family.Key(query), AsOf: asOf, Settled: true}, query)
	if status == counts.Fetching {
		return nil, false, nil
	} else if status != counts.Ready {
		return nil, false, inspect.ErrNotServing // its clock is far behind the log's
	}
	var result snapshot.Result
	_, err := new(snapshot.Merger).Merge(f.Family, asOf, nil, r.Defs.IDMemory, []snapshot.Reply{{Data: data}}, &result)
	if (result.Empty|result.Overflow|result.Doubtful)>>f.Bit&1 == 0 {
		value = &result.Values[f.Bit]
	}
	return value, true, err
}
