package inline

import (
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"example.com/velocity/internal/counters/ids"
	"example.com/velocity/internal/counters/record"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/transport/wire"
)

// An Epoch numbers a short stretch of a replica's time. It has epochBits bits, and wraps around. It has nothing to do with a
// cluster's epochs.
type Epoch uint16

const (
	epochBits = 13
	// MostOpenEpochs is how far Setting.Epoch may be ahead of Setting.Streamed.
	MostOpenEpochs = 1 << (epochBits - 1)
)

// A Setting is what commands are carried out under. It never changes.
type Setting struct {
	Rules     *record.Rules
	Unamended *Unamended // nil unless the counts may hold something that has been erased
	// No read is as of an earlier time than Horizon.
	Horizon int64
	// Runs have only rows whose commands are complete, and all those of the epochs up to Streamed.
	// The pool's owner retains them until a command with another Setting has been passed.
	Runs            runs.Set
	Epoch, Streamed Epoch
	Memory          int64 // for all the workers' records
	// While Leaving, commands neither count nor read the keys that the Seat leaves, and give no figures for them.
	// The Seat never changes, and only a TakeOn ends Leaving.
	Seat    Seat
	Leaving bool
}

// A Reading says which values a command wants.
type Reading uint8

// The readings.
const (
	NoValues Reading = iota
	KeyValues
	ScoredValues // include each row's event exactly once
)

// A Command has the workers count some rows, read their keys, or both in one touch.
type Command struct {
	*Setting
	Rows     []byte
	Verdicts []ids.Verdict
	Counts   bool
	Reading  Reading
	AsOf     int64
	Warns    bool // its Values say which rows are outranked
	Windows  []wire.Window
	// Progress, if set, is called on the loop once the command is Passed, and again whenever Values has grown.
	Progress func()

	// Values is a sequence of wire.Figures, in no order. The issuer may set it to an empty slice, whose room is then used.
	Values []byte
	// ClearOf, once it is Passed, is nil or erasures that have none of its rows' identifiers.
	ClearOf *event.Erasures

	routing
	number      uint64
	issuedAt    time.Duration
	each        func(*worker)      // in place of rows
	ready       func(*worker) bool // unless it is nil, a worker takes no more commands until this reports true
	next        atomic.Pointer[Command]
	sections    [][]byte     // by worker
	queued      atomic.Int32 // its touches that wait, or whose values the loop has yet to take
	workersLeft atomic.Int32
	held        atomic.Bool // it awaits its Verdicts
	passed      bool
	lent        bool // its Verdicts' room is the pool's
}

// Passed reports that every worker has done the command, but for any touches that wait in their keys' queues.
func (c *Command) Passed() bool { return c.passed }

// Complete reports that nothing of the command is left to do.
func (c *Command) Complete() bool { return c.passed && c.queued.Load() == 0 }

// A pool keeps the room of mostSpare commands, each for up to mostSpareVerdicts.
const mostSpare, mostSpareVerdicts = 1 << 10, 16

// A WorkerPool is a replica's workers, as the loop sees them. Only the loop may call it, but for Release and Wake.
type WorkerPool struct {
	host     host.Loop
	workers  []*worker
	collect  host.Task
	stopping atomic.Bool
	taken    atomic.Uint64 // the number of the last command whose values have been copied from the workers

	oldest, newest *Command        // the last that has been passed, and the last issued
	unfinished     int             // the bytes of the rows whose commands aren't complete
	unpassed       int             // and of those that aren't passed
	spareSections  [][][]byte      // of the commands that have been passed
	spareVerdicts  [][]ids.Verdict // of those that are complete
}

