// Package files opens a replica's folders, repairs them after a fault, and reads the saved log back.
//
// A replica has its shard's log, and its views, which are the counts that are made from that log. An [Opener] opens both as
// one [Set]. After a fault the replica closes its Set, names a [Repair], and the Opener carries that out before it opens the
// next.
//
// # Invariants
//
//  1. Files are closed only once no job may be using them.
//  2. What a process has found wrong outlasts it, as a note on the disk and in the witness. So a restart doesn't trust those
//     files again (repair.go).
//  3. A repair may be repeated after a failure at any step.
//  4. Runs are used only with the log that they were counted from (opening.go).
//  5. A log of events that a replica gives up isn't just deleted. The node keeps it until its events are known to be on a majority
//     (kept.go).
package files

import (
	"log/slog"
	"path/filepath"
	"sync/atomic"

	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/counters/tiers"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/storage/space"
	"example.com/velocity/internal/storage/tombstones"
	"example.com/velocity/internal/storage/vfs"
	"example.com/velocity/internal/storage/witness"
)

// A Folder is one of those in a replica's own.
type Folder string

// The folders.
const (
	LogFolder      Folder = "log"
	ViewsFolder    Folder = "views"
	CopyFolder     Folder = "copy"          // a peer's files, until they are all there
	SetAsideFolder Folder = "log.set-aside" // empty in place of a kept log, or the control shard's damaged one, until the replica serves again
)

// A Fault says where an error came from.
type Fault int

// The faults.
const (
	PassingFault Fault = iota
	LogFault
	ViewsFault
	// ResidentsFault is one of the records in memory, which opening the files again drops.
	ResidentsFault
)

// OfCounts reports a fault that leaves the log sound, so that the replica can still store events.
func (f Fault) OfCounts() bool { return f == ViewsFault || f == ResidentsFault }

// Config says where a replica's files are.
type Config struct {
	Shard     cluster.ShardID
	Self      cluster.NodeID
	Host      host.Loop
	FS        vfs.FS
	Scheduled func(host.Priority) vfs.FS // FS, through the node's scheduler
	Dir       string
	Hasher    *event.Hasher
	Kept      *Kept // the node's
	Space     *space.Gauge
	LogFile   int64  // the size of one of the log's files
	LongJob   *Lease // the node's
	Logger    *slog.Logger
	// KeepsWaste is that of the log's options.
	KeepsWaste bool
	// Findings, in the node's witness, stand in for notes that the disk hasn't taken.
	Findings witness.Findings
	// Failed reports, on the loop, a fault that a job has met in the files that are open.
	Failed func(Fault, error)
}

// Path returns where a folder is.
func (c *Config) Path(folder Folder) string { return filepath.Join(c.Dir, string(folder)) }

// RunsPath returns the folder of the counters' runs.
func (c *Config) RunsPath() string { return filepath.Join(c.Path(ViewsFolder), runsFolder) }

// Jobs is a host that counts its jobs, so that files are closed only when none may be using them.
type Jobs struct {
	host.Loop
	running atomic.Int64
}

// Go implements host.Host.
func (j *Jobs) Go(p host.Priority, f func()) {
	release := j.Hold()
	j.Loop.Go(p, func() {
		defer release()
		f()
	})
}

// Run does work in a job, and calls then on the loop, whatever has become of the files.
func (j *Jobs) Run(p host.Priority, work func() error, then func(error)) {
	release := j.Hold()
	j.Loop.Go(p, func() {
		err := work()
		j.After(0, func() {
			release()
			then(err)
		})
	})
}

// Hold counts as a job until release is called, from any thread.
func (j *Jobs) Hold() (release func()) {
	j.running.Add(1)
	return func() { j.running.Add(-1) }
}

// A Set is a replica's files from one opening until they are closed. Jobs may use it, but for FailNow, RunLong and RelabelIfDue.
type Set struct {
	*Config
	entry.Reader
	Jobs Jobs
	Runs *runs.Folder
	IDs  *tiers.Folder // nil until OpenRuns
	// Tombstones has those that the log's state lacks. Whoever saves that may use it.
	Tombstones tombstones.File
	// Amended are the erasures that the runs no longer need to find in the log, or nil.
	Amended atomic.Pointer[event.Erasures]
	// Audits are those that are under way, on the loop.
	Audits Audits
	// Busy, if set, reports that something besides Jobs and Runs may still use the files.
	Busy func() bool
	// WasLabelled says that the log's folder named its cluster before this opening.
	WasLabelled bool

	recent         recentKeys
	opened, closed bool
	labelledFor    string // the cluster id that the folders were last checked against
}

// Fail reports a fault from a job.
func (s *Set) Fail(kind Fault, err error) { s.Host.After(0, func() { s.FailNow(kind, err) }) }

// FailNow reports a fault on the loop, if the files are in use.
func (s *Set) FailNow(kind Fault, err error) {
	if s.opened && !s.closed {
		s.Config.Failed(kind, err)
	}
}

// RunLong runs work that reads much of the log, if the claim gets the node's lease.
// Its error is a fault of the given kind.
func (s *Set) RunLong(claim *Claim, kind Fault, work func() error, ended func(ok bool)) (started bool) {
	release, ok := s.LongJob.Take(s.Host, claim)
	if !ok {
		return false
	}
	s.Jobs.Run(host.Batch, work, func(err error) {
		release()
		if err != nil {
			s.FailNow(kind, err)
		}
		ended(err == nil)
	})
	return true
}
