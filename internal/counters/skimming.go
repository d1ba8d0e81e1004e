package counters

import (
	"cmp"
	"math"
	"time"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/stream"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
)

const (
	// A replica skims from when it is skimFrom behind, and perResident more for each record that it will have to look at afterwards.
	// One that has yet to load its regular keys has none to lose.
	skimFrom, skimColdFrom = 10 * time.Second, time.Second
	perResident            = 200 * time.Nanosecond
	// The regular keys are loaded beside a skim from when it is nearPerRecord behind for each record in the runs.
	// Few keys become regular in what is left of it, and those are loaded when a request needs them.
	nearPerRecord = time.Microsecond
	// It takes the rows of one step while it sorts those of another. Steps are as large as the memory allows, since each leaves
	// a run that every later one must ask. Only those near its end may have under smallSkimStep bytes.
	smallSkimStep = 32 << 20
	// Up to unmergedRuns of its own cost the steps less than a merge would.
	unmergedRuns = 16
	mostRounds   = 10
	// Making some rows' records takes about recordsPerSorted times the memory of sorting them.
	recordsPerSorted = 4
	// The request path soon makes up for a lag of slightLag.
	slightLag = 2 * time.Second
	// A replica that has gone steadyAfter without skimming, and is level, has caught up for good.
	steadyAfter = 10 * time.Second
)

// A skimmer has a replica that is far behind feed only the stream, which takes a row a third of the work, on more threads.
// The resident records and the id index are out of date meanwhile. So whatever uses them waits for CanLevel, and calls level.
type skimmer struct {
	*core
	warmer    *warmer
	refresher *refresher // nil until the skim is near the log
	wanted    bool
	behind    bool
	near      bool // to the log, by nearPerRecord
	awaited   bool // something waits for the skim to end; see CanLevel
	// closing says that the log has been reached. Once the refresher keeps up, the steps follow each other for as long as each halves the backlog.
	closing bool
	backlog int64 // at the last of those
	endedAt time.Duration
	// chasingSince is when the request path began to catch up on more than a skim would leave, or zero.
	chasingSince time.Duration
	rounds       int // since the replica fell behind. Each leaves it cold, and so makes the next wait twice as long

	// These are from when it began.
	from     uint64       // the stream's position
	streamed inline.Epoch // the records of later epochs had rows that the runs lacked
	resets   int          // that are under way
}

// Behind says how far a replica that takes no requests is behind its peers' log, or else zero.
func (k *skimmer) Behind(by time.Duration) {
	records, _ := k.workers.Resident()
	from := skimFrom
	if k.warmer.unfinished() && k.rounds == 0 {
		from = skimColdFrom
	}
	k.wanted = by+k.chased(by) > from<<k.rounds+time.Duration(records)*perResident || k.wanted && (by > 0 || k.skimming)
	if k.behind = by > 0; k.behind || !k.closing {
		k.closing, k.backlog = by == 0, math.MaxInt64
	}
	k.near = by <= time.Duration(k.catalog.current.Sizes().Records)*nearPerRecord && by > 0
	if by == 0 && k.Host.Now()-k.endedAt > steadyAfter {
		k.rounds = 0
	}
}

// chased returns how long the request path has been catching up. That counts as lag, since beside peers that are as busy as they can be it gains little.
func (k *skimmer) chased(by time.Duration) time.Duration {
	if by <= slightLag || k.skimming {
		k.chasingSince = 0
		return 0
	}
	k.chasingSince = cmp.Or(k.chasingSince, k.Host.Now())
	return k.Host.Now() - k.chasingSince
}

// Replayed follows the last entry of a Start's replay. Progress is called once the store isn't Skimming.
func (k *skimmer) Replayed() {
	k.wanted = false
	k.schedule()
}

// Skimming reports that a request would have to wait for the rows which only the stream has been given, or for the keys that those have dropped.
func (k *skimmer) Skimming() bool {
	return (k.skimming || k.resets > 0) && !k.streamIsStuck()
}

