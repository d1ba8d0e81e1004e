package counters

import (
	"slices"
	"time"

	"example.com/velocity/internal/counters/fold"
	"example.com/velocity/internal/counters/inline"
	"example.com/velocity/internal/counters/judge"
	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/stream"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/platform/host"
)

// A core is what all the parts of a Store share.
type core struct {
	Config
	setting *inline.Setting
	workers *inline.WorkerPool
	judge   *judge.Judge
	recent  recent
	held    rowStore
	stream  *stream.Stream
	cuts    cuts
	jobs    jobs
	catalog catalog
	gauge   gauge
	// schedule has every part start the work that is due. tick is Store.Tick, which does the periodic work first.
	schedule, tick func()
	// level ends any skimming, so that the commands and orders after it find all the rows.
	level func()
	// recovering reports that a catch-up needs the cores.
	recovering func() bool
	// mergeable returns those of some provisional runs that should be merged now, which a catch-up has a say in.
	mergeable func(waiting runs.Set) runs.Set

	applied     uint64
	durable     uint64 // the last entry that a restart would find applied
	durableTime int64
	corrections int           // that the workers have been given
	askedAt     time.Duration // when the last request came
	borrowed    int64         // at the last tick
	skimming    bool
	flushing    bool // the stream takes a step at once, and doesn't give way
	retired     bool
	amendment   *amendment // nil unless one is under way
}

func newCore(cfg Config, start Start) *core {
	c := &core{Config: cfg, stream: stream.New(start.Position), applied: start.Position, durable: start.Position, durableTime: start.LogTime}
	c.jobs.host, c.jobs.failed = cfg.Host, cfg.Failed
	c.jobs.keepsUpAs.Store(uint32(host.Batch))
	c.catalog = catalog{folder: cfg.Folder, jobs: &c.jobs, current: start.Runs, ids: start.IDs, amended: start.Amended}
	c.catalog.saved = c.catalog.files()
	c.setting = &inline.Setting{
		Rules: start.Rules, Unamended: inline.NewUnamended(start.Unamended, inline.ErasedMembers{}, nil, start.Rules.Defs), Horizon: start.LogTime - readSlack,
		Runs: start.Runs, Epoch: 1, Seat: start.Seat, Leaving: start.Leaving && start.Seat.LeavesAny(),
	}
	c.setting.Memory = c.budget().resident
	c.workers = inline.NewWorkerPool(cfg.Host, c.setting, c.jobs.fail)
	c.judge = judge.New(judge.Config{Host: cfg.Host, WorkerPool: c.workers, Log: cfg.Log, Failed: c.jobs.failedToRead}, start.Position)
	c.judge.Follow(start.IDs, start.Position)
	c.gauge = gauge{memory: cfg.Memory, unlogged: cfg.Unlogged, workers: c.workers, judge: c.judge, recent: &c.recent, stream: c.stream}
	return c
}

// Idle reports that no request has come lately, so that work in bulk may take all the cores.
func (c *core) Idle() bool { return c.Host.Now()-c.askedAt > time.Second }

func (c *core) progress() {
	if !c.jobs.closed.Load() {
		c.Progress()
	}
}

// change replaces the setting by an edited copy.
func (c *core) change(edit func(*inline.Setting)) {
	next := *c.setting
	edit(&next)
	c.setting = &next
}

func (c *core) nextEpoch() {
	c.change(func(next *inline.Setting) {
		if next.Epoch-next.Streamed < inline.MostOpenEpochs {
			next.Epoch++
		}
		next.Streamed, next.Memory = c.recent.streamed(c.stream.Position(), next.Epoch), c.budget().resident
	})
}

// tail returns the rows that have been counted, and that the runs lack. They are valid for good.
func (c *core) tail() []*stream.Piece { return c.withUnlogged(c.loggedTail()) }

// loggedTail returns the part of the tail that the log has.
func (c *core) loggedTail() []*stream.Piece {
	c.held.abandon()
	return c.stream.Pieces()
}

func (c *core) withUnlogged(pieces []*stream.Piece) []*stream.Piece {
	pieces = slices.Clip(pieces)
	for _, b := range c.recent.unlogged() {
		pieces = append(pieces, stream.NewPiece(0, b.Rows))
	}
	return pieces
}

// touchedBy returns the wanted records among those that some rows touch, as the sums of those rows and a job's base. It blocks.
func touchedBy(pieces []*stream.Piece, job fold.Job, wanted fold.Wanted) ([]fold.Touched, error) {
	f := fold.New(job)
	defer f.Free()
	for index, rows := range stream.Rows(pieces...) {
		f.Add(index, rows)
	}
	return f.Touched(wanted)
}

func (c *core) policy() runs.Policy {
	return runs.Policy{Retention: c.setting.Rules.Defs.Retention(), Memory: c.Memory()}
}

func (c *core) idPolicy() tiers.Policy {
	policy := tiers.NewPolicy(c.setting.Rules.Defs, idFilterRoom(c.Memory()))
	policy.Horizon = c.durableTime - auditSlack
	return policy
}

func (c *core) scan(p host.Priority) runs.Scan {
	scan := runs.Scan{Priority: p, Rules: c.setting.Rules, Horizon: c.durableTime - auditSlack, Pace: c.jobs.pace(p)}
	if p == host.Batch { // only such jobs merge exact runs
		scan.Grain = c.catalog.current.Grain(c.Memory() / 8)
	}
	return scan
}

func (c *core) foldJob(p host.Priority, base fold.Files) fold.Job {
	return fold.Job{Scan: c.scan(p), Base: base, Log: c.Log, Search: c.Search, Policy: c.idPolicy(), RunFolder: c.Folder, IDFolder: c.IDFolder}
}

// rescuingJob is foldJob for one that writes runs.
func (c *core) rescuingJob(p host.Priority, base fold.Files) fold.Job {
	job := c.foldJob(p, base)
	if c.Rescue != nil {
		job.Rescue = func(rows []byte) {
			c.Host.After(0, func() {
				if !c.jobs.closed.Load() {
					c.Rescue(rows)
				}
			})
		}
	}
	return job
}
