package inline

import (
	"slices"
	"sync/atomic"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/prefetch"
)

// lateValues are those of touches that have waited. They make a list, newest first.
type lateValues struct {
	command *Command
	touches int32
	values  []byte
	next    *lateValues
}

// A lateList takes those from a worker to the loop.
type lateList struct {
	done host.Task // takes them

	_      [prefetch.LineSize]byte
	newest atomic.Pointer[lateValues]
	_      [prefetch.LineSize]byte
}

func (l *lateList) handOver(late *lateValues) {
	if late == nil {
		return
	}
	for late.next = l.newest.Load(); !l.newest.CompareAndSwap(late.next, late); {
		late.next = l.newest.Load()
	}
	l.done.Wake()
}

// unjudged are the commands that have a verdict still to come. None is complete until then, even if no touch waits for it because
// all the row's keys are left. The stream would otherwise take the row's id for a new one, and count a retry twice.
type unjudged []*Command

func isUnjudged(cmd *Command) bool {
	return slices.ContainsFunc(cmd.Verdicts, func(v ids.Verdict) bool {
		if v.Pending == nil {
			return false
		}
		_, known := v.Pending.Verdict()
		return !known
	})
}

func (u *unjudged) note(cmd *Command) {
	if isUnjudged(cmd) {
		cmd.queued.Add(1)
		*u = append(*u, cmd)
	}
}

// release lets those complete whose verdicts have come.
func (u *unjudged) release(to *lateList) {
	*u = slices.DeleteFunc(*u, func(cmd *Command) bool {
		if isUnjudged(cmd) {
			return false
		}
		to.handOver(&lateValues{command: cmd, touches: 1})
		return true
	})
}
