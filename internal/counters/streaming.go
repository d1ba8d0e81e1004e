package counters

import (
	"time"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/recompute"
	"example.com/velocity/internal/counters/stream"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
)

const (
	streamsPerRecompute = 3
	// A quiet shard makes a run whenever its log's time has moved so far, so that the ones before can expire.
	quietStep = feature.Hour
	// With no requests, bulkStepRows make a step however small they are, so that the recompute works beside the import and not after it.
	bulkStepRows = 1 << 20
)

// A streamer has the stream take its steps.
type streamer struct {
	*core
	recomputer *recomputer
	skimmer    *skimmer
	allowance  *allowance

	running    bool
	presses    bool          // its last step doesn't give way
	holds      int           // it takes no step while somebody needs its position to stay
	logTime    int64         // at its last step
	took, work time.Duration // by that step, and on all its threads
	early      time.Duration // is random, so that replicas take their steps at different moments
	waiting    []func()      // for the step that is running
}

func (st *streamer) afterStep(then func()) {
	if st.running {
		st.waiting = append(st.waiting, then)
	} else {
		then()
	}
}

func (st *streamer) stepIfDue() {
	position, now := st.stream.Position(), st.Host.Now()
	st.gauge.pressIfFilling(now)
	if st.running || st.holds > 0 {
		return
	}
	lag, most := st.stream.Lag(now), st.budget().step
	large := lag.Bytes >= most || st.gauge.backlog() > st.Memory()/24 || st.skimmer.wantsStep()
	large = large || lag.Rows >= bulkStepRows && st.recomputer.importsAlone()
	wanted, next := st.recomputer.firstWantedAfter(position), st.nextCut(lag, most)
	if wanted == 0 && st.flushing {
		wanted = st.applied
	}
	if wanted == 0 && !large && !st.isTime(next, lag) {
		return
	}
	through := st.endOfStep(wanted, next, lag)
	step := st.stream.Next(through, most)
	if step.Through <= position {
		return
	}
	st.running, st.logTime = true, st.durableTime
	st.skimmer.noteStep(lag.Bytes)
	st.early = time.Duration(st.Host.Rand() % uint64(st.RecomputeEvery/streamsPerRecompute/3+1))
	if bytes := lag.Bytes - st.stream.LagAfter(step.Through, now).Bytes; next != nil && bytes >= st.bytesPerCut() { // it was cut for its size
		large, most = true, bytes
	}
	gathered := st.stream.TimeToGather(most, now)
	if large && 2*st.recent.offered.bytes < lag.Bytes { // an import can wait
		st.gauge.pressIfSlow(now, st.took, gathered)
	}
	job, priority := st.job(st.skimming || st.flushing || st.gauge.pressed(now), large && 2*st.work > gathered || st.Idle() && lag.Bytes > mostUnfinished)
	job.Horizon = st.horizonOfStep(step.Through, job.Horizon)
	job.Holding = st.holding()
	logTime := st.durableTime
	st.presses = priority == host.Pressing
	var turn recompute.Turn
	isTurn := st.recomputer.turns.isOwn(step.Through)
	startJob(&st.jobs, priority, job.Base, func() (made fold.Files, err error) {
		if isTurn {
			made, turn, err = recompute.TakeTurn(job, step, logTime)
			return made, err
		}
		return step.Run(job, logTime)
	}, func(made fold.Files) {
		if isTurn {
			st.recomputer.endTurn(turn)
		}
		st.allowance.noteStep(made.Runs.Sizes().Disk, gathered)
		st.took = st.Host.Now() - now
		st.work = st.took * time.Duration(1+job.Helpers.Count)
		st.catalog.replaceFiles(nil, made, func() {
			waiting := st.waiting
			st.running, st.waiting = false, nil
			for _, then := range waiting {
				then()
			}
			st.recomputer.noteStreamed(st.Host.Now() - lag.Age)
			st.tick()
		})
	})
}

// nextCut returns where the next step should end, or nil. A stream that is behind passes as many cuts as fit in a step of so many bytes.
func (st *streamer) nextCut(lag stream.Lag, most int64) *cut {
	ahead := st.cuts.after(st.stream.Position())
	if len(ahead) == 0 || st.skimming {
		return nil
	}
	for len(ahead) > 1 && ahead[1].index <= st.durable && lag.Bytes-st.stream.LagAfter(ahead[1].index, 0).Bytes <= most {
		ahead = ahead[1:]
	}
	return &ahead[0]
}

// endOfStep returns the last entry of the next step. wanted is the entry that a waiter needs, or zero, and next is the next
// cut, or nil.
// It returns zero to wait until that cut has been saved and its rows counted, unless the rows take too much memory or have
// waited too long.
func (st *streamer) endOfStep(wanted uint64, next *cut, lag stream.Lag) uint64 {
	through := min(st.durable, st.applied, st.recent.countedThrough())
	switch {
	case wanted != 0: // it passes any cuts, as nobody would wait for their vouchers
		return min(through, wanted)
	case next == nil:
		return through
	case through < next.index && st.gauge.backlog() <= st.Memory()/16 && lag.Age < st.RecomputeEvery:
		return 0
	default:
		return min(through, next.index)
	}
}

// horizonOfStep returns the time before which a step leaves out expired buckets. That is the horizon of the cut at or after
// the step's last entry, so that every replica leaves out the same ones. It is never later than the present horizon, nor set
// back before an earlier run's.
func (st *streamer) horizonOfStep(through uint64, present int64) int64 {
	ahead := st.cuts.after(through - 1)
	if len(ahead) == 0 {
		return present
	}
	return min(present, max(ahead[0].horizon, st.catalog.current.Horizon()))
}

// isTime reports that a step is due however small it is.
func (st *streamer) isTime(next *cut, lag stream.Lag) bool {
	longest := st.RecomputeEvery / streamsPerRecompute
	if len(st.cuts) == 0 { // or else an early step could come before the cut
		longest -= st.early
	}
	return next != nil && st.Host.Now() >= next.stepAt || lag.Age >= longest || st.durableTime-st.logTime >= quietStep
}

// job returns the job for a step, and its priority. A step is heavy if one thread alone would be busy for over half the time.
func (st *streamer) job(pressed, heavy bool) (fold.Job, host.Priority) {
	job, priority := st.rescuingJob(host.Stream, st.catalog.files()), host.Stream
	if pressed { // the disk's scheduler sees only this step's writes, and not that another step waits
		job.Priority, priority = host.Urgent, host.Pressing
	}
	job.Pace = st.jobs.pace(priority)
	if pressed || heavy {
		job.Helpers = st.jobs.helpers(priority)
	}
	if st.skimming { // the workers' cores are free
		job.Helpers = st.jobs.helpers(host.Urgent)
		job.Helpers.Count = st.Host.Workers() * 3 / 2
	}
	return job, priority
}
