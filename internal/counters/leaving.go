package counters

import (
	"math"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
)

// A leaver has the request path leave its seat's part of the keys to the peers, or take those keys on again.
// The runs always have all keys, so taking on needs only the rows that they lack. See journal/two-of-three.md.
type leaver struct {
	*core
	streamer *streamer

	takingOn bool
	backlog  int64 // the stream's, when it last took a step for that
}

// Seat returns the seat that the store was started with, which decides the keys that it may leave.
func (l *leaver) Seat() inline.Seat { return l.setting.Seat }

// Leaving reports that commands give no figures for the keys that the seat leaves.
func (l *leaver) Leaving() bool { return l.setting.Leaving }

// Leave drops the records of those keys, and calls off a TakeOn. Commands that still wait for one of them complete without its figures.
func (l *leaver) Leave() {
	l.takingOn = false
	if l.setting.Leaving || !l.setting.Seat.LeavesAny() || l.retired {
		return
	}
	l.change(func(next *inline.Setting) { next.Leaving = true })
	l.workers.Adopt(l.setting, nil)
	l.Logger.Info("a replica leaves some keys to its peers")
}

// TakeOn has the request path count the left keys again. That takes a moment, and their records are then not resident.
func (l *leaver) TakeOn() {
	if l.setting.Leaving && !l.takingOn {
		l.takingOn, l.backlog = true, math.MaxInt64
		l.schedule()
	}
}

// takeOnIfDue first has the stream take steps, for as long as each halves its backlog. All requests wait while the rest is folded.
func (l *leaver) takeOnIfDue() {
	if !l.takingOn || l.jobs.broken || !l.streamer.skimmer.CanLevel() {
		return
	}
	if backlog := l.stream.Lag(0).Bytes; !l.streamer.running && backlog < l.backlog/2 {
		l.backlog, l.flushing = backlog, true
		l.streamer.stepIfDue()
		l.flushing = false
	}
	if !l.streamer.running || len(l.jobs.waiting) > 0 {
		l.takeOnNow()
	}
}

func (l *leaver) takeOnNow() {
	l.level()
	l.takingOn = false
	l.change(func(next *inline.Setting) { next.Leaving = false })
	tail, job, seat := l.tail(), l.foldJob(host.Urgent, l.catalog.files()), l.setting.Seat
	give, began := l.workers.TakeOn(l.setting), l.Host.Now()
	var records []fold.Touched
	runJob(&l.jobs, host.Urgent, job.Base, func() (none fold.Files, err error) {
		records, err = touchedBy(tail, job, func(key, _ event.Hash) bool { return seat.Leaves(key) })
		return none, err
	}, func(_ fold.Files, err error) {
		give(records, err == nil)
		if err == nil {
			l.Logger.Info("a replica counts all keys, since too few of its peers give values", "requests_waited", l.Host.Now()-began)
		} else if !l.jobs.closed.Load() { // the other keys are still served
			l.Leave()
			l.jobs.fail(err)
		}
	})
}
