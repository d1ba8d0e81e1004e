package counters

import (
	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
)

// LoggedValue calls done with a feature's value over just the entries that are applied now, for the key of an event.
// A same compares that event's member.
// It is nil if it is empty or too large, if an erasure may have changed it, or if it is unsure until the next recompute.
// done isn't called if the store is closed just as the value has been read.
func (s *Store) LoggedValue(f *feature.Feature, of *event.Event, asOf int64, done func(value *int64, unsure bool, err error)) {
	job, tail := s.foldJob(host.Stream, s.catalog.files()), s.loggedTail()
	shape, key := job.Rules.Key(f.Slot, of)
	if shape == nil {
		done(nil, false, nil)
		return
	}
	var values record.Values
	var flagged uint8
	only, pending := newSuspects(0), s.setting.Unamended
	only.noteKey(key, false)
	read := func() (err error) {
		var found inline.Corrected
		if err := only.recount(&found, job, tail); err != nil {
			return err
		}
		var editor record.Editor
		own := record.Change{Shape: shape}
		shape.Group.Count(&own.Operands, of)
		editor.Compare(&own)
		editor.Read(&values, found.Records[key], shape, asOf, new(record.Edit))
		values.DoubtForgotten(shape)
		if reset, cleared := values.LastReset(f, asOf); cleared {
			step := shape.Members[f.Bit].StepKey(key, reset)
			only.members[step] = key
			if err := only.recount(&found, job, tail); err != nil {
				return err
			}
			editor.ReadAfter(&values, record.Held{Record: found.Records[key]}, record.Held{Record: found.Records[step]}, shape, f.Bit, reset, new(record.Edit))
		}
		if pending != nil {
			flagged, err = pending.InRuns(job.Base.Runs.NewReader(job.Rules, job.Horizon), job.Rules, f.Slot, of, asOf, found.Records[key], &values)
		}
		return err
	}
	runJob(&s.jobs, host.Stream, job.Base, func() (fold.Files, error) { return fold.Files{}, read() }, func(_ fold.Files, err error) {
		if err != nil {
			done(nil, false, err)
			s.jobs.fail(err)
			return
		}
		if (values.Empty|values.Overflow|values.Unsure|flagged)>>f.Bit&1 != 0 {
			done(nil, values.Unsure>>f.Bit&1 != 0, nil)
			return
		}
		done(new(f.Kind.Served(values.Numbers[f.Bit], asOf)), false, nil)
	})
}
