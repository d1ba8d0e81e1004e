// Package host is all that nodes and coordinators know of time, chance and concurrency.
//
// The goal is that the simulator runs the same code as a server, and that a seed replays any failure. So the protocol's
// packages start no goroutine, read no clock and draw no random number of their own. They ask a [Host]. Package realhost
// supplies threads and real clocks, and package simhost a seeded queue of events.
//
// A node's host is a [Loop]. Its work is of three kinds:
//
//	on the loop  all protocol state, which so needs no lock; nothing here may block
//	a Task       a function that the loop or one worker runs whenever it is woken; it must not block either
//	a job        work that may block on the disk, started by Go with a Priority
//
// A job touches none of the loop's state. It is given what it needs, and hands its result back with After(0, ...). A long job
// calls Pace about every 100 µs, which is where it gives way to requests.
package host

import "time"

// A Priority says how a job may compete with requests.
type Priority uint8

const (
	// Urgent jobs have a request waiting on them: a sync, a cold read, a log entry to apply.
	Urgent Priority = iota
	// Stream jobs give way to requests.
	Stream
	// Batch jobs are long, run few at a time, and give way to everything else.
	Batch
	// Pressing jobs would be Stream jobs, but are so late that requests suffer for it. They have more threads, and never rest for the loop.
	Pressing
)

// A Host runs code. It never calls a function from inside After or Go, so callers may hold locks.
type Host interface {
	// Now is a monotonic clock with an arbitrary, positive origin.
	Now() time.Duration
	// Wall is Unix time in milliseconds. It may be wrong, and may jump.
	Wall() int64
	// After calls f once d has passed.
	After(d time.Duration, f func())
	// Go calls f, which may block on the disk.
	Go(p Priority, f func())
	// Share has a job do some tasks together with helpers of its priority, on so many threads in all at most, and returns when
	// they are done. Tasks start in order. The job does those that no helper is free for, so it never waits for one to start.
	Share(p Priority, threads, tasks int, do func(thread, task int))
	// Pace is called by a job between steps of about 100 µs, with no lock held. It may pause the job, and a Pressing one only for other threads or a CPU quota.
	// An Urgent job is never paused; its call only marks where the simulator may let other things happen.
	Pace(p Priority)
	// Busy reports whether the process has lately left its cores little spare time, so that work which can wait should.
	Busy() bool
	// Rand returns 64 random bits.
	Rand() uint64
}
