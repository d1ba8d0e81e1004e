package erasure

import (
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/entry/columns"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/storage/space"
	"example.com/velocity/internal/storage/vfs"
)

// A sweep may write much of the log again, and all the runs. So the next begins no sooner after it than the log would take at restRate,
// and the erasures that come meanwhile share it.
const (
	restRate    = 100 << 20 // bytes a second
	longestRest = 12 * time.Hour
)

// recordAgainAfter is for a sweep that ends while a folder can't be removed.
const recordAgainAfter = 10 * time.Second

// A sweepStep is what a sweep does next. The replica serves throughout, and after a restart it begins again.
type sweepStep uint8

const (
	rollLog    sweepStep = iota // so that the entries up to the target are in full files
	rewriteLog                  // where its index names the identifiers. The counters purge their runs meanwhile
	awaitRuns                   // and record the sweep
)

// Swept says that no file holds an identifier of so many tombstones in the entries up to an index.
type Swept struct {
	tombstones int
	through    uint64
}

// A sweeper takes erased identifiers off a replica's disk. One sweep covers all the tombstones that the counters have been amended for.
// It leaves the identifiers of later ones, since their own amendment finds its rows by them.
type sweeper struct {
	done, target Swept
	step         sweepStep
	busy         bool
	claim        files.Claim
	restsUntil   time.Duration
	beganAt      time.Duration
	hurriedFor   int
	rewriting    *shardlog.Rewriting
}

// unswept reports whether the files may hold an erased identifier.
func (r *Eraser) unswept() bool {
	return r.state.Index != 0 && r.sweep.done.tombstones < r.state.sequence.Len() || r.state.Returned > r.sweep.done.through
}

// Hurry has the tombstones that the map has now swept without a rest.
func (r *Eraser) Hurry() { r.sweep.hurriedFor = r.Node.Map().Erased.Count }

func sweptPath(open *files.Set) string {
	return filepath.Join(open.Path(files.ViewsFolder), files.SweptFile)
}

// LoadSwept reads the record of the last sweep, and blocks.
func LoadSwept(open *files.Set, s State) (last Swept, _ error) {
	if s.Index == 0 {
		return last, nil
	}
	data, err := vfs.ReadChecked(open.FS, sweptPath(open))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, vfs.ErrDamaged) {
		return last, err
	}
	return decodeSwept(data), nil
}

// decodeSwept takes no data for no sweep.
func decodeSwept(data []byte) Swept {
	fields := codec.NewReader(data)
	return Swept{int(fields.Uvarint()), fields.Uvarint()}
}

func (r *Eraser) sweepIfDue() {
	s := r.sweep
	switch {
	case s.busy || !r.unswept() || !r.member.Serving():
	case s.step == rollLog:
		rested := r.Host.Now() >= s.restsUntil || s.done.tombstones < s.hurriedFor
		scrubbed := r.Files.Amended.Load().Through()
		if rested && (scrubbed == r.state.sequence.Len() || scrubbed > s.done.tombstones) && r.Files.Space.Fits(0, space.Floor) {
			r.beginSweep()
		}
	case s.step == rewriteLog:
		if r.Files.Space.Fits(r.Files.Log.Archive.LargestSegment(), space.Floor) { // the floor has room for any other file
			r.rewriteLog()
		}
	case r.Counters.Purged() && r.Host.Now() >= s.restsUntil && r.Raft.Forget(s.target.through):
		r.endSweep()
	}
}

func (r *Eraser) beginSweep() {
	s, open := r.sweep, r.Files
	s.beganAt = r.Host.Now()
	erasures := open.Amended.Load()
	target := Swept{erasures.Through(), r.Applied}
	s.target = target
	marks := erasures.From(s.done.tombstones).MarksIn(r.Defs.Identifiers())
	rewriting := &shardlog.Rewriting{Edit: func(e shardlog.Entry) []byte { return entry.Scrub(erasures, e) }}
	s.busy = open.RunLong(&s.claim, files.LogFault, func() (err error) {
		rewriting.Keys = files.KeysOf(marks)
		if rewriting.Keys != nil {
			rewriting.Keys = append(rewriting.Keys, columns.ChecksumKey)
		}
		rewriting.Before, err = open.Log.Roll()
		return err
	}, func(ok bool) {
		s.busy = false
		if !ok || r.Files != open {
			return
		}
		s.rewriting, s.step, s.restsUntil = rewriting, rewriteLog, 0
		if target.tombstones > s.done.tombstones {
			r.Counters.Purge()
		}
	})
}

func (r *Eraser) rewriteLog() {
	s, open, rewritten := r.sweep, r.Files, false
	s.busy = open.RunLong(&s.claim, files.LogFault, func() (err error) {
		rewritten, err = open.Log.Archive.Rewrite(s.rewriting, func() { open.Host.Pace(host.Batch) })
		return err
	}, func(ok bool) {
		s.busy = false
		if ok && rewritten {
			s.rewriting, s.step = nil, awaitRuns
		}
	})
}

func (r *Eraser) endSweep() {
	s, open, target := r.sweep, r.Files, r.sweep.target
	next := s.beganAt + min(time.Duration(open.Log.Size()/restRate)*time.Second, longestRest)
	recorded := false
	s.busy = open.RunLong(&s.claim, files.LogFault, func() (err error) {
		recorded, err = recordSweep(open, target)
		return err
	}, func(ok bool) {
		s.busy, s.restsUntil = false, r.Host.Now()+recordAgainAfter
		if ok && recorded {
			s.done, s.step, s.restsUntil = target, rollLog, next
			r.Log.Debug("swept the erased identifiers from a replica", "erasures", target.tombstones)
		}
	})
}

// recordSweep first removes the files that no step has replaced. It blocks.
func recordSweep(open *files.Set, done Swept) (recorded bool, _ error) {
	gone, err := open.RemoveLeftovers()
	if err == nil {
		err = open.FS.SyncDir(open.Path(files.LogFolder))
	}
	if err == nil {
		err = open.FS.SyncDir(open.RunsPath())
	}
	if err != nil || !gone {
		return false, err
	}
	return true, vfs.WriteAtomic(open.FS, sweptPath(open), done.encode())
}

func (s Swept) encode() []byte { return codec.AppendUvarints(nil, uint64(s.tombstones), s.through) }

// SweptRecord returns what the record of the last sweep says, or nil if an entry has brought an identifier back since.
func (r *Eraser) SweptRecord() []byte {
	if r.state.Returned > r.sweep.done.through {
		return nil
	}
	return r.sweep.done.encode()
}