// NewWorkerPool starts the workers. Every key is absent. failed is called on the loop if a record can't be read from the runs.
func NewWorkerPool(h host.Loop, first *Setting, failed func(error)) *WorkerPool {
	c := &WorkerPool{host: h, oldest: new(Command)}
	c.newest, c.collect = c.oldest, h.NewTask(host.OnLoop, c.takeResults)
	for number := range h.Workers() {
		w := &worker{number: number, of: h.Workers(), host: h, last: c.oldest, done: c.collect, stopping: &c.stopping, failed: failed}
		w.task, w.router = h.NewTask(number, w.work), router{workers: h.Workers(), wake: c.Wake}
		w.output.taken, w.late.done = &c.taken, c.collect
		w.start(first)
		c.workers = append(c.workers, w)
	}
	return c
}

// Issue hands a command to the workers.
func (c *WorkerPool) Issue(cmd *Command) {
	c.append(cmd)
	c.Wake()
}

// IssueHeld gives a command its place. The workers take neither it nor any later one until its Release.
// Its Verdicts get room to append to, which is reused once the command is complete.
func (c *WorkerPool) IssueHeld(cmd *Command) {
	if last := len(c.spareVerdicts) - 1; last >= 0 {
		cmd.Verdicts, c.spareVerdicts = c.spareVerdicts[last], c.spareVerdicts[:last]
	}
	cmd.lent = true
	cmd.held.Store(true)
	c.append(cmd)
}

// Release lets the workers take held commands, once their Verdicts have been set.
func (c *WorkerPool) Release(commands []*Command) {
	for _, cmd := range commands {
		cmd.held.Store(false)
	}
	c.Wake()
}

func (c *WorkerPool) append(cmd *Command) {
	cmd.number, cmd.sections = c.newest.number+1, c.takeSections()
	cmd.issuedAt = c.host.Now()
	cmd.workersLeft.Store(int32(len(c.workers)))
	c.newest.next.Store(cmd)
	c.newest, c.unfinished, c.unpassed = cmd, c.unfinished+len(cmd.Rows), c.unpassed+len(cmd.Rows)
}

// takeSections returns an empty one for each worker.
func (c *WorkerPool) takeSections() (sections [][]byte) {
	last := len(c.spareSections) - 1
	if last < 0 {
		return make([][]byte, len(c.workers))
	}
	sections, c.spareSections = c.spareSections[last], c.spareSections[:last]
	return sections
}

// Wake has the workers look again at the touches that wait for verdicts or corrections.
func (c *WorkerPool) Wake() {
	for _, w := range c.workers {
		w.task.Wake()
	}
}

// Expire stops the workers from answering any read that is as of a time before the horizon, even one that was issued earlier.
// The record that such a read has waited for may come without the events that it needs.
func (c *WorkerPool) Expire(horizon int64) {
	for _, w := range c.workers {
		w.latestHorizon.Store(horizon)
	}
}

// Unfinished returns the bytes of the rows whose commands aren't complete.
func (c *WorkerPool) Unfinished() int { return c.unfinished }

// Unpassed returns the bytes of the rows whose commands aren't passed.
func (c *WorkerPool) Unpassed() int { return c.unpassed }

// TimeToPass returns how long the unpassed rows will take, at the slowest worker's latest speed. A worker that has rested
// since it was last timed is left out.
func (c *WorkerPool) TimeToPass() (takes time.Duration) {
	for _, w := range c.workers {
		if first := c.oldest.next.Load(); first == nil || int64(first.issuedAt) > w.shared.speedLapses.Load() {
			continue
		}
		if speed := w.pressure.speed.Load(); speed != 0 {
			takes = max(takes, time.Duration(c.unpassed)*time.Second/time.Duration(speed))
		}
	}
	return takes
}

// Waiting returns about the memory of the touches that wait in their keys' queues.
func (c *WorkerPool) Waiting() (bytes int64) {
	for _, w := range c.workers {
		bytes += w.pressure.waiting.Load() * 2 * int64(unsafe.Sizeof(touch{})) // as much again for the queue and the load
	}
	return bytes
}

// Excess returns the memory of the records that there is no room for, and that haven't been evicted yet.
func (c *WorkerPool) Excess() (bytes int64) {
	for _, w := range c.workers {
		bytes += w.pressure.excess.Load()
	}
	return bytes
}

