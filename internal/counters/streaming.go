package counters

import (
	"time"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/x"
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
	lag, most := st.stream.Lag(st.Host.Now()), st.budget().step
	if x.On['s'] {
		most /= 2
	}
	if x.On['z'] {
		most -= most * int64(st.early/1e6) / int64(st.RecomputeEvery/streamsPerRecompute/1e6+1) * 2
	}
	through, large := min(st.durable, st.applied), lag.Bytes >= most || st.gauge.backlog() > st.Memory()/24 || st.skimmer.wantsStep()
	large = large || lag.Rows >= bulkStepRows && st.recomputer.importsAlone()
	if wanted := st.recomputer.firstWantedAfter(position); wanted != 0 {
		through = min(through, wanted)
	} else if lag.Age < st.RecomputeEvery/streamsPerRecompute-st.early && !large && st.durableTime-st.logTime < quietStep {
		return
	}
	if st.skimming {
		most = min(most, skimStep)
	}
	step := st.stream.Next(min(through, st.recent.countedThrough()), most)
	if step.Through <= position {
		return
	}
	st.running, st.logTime = true, st.durableTime
	st.skimmer.noteStep(lag.Bytes)
	st.early = time.Duration(st.Host.Rand() % uint64(st.RecomputeEvery/streamsPerRecompute/3+1))
	gathered := lag.TimeToGather(most)
	if large && 2*st.recent.offered.bytes < lag.Bytes { // an import can wait
		st.gauge.pressIfSlow(now, st.took, gathered)
	}
	job, priority := st.job(st.skimming || st.gauge.pressed(now), large && 2*st.work > gathered || st.Idle() && lag.Bytes > mostUnfinished)
	logTime := st.durableTime
	st.presses = priority == host.Pressing
	startJob(&st.jobs, priority, job.Base, func() (fold.Files, error) { return step.Run(job, logTime) }, func(made fold.Files) {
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

// job returns that of a step. It is heavy if one thread alone would be busy for over half the time.
func (st *streamer) job(pressed, heavy bool) (fold.Job, host.Priority) {
	job, priority := st.foldJob(host.Stream, st.catalog.files()), host.Stream
	if pressed { // the disk's scheduler sees only this step's writes, and not that another step waits
		job.Priority, priority = host.Urgent, host.Pressing
	}
	job.Pace = st.jobs.pace(priority)
	if (pressed || heavy) && (!x.On['1'] || st.gauge.backlog() > st.Memory()/10) {
		job.Helpers = st.jobs.helpers(priority)
	}
	if st.skimming { // the workers' cores are free
		job.Helpers = st.jobs.helpers(host.Urgent)
		job.Helpers.Count = st.Host.Workers() * 3 / 2
	}
	return job, priority
}
