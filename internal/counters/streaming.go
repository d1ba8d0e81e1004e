package counters

import (
	"time"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
)

const (
	streamsPerRecompute = 3
	// A quiet shard makes a run whenever its log's time has moved so far, so that the ones before can expire.
	quietStep = feature.Hour
)

// A streamer has the stream take its steps.
type streamer struct {
	*core
	recomputer *recomputer
	skimmer    *skimmer

	running bool
	holds   int           // it takes no step while somebody needs its position to stay
	logTime int64         // at its last step
	work    time.Duration // of that step, on all its threads
	early   time.Duration // is random, so that replicas take their steps at different moments
	waiting []func()      // for the step that is running
}

func (st *streamer) afterStep(then func()) {
	if st.running {
		st.waiting = append(st.waiting, then)
	} else {
		then()
	}
}

func (st *streamer) stepIfDue() {
	position, priority := st.stream.Position(), st.gauge.streamPriority(st.Host.Now())
	if st.running || st.holds > 0 {
		return
	}
	if st.skimming {
		priority = host.Pressing
	}
	lag, most := st.stream.Lag(st.Host.Now()), st.budget().step
	through, large := min(st.durable, st.applied), lag.Bytes >= most || st.gauge.backlog() > st.Memory()/24 || st.skimmer.wantsStep()
	if wanted := st.recomputer.firstWantedAfter(position); wanted != 0 {
		through = min(through, wanted)
	} else if lag.Age < st.RecomputeEvery/streamsPerRecompute-st.early && !large && st.durableTime-st.logTime < quietStep {
		return
	}
	step := st.stream.Next(min(through, st.recent.countedThrough()), most)
	if step.Through <= position {
		return
	}
	st.running, st.logTime = true, st.durableTime
	st.early = time.Duration(st.Host.Rand() % uint64(st.RecomputeEvery/streamsPerRecompute/3+1))
	job, logTime := st.foldJob(host.Stream, st.catalog.files()), st.durableTime
	job.Pace = st.jobs.pace(priority)
	began := st.Host.Now()
	if large && 2*st.work > lag.Age || priority == host.Pressing { // one thread alone would be busy for over half the time
		job.Helpers = st.jobs.helpers(priority)
	}
	if st.skimming { // the workers' cores are free
		job.Helpers.Count = st.Host.Workers()
	}
	if lag.Bytes > 2*most || st.skimming { // the disk's scheduler sees only this step's writes, and not that another step waits
		job.Priority = host.Urgent
	}
	startJob(&st.jobs, priority, job.Base, func() (fold.Files, error) { return step.Run(job, logTime) }, func(made fold.Files) {
		st.work = (st.Host.Now() - began) * time.Duration(1+job.Helpers.Count)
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
