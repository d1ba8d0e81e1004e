package shard

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"example.com/velocity/internal/cluster"
	"example.com/velocity/internal/counts"
	"example.com/velocity/internal/disk/owner"
	"example.com/velocity/internal/disk/shardlog"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/host"
	"example.com/velocity/internal/shard/consensus"
)

// The folders of a replica.
const (
	logFolder      = "log"
	viewsFolder    = "views"
	setAsideFolder = "log.set-aside"
)

const (
	noIndex        = math.MaxUint64
	defaultLogTail = 1 << 20
	sealAfter      = 5 * time.Minute
)

// storage is a replica's open files.
type storage struct {
	jobs     *countedHost
	log      *shardlog.Log
	store    *counts.Store                  // nil on the control shard
	erasures atomic.Pointer[event.Erasures] // the replica's, for jobs
	// logFailed reports an error in reading the log. It takes the replica's lock.
	logFailed func(error)
	// claimedFor is the cluster id that the folders were last checked against.
	claimedFor string
}

// countedHost counts the jobs that may be using a replica's files, which are closed only when there are none.
type countedHost struct {
	host.Host
	running atomic.Int64
}

func (h *countedHost) Go(p host.Priority, f func()) {
	h.running.Add(1)
	h.Host.Go(p, func() {
		defer h.running.Add(-1)
		f()
	})
}

// rows visits the rows of the committed entries in a range, as far as they haven't expired. It blocks.
func (s *storage) rows(from, to uint64, visit func(index uint64, row *event.Row) error) error {
	var visitErr error
	for from = max(from, s.log.First()); from <= to; from = max(from, s.log.First()) {
		err := s.log.Scan(from, to, func(stored shardlog.Entry) error {
			entry, err := consensus.DecodeEntry(stored)
			if erasures := s.erasures.Load(); err == nil && entry.Change == nil {
				_, err = eachRow(entry.Data, func(row *event.Row) error {
					if erasures != nil {
						erasures.Scrub(&row.Event)
					}
					visitErr = visit(entry.Index, row)
					return visitErr
				})
			}
			from = stored.Index + 1
			return err
		})
		if errors.Is(err, shardlog.ErrExpired) {
			continue
		}
		if err != nil && visitErr == nil {
			err = logError{err}
			s.logFailed(err)
		}
		return err
	}
	return nil
}

// Start opens the replica's files in the background.
func (r *Replica) Start() {
	r.Lock()
	defer r.Unlock()
	r.reopenIfDue()
}

// open runs as a job, after the previous files have gone quiet.
func (r *Replica) open(jobs *countedHost, previous *storage, repair repair) {
	if previous != nil {
		_ = previous.log.Close() // nothing in it is unsynced that anyone was told of
	}
	files := &storage{jobs: jobs}
	files.logFailed = func(err error) { r.failFiles(files, logFault, err) }
	opened, kind, err := r.openFiles(files, repair)

	r.Lock()
	defer r.Unlock()
	r.opening = false
	if files.log != nil {
		r.storage = files
		r.prefetchable.Store(files.store)
	}
	if err == nil && !r.stopped {
		r.setAside, r.state, r.stateChanged, r.opened = opened.setAside, opened.state, false, opened.group
		r.sweep = &sweeper{done: opened.swept}
		r.adoptTombstones()
		err, kind = r.adoptDocument(), passingFault
	}
	if err != nil || r.stopped {
		r.fail(kind, err)
		return
	}
	saved := files.log.State()
	r.saved, r.savedID, r.applied = saved.Commit, saved.RaftID, saved.Commit
	if files.store != nil {
		r.applied = max(files.store.Position(), files.log.First()-1)
	}
	r.replayFrom = max(min(r.replayFrom, r.applied+1), files.log.First())
	r.resumeReplay()
}

type openedFiles struct {
	state    state
	group    *consensus.Group
	setAside bool
	swept    swept
}

