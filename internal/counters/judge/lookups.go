package judge

import (
	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/platform/host"
)

// mostJobs fetch older copies at once. Ids that come meanwhile share the next.
const mostJobs = 8

// lookups are those under way. Most end with the checker, which finds that a filter was wrong. Only the others take a job.
type lookups struct {
	checker *tiers.Checker
	listed  []*ids.Lookup // they wait for a job
	jobs    int
	fetched mailbox[fetched]
	taken   []fetched
}

type fetched struct {
	lookups []*ids.Lookup
	found   []ids.Found
}

// lookUp gives the verdicts whose look-ups have ended, and starts those that are wanted.
func (t *taskState) lookUp() {
	l, resolved := &t.lookups, false
	resolve := func(lookup *ids.Lookup, found ids.Found) {
		t.index.Resolve(lookup, found, t.noteDisplaced)
		resolved = true
	}
	l.taken = l.fetched.take(l.taken)
	for _, job := range l.taken {
		l.jobs--
		for i, lookup := range job.lookups {
			resolve(lookup, job.found[i])
		}
	}
	for wanted := t.index.Wanted(); ; {
		for _, lookup := range wanted {
			t.lookedUp.Add(1)
			l.checker.Start(t.older, lookup)
		}
		l.listed = l.checker.Collect(l.listed, resolve)
		wanted = t.index.Wanted()
		if len(wanted) == 0 {
			break
		}
	}
	if len(l.listed) > 0 && l.jobs < mostJobs {
		t.fetch(l.listed)
		l.listed, l.jobs = nil, l.jobs+1
	}
	if resolved {
		t.WorkerPool.Wake()
	}
}

func (t *taskState) fetch(lookups []*ids.Lookup) {
	set := t.older.Retain()
	t.Host.Go(host.Urgent, func() {
		defer set.Release()
		found, err := set.Copies(t.Log, ids.SoughtBy(lookups))
		if err != nil {
			again := func() { t.order(order{do: func(t *taskState) { t.fetch(lookups) }}) }
			t.Host.After(0, func() { t.Failed(err, again) })
			return
		}
		t.lookups.fetched.put(fetched{lookups, found})
		t.task.Wake()
	})
}
