package counters

import (
	"math"

	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/platform/host"
)

// Loading the regular keys can take minutes, and the request path couldn't make up for that time. So a skim goes on meanwhile.
// Records add up, so those that were loaded are then brought up to date from the newer runs alone. See journal/keeping-a-spare.md.

// A refresher readies the resident records for the end of a skim, once that is near the log. It has a pass under way at most.
type refresher struct {
	*core
	warmer *warmer
	stage  refreshStage
	// Unless a pass is under way, each resident record is the sum of the runs up to through. The pass takes them to target.
	through, target uint64
	busy            bool
	keysOnly        bool // no member is resident
	passes          int  // of newer runs, that have ended
	// It gives up once the core has other rules or corrections than these.
	rules       *record.Rules
	corrections int
}

type refreshStage int

const (
	dropping refreshStage = iota // the records that were out of date
	loading                      // the regular keys
	adding                       // the newer runs
	givenUp
)

// goesOn reports that the records are as the refresher has left them. It may be called on nil.
func (r *refresher) goesOn() bool {
	return r != nil && r.stage != givenUp && r.setting.Rules == r.rules && r.core.corrections == r.corrections && !r.retired && !r.jobs.closed.Load()
}

// isLevel reports that the records are those of all the runs.
func (r *refresher) isLevel() bool {
	return r.goesOn() && r.stage == adding && !r.busy && r.through == r.catalog.current.Through()
}

// keepsUp reports that a pass has only the last few steps to add.
func (r *refresher) keepsUp() bool {
	return r.passes > 0 && r.catalog.current.Since(r.through).Sizes().Disk < 4*smallSkimStep || r.isLevel()
}

// nextPassAfter returns an entry that no merge may cross, since a pass must begin where a run does.
func (r *refresher) nextPassAfter() uint64 {
	if !r.goesOn() {
		return math.MaxUint64
	}
	return r.target
}

// load loads the regular keys from some runs, once the outdated records have been dropped. The runs must end at r.through, and
// no other pass of the warmer may be running.
func (r *refresher) load(set runs.Set) {
	if r.stage = adding; !r.warmer.due {
		return
	}
	r.stage = loading
	set.Retain()
	r.warmer.warm(func() runs.Set { return set }, r.goesOn, func() {
		if set.Release(); r.stage == loading {
			r.stage = adding
		}
		r.schedule()
	})
}

func (r *refresher) addIfDue() {
	if !r.goesOn() || r.stage != adding || r.busy || r.isLevel() {
		return
	}
	newer := r.catalog.current.Since(r.through)
	if newer[0].After != r.through { // a recompute has joined them with earlier ones
		r.stage = givenUp
		return
	}
	r.busy, r.target = true, newer.Through()
	newer.Retain()
	r.inParts(newer, func(keys keyRange, next func(goOn bool)) { r.add(newer, keys, next) }, func() {
		newer.Release()
		if r.busy = false; r.goesOn() {
			r.through, r.passes = r.target, r.passes+1
		}
		r.schedule()
	})
}

// add takes one part of a pass.
func (r *refresher) add(newer runs.Set, keys keyRange, next func(goOn bool)) {
	if !r.goesOn() {
		next(false)
		return
	}
	scan := r.scanOfKeys(keys)
	runJob(&r.jobs, host.Urgent, newer, func() (_ runs.Set, err error) { // it gives way, but takes no thread from the stream
		if err = newer.EachRecordUpTo(keys.last, &scan, runs.Keys, keys.records.AddKey); err == nil && !r.keysOnly {
			scan.Skips = nil // a member's hash doesn't say whose it is
			err = newer.EachRecordUpTo(keys.last, &scan, runs.Members, keys.records.AddMember)
		}
		return nil, err
	}, func(_ runs.Set, err error) {
		if err != nil { // whatever needs those runs will meet that again
			r.stage = givenUp
		}
		give := func(upTo int, done func()) { r.workers.Add(r.setting, keys.records, upTo, done) }
		r.handOver(keys.records, r.goesOn, give, func() { next(true) })
	})
}
