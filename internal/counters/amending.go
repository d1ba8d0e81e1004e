package counters

import (
	"slices"

	"example.com/velocity/internal/counters/amend"
	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/recompute"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/storage/vfs"
)

// An amender corrects the runs for new erasures, one amendment at a time.
type amender struct {
	*core
	streamer   *streamer
	recomputer *recomputer
	corrector  *corrector
	tierKeeper *tierKeeper

	leftAt uint64 // where the last amendment left the exact runs
}

func (m *amender) abandonAmendment() {
	if a := m.amendment; a != nil {
		m.amendment = nil
		a.made.Release()
		a.done(ErrClosed)
	}
}

// An amendment makes the runs again for some erasures, beside those that serve. Package amend does so for the exact ones.
// The provisional ones rest on those, so their rows are then counted again, in passes until that is level with the stream.
// sparing.go has the exception.
type amendment struct {
	rules *record.Rules // with all the erasures up to the last of the added
	added *event.Erasures
	// mustPass is an entry after the added erasures, and before any later one.
	mustPass uint64
	compared bool // a comparison waits for that entry
	done     func(error)

	begun   bool // from here on, nothing else changes the exact tiers, or adds an exact run
	running bool
	holding bool // the stream waits for its last pass
	// after is where the exact runs ended. made has the runs from there through its last pass, and all the tiers.
	after, through uint64
	made           fold.Files
	erased         *suspects // the resident records that its passes have found to be changed
	sparing        *sparing  // unless it is nil, the passes only check the rows, and made ends where it says
}

// Amend brings the runs and the resident records up to the erasures that are unamended now, which the log on disk must have.
// If a comparison waits for an entry between two of those, it leaves the later ones to the next call. Amended says how far it came.
// It calls done at once after that, since those need no longer flag values. If the store is closed first, done gets ErrClosed.
func (m *amender) Amend(done func(error)) {
	rules, end := m.setting.Rules, waiter{index: m.applied, tombstones: m.setting.Unamended.Erasures.Through()}
	for _, w := range m.recomputer.waiters {
		if w.compares && w.tombstones > m.Amended().Through() && w.tombstones <= end.tombstones {
			end = w
			break
		}
	}
	m.amendment = &amendment{
		rules: rules.WithErasures(rules.Erasures.Before(end.tombstones)), added: m.setting.Unamended.Erasures.Before(end.tombstones),
		mustPass: end.index, compared: end.compares, done: done, erased: newSuspects(m.budget().erased),
	}
	m.recomputer.Recompute(func(snapshot *Snapshot, err error) { // this has the stream come as far
		if err == nil {
			snapshot.Release()
		}
	})
}

// Amended returns the erasures that the exact runs are counted with.
func (c *core) Amended() *event.Erasures {
	if c.setting.Unamended == nil {
		return c.setting.Rules.Erasures
	}
	return c.setting.Rules.Erasures.Before(c.catalog.amended)
}

// RoomToAmend returns about the disk that Amend needs, unless the erasures are of very many events.
func (m *amender) RoomToAmend() int64 {
	return m.catalog.current.Provisional().Sizes().Disk + vfs.BlockSize
}

func (m *amender) amendIfDue() {
	a := m.amendment
	switch {
	case a == nil || a.running || m.stream.Position() < a.mustPass:
	case !a.begun:
		if !m.recomputer.running && !m.tierKeeper.editsExact {
			m.beginAmendment(a)
		}
	case m.isUnsaved(a.after): // the manifest must list all that it rests on
	case a.holding && (m.streamer.running || m.streamer.holds > 1):
	case a.holding && a.through == m.stream.Position():
		a.running = true
		m.corrector.prepareBatching(a.erased, func(residents *batching) { m.finishAmendment(a, residents) })
	case a.sparing != nil:
		m.checkPass(a)
	default:
		m.takePass(a)
	}
}

