package erasure

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/disk/shardlog"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/host"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/replica/views"
)

// sweptFile records the last sweep. It is among the views, so that it goes whenever they or the log are replaced.
const sweptFile = "swept"

// A sweepStep is what a sweep does next. The replica serves throughout, and after a restart it begins again.
type sweepStep uint8

const (
	flushLiveViews   sweepStep = iota // recompute, which drops the live copies from before the tombstones
	rebuildBatchView                  // from the log, whose rows are scrubbed as they are read
	reflushLiveViews                  // drop what was deduplicated against the old batch view
	rewriteLogAndEnd                  // and record the sweep
)

// Swept says that no file holds an identifier of so many tombstones in the entries up to an index.
type Swept struct {
	tombstones int
	through    uint64
}

// A sweeper takes erased identifiers off a replica's disk. One sweep covers all the tombstones that it finds.
type sweeper struct {
	logged      int
	publishedAt time.Duration
	erasedAt    uint64 // the last entry that held an erased identifier when it was applied
	coverage    cluster.Coverage
	coverageOf  [3]uint64

	done, target Swept
	recounted    int             // the tombstones that the views have been rebuilt for, unless done has more
	flagged      *event.Erasures // the others, or nil
	step         sweepStep
	busy         bool
	logFile      uint64 // the files before this one hold the target's entries
}

// Unswept reports whether the files may hold an erased identifier. The views then differ from a recount of the log.
func (r *Eraser) Unswept() bool {
	return max(r.state.Index, r.sweep.erasedAt) > r.sweep.done.through
}

func sweptPath(open *files.Set) string { return filepath.Join(open.Path(files.ViewsFolder), sweptFile) }

// LoadSwept reads the record of the last sweep, before the views are opened. It blocks. If the record is outdated, entries
// now apply with fewer copies than the views' provisional counts may have.
func LoadSwept(open *files.Set, s State) (last Swept, outdated bool, _ error) {
	if s.Index == 0 {
		return last, false, nil
	}
	data, err := vfs.ReadChecked(open.FS, sweptPath(open))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, vfs.ErrDamaged) {
		return last, false, err
	}
	fields := codec.NewReader(data)
	last = Swept{int(fields.Uvarint()), fields.Uvarint()}
	return last, last.through < s.Index, nil
}

func (r *Eraser) sweepIfDue(logDamaged bool) {
	s := r.sweep
	if s.flagged != nil && r.Views != nil && !r.Views.FlaggedAll() && s.step == rebuildBatchView {
		return
	}
	if s.busy || !r.Unswept() || !r.member.Serving() || logDamaged || r.Defs == nil || r.Saved < r.state.Index {
		return
	}
	switch open, counted, erasures := r.Files, r.Views, r.Erasures; s.step {
	case flushLiveViews:
		s.target = Swept{r.state.List.Len(), r.Applied}
		fallthrough
	case reflushLiveViews:
		s.busy = true
		r.Views.Recompute(func(err error) { s.endStep(err == nil) })
	case rebuildBatchView:
		var logFile uint64
		s.busy = open.RunLong(files.ViewsFault, func() (err error) {
			if logFile, err = open.Log.Roll(); err != nil {
				return entry.AsLogError(err)
			}
			return counted.Repair()
		}, func(ok bool) {
			s.logFile = logFile
			s.endStep(ok)
		})
	case rewriteLogAndEnd:
		if s.recounted != s.target.tombstones {
			s.recounted = s.target.tombstones
			r.flagErasures()
		}
		rewritten, logFile, target := false, s.logFile, s.target
		s.busy = open.RunLong(files.LogFault, func() (err error) {
			edit := func(e shardlog.Entry) []byte { return entry.Scrub(erasures, e) }
			rewritten, err = open.Log.Rewrite(logFile, edit, func() { open.Host.Pace(host.Batch) })
			if !rewritten {
				return err
			}
			return recordSweep(open, counted, target)
		}, func(ok bool) {
			s.busy = false
			if ok && rewritten {
				s.done, s.step = s.target, flushLiveViews
				r.Log.Debug("swept the erased identifiers from a replica", "erasures", s.done.tombstones)
			}
		})
	}
}

func (s *sweeper) endStep(ok bool) {
	s.busy = false
	if ok {
		s.step++
	}
}

// recordSweep first removes the files that no step has replaced. It blocks.
func recordSweep(open *files.Set, counted views.Blocking, done Swept) error {
	err := cmp.Or(counted.DropProvisional(), open.FS.RemoveAll(open.Path(files.SetAsideFolder)),
		open.FS.SyncDir(open.Path(files.LogFolder)), open.FS.SyncDir(open.Dir))
	if err != nil {
		return err
	}
	return vfs.WriteAtomic(open.FS, sweptPath(open), codec.AppendUvarints(nil, uint64(done.tombstones), done.through))
}