// Resident returns how many records are in RAM, and the bytes that they take.
func (c *WorkerPool) Resident() (records, bytes int64) {
	for _, w := range c.workers {
		records, bytes = records+w.shared.keys.Load(), bytes+w.shared.bytes.Load()
	}
	return records, bytes
}

// Hits counts the touches that were done without a wait.
func (c *WorkerPool) Hits() (hits int64) {
	for _, w := range c.workers {
		hits += w.shared.hits.Load()
	}
	return hits
}

// Loads counts the records that have been sought in the runs, the blocks read for that, and the records that have been evicted.
func (c *WorkerPool) Loads() (loads, reads, evictions int64) {
	for _, w := range c.workers {
		loads, reads, evictions = loads+w.shared.loads.Load(), reads+w.shared.reads.Load(), evictions+w.shared.evictions.Load()
	}
	return loads, reads, evictions
}

func (c *WorkerPool) takeResults() {
	for cmd := c.oldest.next.Load(); cmd != nil && cmd.workersLeft.Load() == 0; cmd = cmd.next.Load() {
		c.oldest.next.Store(nil) // or whoever keeps a command would keep all the later ones
		c.oldest, c.unpassed = cmd, c.unpassed-len(cmd.Rows)
		c.join(cmd)
		cmd.passed = true
		c.taken.Store(cmd.number)
		c.report(cmd)
	}
	for _, w := range c.workers {
		for late := w.late.newest.Swap(nil); late != nil; late = late.next {
			late.command.Values = append(late.command.Values, late.values...)
			late.command.queued.Add(-late.touches)
			c.report(late.command)
		}
	}
}

// join appends a command's sections to its Values, which may have some that came late and yet first. It takes the sections back.
func (c *WorkerPool) join(cmd *Command) {
	size := 0
	for _, section := range cmd.sections {
		size += len(section)
	}
	cmd.Values = slices.Grow(cmd.Values, size)
	for _, section := range cmd.sections {
		cmd.Values = append(cmd.Values, section...)
	}
	clear(cmd.sections)
	if len(c.spareSections) < mostSpare {
		c.spareSections = append(c.spareSections, cmd.sections)
	}
	cmd.sections = nil
}

func (c *WorkerPool) report(cmd *Command) {
	progress := cmd.Progress
	if cmd.Complete() {
		if room := cap(cmd.Verdicts); cmd.lent && room > 0 && room <= mostSpareVerdicts && len(c.spareVerdicts) < mostSpare {
			clear(cmd.Verdicts)
			c.spareVerdicts = append(c.spareVerdicts, cmd.Verdicts[:0])
		}
		c.unfinished, cmd.Progress, cmd.Verdicts = c.unfinished-len(cmd.Rows), nil, nil
	}
	if cmd.passed && progress != nil {
		progress()
	}
}

// onEach has every worker call a function in its turn, and then the loop another.
func (c *WorkerPool) onEach(s *Setting, each func(*worker), then func()) {
	c.Issue(eachCommand(s, each, then))
}

// onEachShare is onEach for each share that is counted.
func (c *WorkerPool) onEachShare(s *Setting, each func(*share), then func()) {
	c.onEach(s, func(w *worker) {
		for _, share := range w.shares {
			each(share)
		}
	}, then)
}

func eachCommand(s *Setting, each func(*worker), then func()) *Command {
	cmd := &Command{Setting: s, each: each}
	cmd.Progress = func() {
		if cmd.Complete() && then != nil {
			then()
		}
	}
	return cmd
}

// Adopt moves the workers to a setting, and calls then once none uses an earlier one's runs.
func (c *WorkerPool) Adopt(s *Setting, then func()) { c.onEach(s, func(*worker) {}, then) }

// Stop frees the records. No command may follow, and the touches that wait are never done.
func (c *WorkerPool) Stop(s *Setting, then func()) {
	c.stopping.Store(true)
	c.onEach(s, (*worker).stop, then)
}
