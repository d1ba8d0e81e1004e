package shard

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"
	"time"

	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/host"
	"example.com/velocity/internal/shard/consensus"
)

const maxReopenPause = 10 * time.Second

var (
	errDiverged   = fmt.Errorf("%w: the shard was resumed without this replica, whose log differs", vfs.ErrDamaged)
	errViewsAhead = fmt.Errorf("%w: the views are ahead of the log", vfs.ErrDamaged)
)

// A fault says where an error came from.
type fault int

const (
	passingFault fault = iota
	logFault
	viewsFault
)

// A repair is what must be done to the folders before they are opened again.
type repair struct {
	dropViews, setLogAside bool
	rebase                 *rebase
}

// lifecycle takes a replica from closed, through opening and replaying, to running, and back after a fault.
type lifecycle struct {
	stopped, opening, replaying bool

	opened     *consensus.Group // while the log is being replayed
	replayFrom uint64
	openedAt   time.Duration

	closed      *storage // until its jobs have ended
	latestJobs  *countedHost
	damage      logDamage
	repair      repair
	problem     error
	reopenAt    time.Duration
	reopenPause time.Duration
	setAside    bool // a damaged log is kept until the replica serves again
}

// fail takes the replica out of service. It keeps its pending rows, and opens its files again by itself.
func (r *Replica) fail(kind fault, err error) {
	if err != nil && !r.stopped {
		r.Log.Error("a replica is out of service, and will recover from its log or its peers", "error", err)
		r.problem = err
	}
	switch damaged := errors.Is(err, vfs.ErrDamaged); {
	case kind == viewsFault:
		r.repair.dropViews = r.repair.dropViews || damaged
	case kind == logFault && !errors.Is(err, syscall.ENOSPC) && err != nil:
		r.forgetProof() // whatever a failed sync left behind proves nothing
		r.repair.setLogAside = r.repair.setLogAside || damaged
	}
	if r.damage.err != nil {
		r.forgetProof()
		r.repair.setLogAside, r.damage = true, logDamage{}
	}
	if r.repair.setLogAside && !errors.Is(err, errDiverged) { // the resume itself gives up a log that differs
		r.acceptedWith = nil
	}
	r.close()
	now := r.Host.Now()
	if now-r.reopenAt > 2*maxReopenPause {
		r.reopenPause = 0
	}
	r.reopenAt = now + r.reopenPause
	r.reopenPause = min(2*r.reopenPause+TickEvery, maxReopenPause)
}

// failFiles is failInBackground for a job, whose files may have been closed meanwhile.
func (r *Replica) failFiles(files *storage, kind fault, err error) {
	r.Lock()
	defer r.Unlock()
	if r.storage == files {
		r.failInBackground(kind, err)
	}
}

func (r *Replica) close() {
	if group := cmp.Or(r.group, r.opened); group != nil {
		group.Stop()
	}
	if r.storage != nil {
		if r.store != nil {
			_ = r.store.Close() // the views can always be rebuilt
		}
		r.closed = r.storage
	}
	r.storage, r.group, r.opened, r.parked = nil, nil, nil, nil
	r.courier, r.ballots = courier{}, ballots{}
	r.prefetchable.Store(nil)
	r.ordering.dueAt = 0 // its timer does nothing while the replica is closed
	r.leaveSeat()
}

func (r *Replica) reopenIfDue() {
	if r.stopped || r.opening || r.storage != nil || r.Host.Now() < r.reopenAt || !r.quiet() {
		return
	}
	previous, due := r.closed, r.repair
	if due.setLogAside {
		r.pending.forgetApplied()
	}
	jobs := &countedHost{Host: r.Host}
	r.opening, r.latestJobs = true, jobs
	r.closed, r.repair = nil, repair{}
	jobs.Go(host.Urgent, func() { r.open(jobs, previous, due) })
}

func (r *Replica) quiet() bool { return r.latestJobs == nil || r.latestJobs.running.Load() == 0 }

func (r *Replica) repairFolders(repair repair) error {
	if repair.dropViews || repair.setLogAside || repair.rebase != nil {
		if err := r.FS.RemoveAll(r.path(viewsFolder)); err != nil {
			return err
		}
	}
	if repair.setLogAside {
		if err := r.FS.RemoveAll(r.path(setAsideFolder)); err != nil {
			return err
		}
		if err := r.FS.Rename(r.path(logFolder), r.path(setAsideFolder)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return r.FS.SyncDir(r.Dir)
}

func (r *Replica) discardSetAside() {
	if !r.setAside {
		return
	}
	r.setAside = false
	r.jobs.Go(host.Stream, func() {
		if err := cmp.Or(r.FS.RemoveAll(r.path(setAsideFolder)), r.FS.SyncDir(r.Dir)); err != nil {
			r.Log.Warn("can't remove a damaged log", "error", err)
		}
	})
}

// Stop takes the replica out of service for good. Call it until it reports that the files are closed.
func (r *Replica) Stop() (closed bool) {
	r.Lock()
	defer r.Unlock()
	if !r.stopped {
		r.stopped = true
		r.close()
	}
	if !r.quiet() {
		return false
	}
	if r.closed != nil {
		_ = r.closed.log.Close() // nothing in it is unsynced that anyone was told of
		r.closed = nil
	}
	return true
}

// Delete removes the files of a replica that Stop has closed. It blocks.
func (r *Replica) Delete() error {
	r.Witness.SetShard(r.witnessSlot(), 0, 0)
	return cmp.Or(r.FS.RemoveAll(r.Dir), r.FS.SyncDir(filepath.Dir(r.Dir)))
}