// isEnding reports that the skim waits only for the stream.
func (k *skimmer) isEnding() bool {
	return k.closing && k.refresher != nil && (k.refresher.keepsUp() || !k.refresher.goesOn())
}

func (k *skimmer) isRecovering() bool {
	return k.skimming || (k.resets > 0 || k.warmer.unfinished() || k.behind) && k.Host.Now()-k.endedAt < steadyAfter
}

func (k *skimmer) streamIsStuck() bool { return k.jobs.broken || len(k.jobs.waiting) > 0 }

// maySkim reports that a skim is wanted and possible. There is none during an erasure, whose corrections rest on what the
// request path has counted.
func (k *skimmer) maySkim() bool { return k.wanted && k.isUndisturbed() }

func (k *skimmer) isUndisturbed() bool {
	return k.resets == 0 && k.setting.Unamended == nil && k.amendment == nil && !k.streamIsStuck() && !k.awaited
}

// CanLevel reports that there is memory for ending a skim at once, as a request, an erasure or a look at the records would.
// That makes every record of the rows which the runs lack, and with many groups those take a hundred times the rows' size.
// If it reports false, the skim takes no more rows, and ends once the stream has passed those that it has. Progress follows.
func (k *skimmer) CanLevel() bool {
	if !k.skimming || k.stream.Lag(0).Bytes <= k.budget().step/recordsPerSorted || k.streamIsStuck() {
		return true
	}
	k.awaited = true
	return false
}

// onceLevel ends any skim as soon as CanLevel allows, or the store is closed, and then calls then.
func (k *skimmer) onceLevel(then func()) {
	if !k.jobs.closed.Load() && !k.CanLevel() {
		k.Host.After(epochLength, func() { k.onceLevel(then) })
		return
	}
	k.levelNow()
	then()
}

// takesRows is false while the workers finish before it skims, and whenever it then waits for the stream.
// It leaves half of the budget to the writes that its replica may have to store meanwhile.
func (k *skimmer) takesRows() bool {
	if k.skimming {
		return k.maySkim() && k.stream.Lag(0).Bytes < k.mostBacklog()
	}
	return !k.maySkim() || k.workers.Unfinished() == 0
}

func (k *skimmer) mostBacklog() int64 {
	return min(2*max(k.budget().step, smallSkimStep), k.gauge.budget()/2)
}

// toMerge returns those of some provisional runs that should be merged now, or nil.
func (k *skimmer) toMerge(waiting runs.Set) runs.Set {
	if k.skimming && len(k.catalog.current.Since(k.from)) < unmergedRuns && k.budget().step > smallSkimStep {
		return nil
	}
	before := waiting.Covering(k.refresher.nextPassAfter())
	if some := before.Mergeable(); some != nil {
		return some
	}
	return waiting[len(before):].Mergeable()
}

// skim gives a logged batch to the stream alone, or reports false if the request path must count it. A skim begins only once
// the workers have finished, since a touch that still waited could load rows that came after it.
func (k *skimmer) skim(b *Batch, index uint64) bool {
	if !k.skimming && k.maySkim() && k.workers.Unfinished() == 0 {
		k.skimming, k.from, k.streamed = true, k.stream.Position(), k.setting.Streamed
	}
	if k.skimming {
		b.HeldAt = k.Host.Now()
		k.recent.add(b, k.setting)
		k.recent.logged(b, index)
		k.stream.Add(index, b.Rows, event.CountRows(b.Rows), b.HeldAt, nil)
	}
	return k.skimming
}

// wantsStep reports that the stream should take a step now.
func (k *skimmer) wantsStep() bool {
	if !k.skimming {
		return false
	}
	// Steps grow with the skim, so a short one starts at once, and a long one leaves few runs.
	skimmed := k.catalog.current.Since(k.from).Sizes().Disk
	least := max(min(skimmed/2, k.mostBacklog()/2), smallSkimStep/2)
	if k.closing { // little should be left once the regular keys have been loaded
		least = min(least, 2*smallSkimStep)
	}
	return k.isEnding() || !k.maySkim() || k.stream.Lag(0).Bytes >= least
}

