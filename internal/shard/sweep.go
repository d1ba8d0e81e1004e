package shard

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"example.com/velocity/internal/codec"
	"example.com/velocity/internal/counts"
	"example.com/velocity/internal/disk/shardlog"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/host"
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

// swept says that no file holds an identifier of so many tombstones in the entries up to an index.
type swept struct {
	tombstones int
	through    uint64
}

// A sweeper takes erased identifiers off a replica's disk. One sweep covers all the tombstones that it finds.
type sweeper struct {
	logged      int
	publishedAt time.Duration
	stainedAt   uint64 // the last entry that held an erased identifier when it was applied

	done, target swept
	recounted    int             // the tombstones that the views have been rebuilt for, unless done has more
	doubted      *event.Erasures // the others, or nil
	step         sweepStep
	busy         bool
	logFile      uint64 // the files before this one hold the target's entries
}

// unswept reports whether the files may hold an erased identifier. The views then differ from a recount of the log.
func (r *Replica) unswept() bool {
	return max(r.state.Tombstones.Index, r.sweep.stainedAt) > r.sweep.done.through
}

func (r *Replica) sweptPath() string { return filepath.Join(r.path(viewsFolder), sweptFile) }

// loadSwept comes before the views are opened. Entries now apply with fewer copies than a saved stream may have counted.
func (r *Replica) loadSwept(s *state) (done swept, _ error) {
	if s.Tombstones.Index == 0 {
		return done, nil
	}
	data, err := vfs.ReadChecked(r.FS, r.sweptPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, vfs.ErrDamaged) {
		return done, err
	}
	fields := codec.NewReader(data)
	done = swept{int(fields.Uvarint()), fields.Uvarint()}
	if done.through >= s.Tombstones.Index {
		return done, nil
	}
	return done, counts.RemoveSavedStream(r.FS, r.path(viewsFolder))
}

func (r *Replica) sweepIfDue() {
	s := r.sweep
	if s.doubted != nil && r.store != nil && !r.store.ExamineRest() && s.step == rebuildBatchView {
		return
	}
	if s.busy || !r.unswept() || !r.serving || r.damage.err != nil || r.defs == nil || r.saved < r.state.Tombstones.Index {
		return
	}
	switch files, erasures := r.storage, r.erasures; s.step {
	case flushLiveViews:
		s.target = swept{r.state.Tombstones.List.Len(), r.applied}
		fallthrough
	case reflushLiveViews:
		s.busy = true
		r.store.Recompute(func(err error) { s.endStep(err == nil) })
	case rebuildBatchView:
		s.busy = r.startLongJob(viewsFault, func() (err error) {
			if s.logFile, err = files.log.Roll(); err != nil {
				r.failFiles(files, logFault, err)
				return err
			}
			return files.store.Repair()
		}, s.endStep)
	case rewriteLogAndEnd:
		if s.recounted != s.target.tombstones {
			s.recounted = s.target.tombstones
			r.updateDoubts()
		}
		rewritten := false
		s.busy = r.startLongJob(logFault, func() (err error) {
			edit := func(e shardlog.Entry) []byte { return scrubEntry(erasures, e) }
			rewritten, err = files.log.Rewrite(s.logFile, edit, r.paceBatch)
			if !rewritten {
				return err
			}
			return r.recordSweep(s.target)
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

// recordSweep first removes the files that no step has replaced.
func (r *Replica) recordSweep(done swept) error {
	err := cmp.Or(counts.RemoveSavedStream(r.FS, r.path(viewsFolder)), r.FS.RemoveAll(r.path(setAsideFolder)),
		r.FS.SyncDir(r.path(logFolder)), r.FS.SyncDir(r.Dir))
	if err != nil {
		return err
	}
	return vfs.WriteAtomic(r.FS, r.sweptPath(), codec.AppendUvarints(nil, uint64(done.tombstones), done.through))
}

func (r *Replica) paceBatch() { r.Host.Pace(host.Batch) }

// startLongJob runs work that reads a whole log, unless another of the node's replicas is doing such work.
// It calls ended with the lock held, whatever has become of the replica's files.
func (r *Replica) startLongJob(kind fault, work func() error, ended func(ok bool)) (started bool) {
	if !r.LongJob.CompareAndSwap(false, true) {
		return false
	}
	files := r.storage
	files.jobs.Go(host.Batch, func() {
		err := work()
		r.LongJob.Store(false)
		if err != nil {
			r.failFiles(files, kind, err)
		}
		r.Lock()
		defer r.Unlock()
		ended(err == nil)
	})
	return true
}