// beginAmendment amends the exact runs, and counts the rows from there to the erasures.
func (m *amender) beginAmendment(a *amendment) {
	a.begun, a.running, a.after = true, true, m.recomputer.position
	rules, unamended := m.setting.Rules, m.setting.Unamended.Erasures
	notice, spare, streamed, spares := a.erased.noteAllCopies(rules, unamended, m.setting.Horizon), m.planSparing(a), m.stream.Position(), false
	exact := &amend.Job{Through: a.after, Added: a.added, LogTime: m.durableTime, Memory: m.Memory() / 16, Notice: func(rows []byte) {
		if notice(rows); spare != nil {
			spare.noteErased(rows)
		}
	}}
	m.recomputer.recompute(m.catalog.files().Exact(), fold.Files{}, func(job *recompute.Job) (fold.Files, error) {
		job.Rules = rules.WithErasures(a.rules.Erasures)
		exact.Job = job.Job
		amended, err := exact.Run()
		if err != nil {
			return fold.Files{}, err
		}
		defer amended.Release()
		if spares = spare != nil && !exact.Rejudged; spares {
			if spares, err = spare.holdsThrough(job, a.added, streamed); err != nil {
				return fold.Files{}, err
			}
		}
		first, through := *job, a.mustPass
		if spares {
			through = spare.counted
		}
		first.Base = fold.Files{Runs: slices.Concat(job.Base.Runs, amended.Runs), IDs: amended.IDs}
		made, err := a.count(&first, rules, unamended, a.after, through)
		if err != nil {
			return fold.Files{}, err
		}
		defer made.Release()
		job.Rows = first.Rows
		merged, err := slices.Concat(amended.Runs, made.Runs[:1]).Merge(job.Scan)
		if err != nil {
			return fold.Files{}, err
		}
		return fold.Files{Runs: runs.Set{merged}}.Then(fold.Files{Runs: made.Runs[1:], IDs: slices.Concat(amended.IDs, made.IDs)}.Retain()), nil
	}, func(made fold.Files) {
		if spares {
			a.sparing, spare.checked = spare, streamed
			m.endPass(a, made, streamed)
		} else {
			m.endPass(a, made, a.mustPass)
		}
	})
}

// takePass counts the rows that the stream has done since the last. Exact runs must all be counted with the same erasures.
func (m *amender) takePass(a *amendment) {
	a.running = true
	rules, unamended, after, through, holding := m.setting.Rules, m.setting.Unamended.Erasures, a.through, m.stream.Position(), a.holding
	if after == through {
		m.endPass(a, fold.Files{}, through)
		return
	}
	base := fold.Files{Runs: m.catalog.current.Exact()}.Then(a.made)
	m.recomputer.recompute(base, fold.Files{}, func(job *recompute.Job) (fold.Files, error) {
		job.Provisional = unamended.Through() > a.added.Through()
		if holding {
			job.Pace = m.jobs.pace(host.Pressing)
		}
		return a.count(job, rules, unamended, after, through)
	}, func(made fold.Files) { m.endPass(a, made, through) })
}

// count also notes the resident records that any of the unamended erasures change. It blocks.
func (a *amendment) count(job *recompute.Job, rules *record.Rules, unamended *event.Erasures, after, through uint64) (fold.Files, error) {
	job.Notice = a.erased.noteErased(rules, unamended, job.Horizon)
	job.Stepped = func(stepped fold.Job) error {
		stepped.Rules = rules
		return a.erased.noteOlderCopies(stepped)
	}
	return job.Write(after, through)
}

func (m *amender) endPass(a *amendment, made fold.Files, through uint64) {
	a.made, a.through, a.running = a.made.Then(made), through, false
	// The stream waits once little is left, as its next run would rest on the old ones.
	left := slices.DeleteFunc(slices.Clone(m.catalog.current), func(r *runs.Run) bool { return r.Through <= through })
	if !a.holding && left.Sizes().Disk <= m.budget().step && !m.isUnsaved(a.after) {
		a.holding, m.streamer.holds = true, m.streamer.holds+1
	}
	m.schedule()
}

// finishAmendment publishes the runs. Those no longer show which resident records are stale, so these are flagged by their keys until they are corrected.
func (m *amender) finishAmendment(a *amendment, residents *batching) {
	made, through := a.made, a.made.Runs.Through()
	a.made, m.leftAt = fold.Files{}, made.Runs.Exact().Through()
	steps := 2 // of publishing and of correcting
	end := func() {
		steps--
		if steps == 0 && !m.jobs.closed.Load() {
			m.amendment, m.corrector.staleKeys, m.streamer.holds = nil, nil, m.streamer.holds-1
			a.done(nil)
			m.schedule()
		}
	}
	m.catalog.edit(edit{made: made.Runs, madeIDs: made.IDs, amended: a.added.Through(), next: func(current runs.Set) runs.Set {
		m.corrector.suspects.noteDisplaced(current)
		return slices.Concat(current.Exact(), made.Runs, current.Since(through))
	}, nextIDs: func(current tiers.Set) tiers.Set {
		return slices.Concat(made.IDs, current[len(current.Covering(through)):])
	}, first: func() {
		m.corrector.staleKeys = residents.stale
		m.corrector.SetRules(m.setting.Rules, m.setting.Unamended.Erasures, false)
		m.judge.Renew()
		residents.followAmendedRuns(end)
	}, done: func() {
		r := m.recomputer
		if r.rewrittenThrough = m.catalog.current.Through(); a.sparing == nil {
			if r.owed = nil; len(m.catalog.current.Provisional()) > 0 {
				r.noteStreamed(m.Host.Now())
			}
		}
		m.recomputer.recomputed()
		end()
	}})
}