// noteStep is called as a step starts. Near the end of a skim, it stops the skim once a step no longer halves the backlog.
func (k *skimmer) noteStep(backlog int64) {
	if k.skimming && k.isEnding() && backlog < smallSkimStep {
		k.wanted, k.backlog = k.wanted && backlog < k.backlog/2, backlog
	}
}

func (k *skimmer) levelIfDue() {
	if k.skimming && (k.closing || k.near && k.warmer.due) && k.refresher == nil && k.maySkim() && !k.warmer.running {
		k.beginRefresh()
	}
	k.refresher.addIfDue()
	refreshed := k.refresher.isLevel() || !k.refresher.goesOn() || !k.isUndisturbed()
	if k.skimming && (k.isEnding() || !k.maySkim()) && refreshed && (k.stream.Lag(0).Bytes == 0 || k.streamIsStuck()) {
		k.levelNow()
	}
	if !k.wanted && !k.skimming && k.resets == 0 {
		k.warmer.warmIfDue()
	}
}

// beginRefresh drops the records that the runs so far have put out of date. If the regular keys are to be loaded in any case,
// it drops all, so that no member is left to keep up to date.
func (k *skimmer) beginRefresh() {
	set := k.catalog.current.Retain()
	r := &refresher{core: k.core, warmer: k.warmer, through: set.Through(), target: set.Through(), rules: k.setting.Rules, corrections: k.corrections}
	afresh, give := k.reset(k.from, func() {
		if r.goesOn() {
			r.load(set)
		}
		set.Release()
	})
	if k.refresher, r.keysOnly = r, k.warmer.due; r.keysOnly {
		afresh.Drops = func(event.Hash) bool { return true }
	}
	give(afresh)
}

// reset drops the records that the runs have changed since an entry, and those that had rows which the runs lacked. give must follow.
func (k *skimmer) reset(from uint64, done func()) (_ *inline.Afresh, give func(*inline.Afresh)) {
	had, _ := k.workers.Resident()
	newer := k.catalog.current.Since(from).Retain()
	return &inline.Afresh{Drops: newer.MayHave, ChangedAfter: new(k.streamed)}, k.workers.Reset(k.setting, func() {
		newer.Release()
		if has, _ := k.workers.Resident(); has < had/2 {
			k.warmer.due = !k.StartsCold
		}
		done()
		k.schedule()
		k.progress()
	})
}

// levelNow ends a skim. It gives the id index the rows that the runs lack, drops the resident records that may be out of date,
// and replaces those that these rows touch.
func (k *skimmer) levelNow() {
	if !k.skimming || k.jobs.closed.Load() {
		return
	}
	k.skimming, k.wanted, k.awaited, k.endedAt = false, false, false, k.Host.Now()
	if had, _ := k.workers.Resident(); had > 0 || k.closing {
		k.rounds = min(k.rounds+1, mostRounds)
	}
	var batches []*ids.Batch
	for index, rows := range stream.Rows(k.loggedTail()...) {
		batches = append(batches, &ids.Batch{Rows: rows, Index: index, HeldAt: k.Host.Now()})
	}
	for _, b := range k.recent.unlogged() {
		batches = append(batches, &b.Batch)
	}
	k.judge.Restart(batches, k.setting.Rules)

	k.resets++
	r := cmp.Or(k.refresher, &refresher{through: k.from, stage: givenUp})
	afresh, give := k.reset(r.through, func() { k.resets-- })
	if r.isLevel() {
		afresh.Drops = nil
	}
	r.stage, k.refresher = givenUp, nil
	tail, job := k.tail(), k.foldJob(host.Urgent, k.catalog.files())
	startJob(&k.jobs, host.Urgent, job.Base, func() (none fold.Files, err error) {
		afresh.Records, err = touchedBy(tail, job, func(_, _ event.Hash) bool { return true })
		return none, err
	}, func(fold.Files) { give(afresh) })
}
