package upkeep

import (
	"errors"
	"syscall"
	"time"

	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/storage/shardlog"
)

const (
	// A segment expires whole, so it spans no more than an hour, and a small part of the retention.
	longestSegment      = feature.Hour
	segmentsInRetention = 8

	// freedOver is how many times longer than SpreadOver the freeing is spread, since a whole segment falls due at once.
	freedOver = 2

	longestRest      = 5 * time.Second
	restAfterFailure = time.Minute
)

// Aging says which rows are older than their entries, and must go sooner.
type Aging interface {
	Filled() []shardlog.Span
	Outliving() entry.Outliving
}

// A Packer packs a replica's log into segments, behind the recompute, and later prunes those.
type Packer struct {
	*core.Core
	// SegmentSize returns how many bytes of entries a segment may hold.
	SegmentSize func() int64
	// SpreadOver is the time for which the files that one recompute passes should keep it busy. Bursts would delay requests.
	SpreadOver time.Duration
	// MarkedFor is how long the log keeps a call's marks.
	MarkedFor time.Duration
	// Needed returns the first entry that anything but the views may still read.
	Needed func() uint64
	Aging  Aging

	busy            bool
	packAt, pruneAt time.Duration // the earliest for the next step of each

	freeing bool
	freeAt  time.Duration
}

// Tick takes the next step, if one is due.
func (p *Packer) Tick() {
	p.freeIfDue()
	if p.busy || p.Defs == nil || p.Counters.Warming() && p.Files.Space.Ample() {
		return
	}
	log, space := p.Files.Log, p.Files.Space
	switch ample, now := space.Ample(), p.Host.Now(); {
	case !ample && log.Archive.Packing():
		p.run(func() error { return log.Archive.StopPacking(!space.NearlyFull(), p.pace) })
	case !ample:
	case now >= p.pruneAt && p.pruneAt <= p.packAt: // so that they take turns
		p.pruneAt = now + p.prune()
	case now >= p.packAt:
		p.packAt = now + p.pack()
	}
}

// freeIfDue gives back the room of removed files: at once if that is short, and otherwise as evenly as it was taken.
func (p *Packer) freeIfDue() {
	open, now := p.Files, p.Host.Now()
	steps := open.Log.Archive.Freeable()
	if p.freeing || steps == 0 || now < p.freeAt && open.Space.Ample() {
		return
	}
	p.freeing, p.freeAt = true, now+restAfter(steps, freedOver*p.SpreadOver)
	open.Jobs.Run(host.Batch, open.Log.Archive.Free, func(error) { p.freeing = false }) // a file that can't be cut is closed, which frees it
}

func (p *Packer) pace() { p.Host.Pace(host.Batch) }

// restAfter returns the time from one step to the next, which shortens as more of them wait.
func restAfter(steps int, spreadOver time.Duration) time.Duration {
	return min(spreadOver/time.Duration(steps+1), longestRest)
}

// pack starts a step if there is one, and returns how long to rest.
func (p *Packer) pack() time.Duration {
	log, packing := p.Files.Log, p.packing()
	steps := log.Archive.Packable(packing)
	if steps == 0 {
		return 0
	}
	p.run(func() error { return log.Archive.Pack(packing, p.pace) })
	return restAfter(steps, p.SpreadOver)
}

func (p *Packer) packing() shardlog.Packing {
	retention := p.Defs.Retention()
	span := min(retention/segmentsInRetention, longestSegment)
	return shardlog.Packing{
		Before: p.Counters.Recomputed() + 1, Since: entry.Horizon(p.Time) - retention + 2*span,
		Size: p.SegmentSize(), Span: time.Duration(span) * time.Millisecond,
		Scrub: scrubOf(p.Files), Edit: entry.NewUnmarker(), EditedAge: p.MarkedFor,
	}
}

func (p *Packer) run(step func() error) {
	open := p.Files
	p.busy = true
	open.Jobs.Run(host.Batch, step, func(err error) {
		p.busy = false
		if err == nil {
			return
		}
		p.packAt = p.Host.Now() + restAfterFailure
		p.pruneAt = p.packAt
		if !errors.Is(err, syscall.ENOSPC) { // if that has stopped the log, its next append says so
			open.FailNow(files.LogFault, err)
		}
	})
}

// scrubOf takes out erased identifiers. So a sweep needn't search later segments for earlier erasures.
func scrubOf(open *files.Set) func() shardlog.Edit {
	return func() shardlog.Edit {
		erasures := open.Amended.Load()
		if erasures == nil {
			return nil
		}
		return func(e shardlog.Entry) []byte { return entry.Scrub(erasures, e) }
	}
}
