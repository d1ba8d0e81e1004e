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
func (c *court) lookUp() {
	l, resolved := &c.lookups, false
	resolve := func(lookup *ids.Lookup, found ids.Found) {
		c.index.Resolve(lookup, found, c.noteDisplaced)
		resolved = true
	}
	l.taken = l.fetched.take(l.taken)
	for _, job := range l.taken {
		l.jobs--
		for i, lookup := range job.lookups {
			resolve(lookup, job.found[i])
		}
	}
	for wanted := c.index.Wanted(); ; {
		for _, lookup := range wanted {
			c.lookedUp.Add(1)
			l.checker.Start(c.older, lookup)
		}
		l.listed = l.checker.Collect(l.listed, resolve)
		wanted = c.index.Wanted()
		if len(wanted) == 0 {
			break
		}
	}
	if len(l.listed) > 0 && l.jobs < mostJobs {
		c.fetch(l.listed)
		l.listed, l.jobs = nil, l.jobs+1
	}
	if resolved {
		c.Crew.Wake()
	}
}

func (c *court) fetch(lookups []*ids.Lookup) {
	set := c.older.Retain()
	c.Host.Go(host.Urgent, func() {
		defer set.Release()
		found, err := set.Copies(c.Log, ids.SoughtBy(lookups))
		if err != nil {
			c.Host.After(0, func() { c.Failed(err) })
			return
		}
		c.lookups.fetched.put(fetched{lookups, found})
		c.task.Wake()
	})
}