func (r *Replica) openFiles(files *storage, repair repair) (opened openedFiles, _ fault, err error) {
	if err := cmp.Or(r.FS.MkdirAll(r.Dir), r.repairFolders(repair)); err != nil {
		return opened, passingFault, err
	}
	m := r.Node.Map()
	files.claimedFor = m.ID
	if kind, err := r.claimFolders(m); err != nil {
		return opened, kind, err
	}
	names, err := r.FS.List(r.Dir)
	if err != nil {
		return opened, passingFault, err
	}
	opened.setAside = slices.Contains(names, setAsideFolder)
	options := shardlog.Options{FileSize: r.Sizes.LogFile, SealAfter: sealAfter}
	if files.log, err = shardlog.Open(r.FS, r.path(logFolder), options); err != nil {
		return opened, logFault, err
	}
	if repair.rebase != nil {
		if err := repair.rebase.reset(files.log); err != nil {
			return opened, logFault, err
		}
	}
	saved := files.log.State()
	if opened.state, err = decodeState(saved.Meta, saved.Time); err != nil {
		return opened, logFault, err
	}
	opened.group, err = consensus.Open(consensus.Config{
		Pacer: r.Pacer, Host: files.jobs, Lock: r, Log: files.log, Machine: &machine{Replica: r},
		KeepBytes: cmp.Or(r.Sizes.LogTail, defaultLogTail),
	})
	if err != nil || r.Shard == cluster.Control {
		return opened, logFault, err
	}
	if opened.swept, err = r.loadSwept(&opened.state); err != nil {
		return opened, viewsFault, err
	}
	return opened, viewsFault, r.openViews(files, &opened.state)
}

// claimFolders checks that the log and the views are this replica's. Another's views are rebuilt, as if they were damaged.
// Another's log may be its only copy, so it is left alone, and the replica stays closed.
func (r *Replica) claimFolders(m *cluster.Map) (fault, error) {
	claim := func(folder string) error {
		return owner.NewLabel(m, r.Self, fmt.Sprintf("shard %d's %s", r.Shard, folder)).Claim(r.FS, r.path(folder))
	}
	if err := claim(logFolder); err != nil || r.Shard == cluster.Control {
		return passingFault, err
	}
	err := claim(viewsFolder)
	if errors.Is(err, owner.ErrForeign) {
		err = fmt.Errorf("%w: %w", vfs.ErrDamaged, err)
	}
	return viewsFault, err
}

// reclaimIfDue claims the folders again if they were opened before the node knew its cluster's id.
func (r *Replica) reclaimIfDue() {
	files, m := r.storage, r.Node.Map()
	if files == nil || files.claimedFor == m.ID {
		return
	}
	files.claimedFor = m.ID
	files.jobs.Go(host.Urgent, func() {
		if kind, err := r.claimFolders(m); err != nil {
			r.failFiles(files, kind, err)
		}
	})
}

func (r *Replica) openViews(files *storage, s *state) (err error) {
	defs, err := r.Node.Definitions(s.Document)
	if err != nil {
		return err
	}
	files.store, err = counts.Open(counts.Config{
		FS: r.FS, Dir: r.path(viewsFolder), Host: files.jobs, Lock: r, Budget: r.Budget, Tuning: r.Sizes.Counts, Marker: r.Marker,
		Defs: cmp.Or(defs, r.Node.Map().Features), Rows: files.rows, RecomputeEvery: r.RecomputeEvery,
		Progress: r.countsProgressed,
		// A read can fail in the middle of a batch, whose other keys still need the files.
		Failed: func(err error) { r.later(func() { r.failFiles(files, viewsFault, err) }) },
	})
	if err == nil && files.store.Position() > files.log.State().Commit {
		return errViewsAhead
	}
	return err
}

func (r *Replica) path(folder string) string { return filepath.Join(r.Dir, folder) }

func (r *Replica) countsProgressed() {
	if r.group != nil {
		r.group.Resume()
		r.answerParked()
	} else if r.opened != nil {
		r.resumeReplay()
	}
}
