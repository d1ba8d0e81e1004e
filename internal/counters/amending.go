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

// An amendment makes the runs again for some erasures, beside those that serve. Package amend does so for the exact ones.
// The provisional ones rest on those, so their rows are then counted again, in passes until that is level with the stream.
type amendment struct {
	rules *record.Rules // with all the erasures that there were when it began
	added *event.Erasures
	// mustPass is the entry that was applied then. Any later erasure comes after it.
	mustPass uint64
	done     func()

	begun   bool // from here on, nothing else changes the exact tiers, or adds an exact run
	running bool
	holding bool // the stream waits for its last pass
	// after is where the exact runs ended. made has the runs from there through its last pass, and all the tiers.
	after, through uint64
	made           fold.Files
	erased         *suspects // its passes' own
}

// Amend brings the runs and the resident records up to the erasures that are doubted now, which the log on disk must have.
// It calls done at once after that, since those need no longer be doubted. It doesn't if the store is closed first.
func (s *Store) Amend(done func()) {
	s.recomputing.amendment = &amendment{
		rules: s.setting.Rules, added: s.setting.Doubts.Erasures, mustPass: s.applied, done: done, erased: newSuspects(s.budget().suspects),
	}
	s.Recompute(func(snapshot *Snapshot, err error) { // this has the stream come as far
		if err == nil {
			snapshot.Release()
		}
	})
}

// RoomToAmend returns about the disk that Amend needs, unless the erasures are of very many events.
func (s *Store) RoomToAmend() int64 {
	return s.catalog.current.Provisional().Sizes().Disk + vfs.BlockSize
}

func (s *Store) amendIfDue() {
	a := s.recomputing.amendment
	switch {
	case a == nil || a.running || s.stream.Position() < a.mustPass:
	case !a.begun:
		if !s.recomputing.running && !s.tiering.editsExact {
			s.beginAmendment(a)
		}
	case a.holding && (s.streaming.running || s.streaming.holds > 1):
	case a.holding && a.through == s.stream.Position():
		a.running = true
		s.prepareBatching(a.erased, func(residents *batching) { s.finishAmendment(a, residents) })
	default:
		s.takePass(a)
	}
}

// beginAmendment amends the exact runs, and counts the rows from there to the erasures.
func (s *Store) beginAmendment(a *amendment) {
	a.begun, a.running, a.after = true, true, s.recomputing.position
	rules, doubted := s.setting.Rules, s.setting.Doubts.Erasures
	exact := &amend.Job{
		Search: s.Search, Through: a.after, Added: a.added, LogTime: s.durableTime,
		Memory: s.Memory() / 16, Notice: a.erased.noteAllCopies(rules, doubted),
	}
	s.recompute(s.catalog.files().Exact(), fold.Files{}, func(job *recompute.Job) (fold.Files, error) {
		job.Rules = rules.WithErasures(a.rules.Erasures)
		exact.Job = job.Job
		amended, err := exact.Run()
		if err != nil {
			return fold.Files{}, err
		}
		defer amended.Release()
		first := *job
		first.Base = fold.Files{Runs: slices.Concat(job.Base.Runs, amended.Runs), IDs: amended.IDs}
		made, err := a.count(&first, rules, doubted, a.after, a.mustPass)
		if err != nil {
			return fold.Files{}, err
		}
		defer made.Release()
		merged, err := slices.Concat(amended.Runs, made.Runs[:1]).Merge(job.Scan)
		if err != nil {
			return fold.Files{}, err
		}
		return fold.Files{Runs: runs.Set{merged}}.Then(fold.Files{Runs: made.Runs[1:], IDs: slices.Concat(amended.IDs, made.IDs)}.Retain()), nil
	}, func(made fold.Files) { s.endPass(a, made, a.mustPass) })
}

// takePass counts the rows that the stream has done since the last. Exact runs must all be counted with the same erasures.
func (s *Store) takePass(a *amendment) {
	a.running = true
	rules, doubted, after, through, holding := s.setting.Rules, s.setting.Doubts.Erasures, a.through, s.stream.Position(), a.holding
	if after == through {
		s.endPass(a, fold.Files{}, through)
		return
	}
	base := fold.Files{Runs: s.catalog.current.Exact()}.Then(a.made)
	s.recompute(base, fold.Files{}, func(job *recompute.Job) (fold.Files, error) {
		job.Provisional = doubted.Through() > a.added.Through()
		if holding {
			job.Pace = s.jobs.pace(host.Pressing)
		}
		return a.count(job, rules, doubted, after, through)
	}, func(made fold.Files) { s.endPass(a, made, through) })
}

// count also notes the resident records that any of the doubted erasures change. It blocks.
func (a *amendment) count(job *recompute.Job, rules *record.Rules, doubted *event.Erasures, after, through uint64) (fold.Files, error) {
	job.Notice = a.erased.noteErased(rules, doubted)
	job.Stepped = func(stepped fold.Job) error {
		stepped.Rules = rules
		return a.erased.noteOlderCopies(stepped)
	}
	return job.Write(after, through)
}

func (s *Store) endPass(a *amendment, made fold.Files, through uint64) {
	a.made, a.through, a.running = a.made.Then(made), through, false
	// The stream waits once little is left, as its next run would rest on the old ones.
	left := slices.DeleteFunc(slices.Clone(s.catalog.current), func(r *runs.Run) bool { return r.Through <= through })
	if !a.holding && left.Sizes().Disk <= s.budget().step {
		a.holding, s.streaming.holds = true, s.streaming.holds+1
	}
	s.schedule()
}

// finishAmendment publishes the runs. Those no longer show which resident records are stale, so these are flagged by their keys until they are corrected.
func (s *Store) finishAmendment(a *amendment, residents *batching) {
	made := a.made
	a.made = fold.Files{}
	steps := 2 // of publishing and of correcting
	end := func() {
		steps--
		if steps == 0 && !s.jobs.closed.Load() {
			s.recomputing.amendment, s.staleKeys, s.streaming.holds = nil, nil, s.streaming.holds-1
			a.done()
			s.schedule()
		}
	}
	s.catalog.edit(edit{made: made.Runs, madeIDs: made.IDs, amended: a.added.Through(), next: func(current runs.Set) runs.Set {
		s.suspects.noteDisplaced(current)
		return slices.Concat(current.Exact(), made.Runs)
	}, nextIDs: func(tiers.Set) tiers.Set {
		return made.IDs
	}, first: func() {
		s.staleKeys = residents.stale
		s.SetRules(s.setting.Rules, s.setting.Doubts.Erasures, false)
		s.judge.Renew()
		s.crew.Amended(s.setting)
		residents.correct(end)
	}, done: func() {
		r := &s.recomputing
		r.oldest, r.oldestLeft = 0, 0
		if len(s.catalog.current.Provisional()) > 0 {
			r.noteStreamed(s.Host.Now())
		}
		s.recomputed()
		end()
	}})
}
