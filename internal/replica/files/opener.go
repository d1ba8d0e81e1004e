package files

import (
	"path/filepath"
	"slices"
	"time"

	"example.com/velocity/internal/counters/runs"
	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/entry/columns"
	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/storage/tombstones"
	"example.com/velocity/internal/storage/vfs"
)

const (
	tombstonesFile = "tombstones"
	sealAfter      = 5 * time.Minute

	reopenPauseStep = 50 * time.Millisecond
	maxReopenPause  = 10 * time.Second
)

// An Opener has at most one Set open at a time. After a fault it opens the next, with ever longer pauses.
type Opener struct {
	Config
	// Repair is carried out by the next opening that gets so far.
	Repair Repair
	// FilterRoom is that of the next opening's runs.
	FilterRoom int64

	latest           *Set
	opening, stopped bool
	reopenAt         time.Duration
	reopenPause      time.Duration
	setAside         bool
}

// Due reports that no files are open or in use, and that it is time to try again.
func (o *Opener) Due() bool {
	return !o.stopped && !o.opening && (o.latest == nil || o.latest.closed) && o.quiet() && o.Host.Now() >= o.reopenAt
}

func (o *Opener) quiet() bool {
	s := o.latest
	return s == nil || s.Jobs.running.Load() == 0 && s.Runs.Files() == 0 && (s.Busy == nil || !s.Busy())
}

// Open starts a job that repairs the folders, opens the log, and calls load for the rest. Then done is called on the loop.
// After an error, or if the opener has been stopped, done must call Close.
func (o *Opener) Open(m *cluster.Map, load func(*Set) (Fault, error), done func(*Set, Fault, error)) {
	previous, repair := o.latest, o.Repair
	s := &Set{Config: &o.Config, Jobs: Jobs{Loop: o.Host}, labelledFor: m.ID}
	s.Runs = &runs.Folder{FS: o.FS, Paced: o.Scheduled, Dir: o.RunsPath(), Host: o.Host, Space: o.Space}
	s.Runs.Filters.Set(o.FilterRoom)
	s.Reader.Failed = func(err error) { s.Fail(LogFault, err) }
	s.Closed = make(chan struct{})
	o.latest, o.opening, o.Repair = s, true, Repair{}
	var kind Fault
	var repaired, setAside bool
	s.Jobs.Run(host.Urgent, func() (err error) {
		previous.closeLog()
		if !repair.SetLogAside && s.hasWrongLog() {
			kind = LogFault
			return errNotedWrong
		}
		if err := s.FS.MkdirAll(s.Dir); err != nil {
			return err
		}
		if err := s.repairFolders(repair); err != nil {
			return err
		}
		repaired = true
		if setAside, kind, err = s.openLog(m, repair); err == nil {
			kind, err = load(s)
		}
		if err == nil {
			kind, err = PassingFault, s.labelLog(m)
		}
		return err
	}, func(err error) {
		if o.opening, s.opened = false, true; err == nil {
			o.setAside = setAside
		} else if !repaired {
			o.Repair.putBack(repair)
		}
		done(s, kind, err)
	})
}

func (s *Set) closeLog() {
	if s != nil && s.Log != nil {
		_ = s.Log.Close() // nothing in it is unsynced that anyone was told of
	}
}

func (s *Set) openLog(m *cluster.Map, repair Repair) (setAside bool, _ Fault, _ error) {
	if err := s.checkLogLabel(m); err != nil {
		return false, PassingFault, err
	}
	if err := s.labelViews(m); err != nil {
		return false, ViewsFault, err
	}
	names, err := s.FS.List(s.Dir)
	if err != nil {
		return false, PassingFault, err
	}
	s.Log, err = shardlog.Open(s.FS, s.Path(LogFolder), shardlog.Options{
		FileSize: s.LogFile, SealAfter: sealAfter, Scheduled: s.Scheduled, Codec: columns.New(s.Hasher), Share: s.share, FreeLater: true,
		KeepsWaste: s.KeepsWaste, ShortOfRoom: func() bool { return !s.Space.Ample() }, TimeOf: entry.TimeOf,
	})
	s.Tombstones = TombstonesOfLog(s.FS, s.Path(LogFolder))
	if err == nil && repair.Rebase != nil {
		err = repair.Rebase.reset(s.Log, &s.Tombstones)
	} else if err == nil && repair.Copy != nil {
		err = s.install(repair.Copy, m)
	}
	return slices.Contains(names, string(SetAsideFolder)), LogFault, err
}

// Close gives up the open files. They are closed once their jobs have ended.
func (o *Opener) Close() {
	if s := o.latest; s != nil && !s.closed {
		s.closed = true
		close(s.Closed)
	}
}

// Pause puts off the next opening, by more if faults keep coming.
func (o *Opener) Pause() {
	now := o.Host.Now()
	if now-o.reopenAt > 2*maxReopenPause {
		o.reopenPause = 0
	}
	o.reopenAt = now + o.reopenPause
	o.reopenPause = min(2*o.reopenPause+reopenPauseStep, maxReopenPause)
}

// HasSetAside reports that the replica has given up a log, and hasn't served since.
func (o *Opener) HasSetAside() bool { return o.setAside }

// DiscardSetAside removes that log, once the replica serves again.
func (o *Opener) DiscardSetAside() {
	if !o.setAside {
		return
	}
	o.setAside = false
	s := o.latest
	s.Jobs.Go(host.Stream, func() {
		if _, err := s.RemoveLeftovers(); err != nil {
			s.Logger.Warn("can't remove a damaged log", "error", err)
		}
	})
}

// Stop follows Close, and ends the openings for good. Call it until it reports that the files are closed.
func (o *Opener) Stop() (closed bool) {
	o.stopped = true
	if !o.quiet() {
		return false
	}
	o.latest.closeLog()
	o.latest = nil
	return true
}

// share is that of the log's options. Three threads unpack about as fast as one can use the rows.
func (s *Set) share(tasks int, do func(task int)) {
	threads := 3
	if s.Host.Busy() {
		threads = 1
	}
	s.Host.Share(host.Stream, threads, tasks, func(thread, task int) {
		do(task)
		if thread > 0 {
			s.Host.Pace(host.Stream)
		}
	})
}

// TombstonesOfLog returns their file in a log's folder.
func TombstonesOfLog(files vfs.FS, dir string) tombstones.File {
	return tombstones.File{FS: files, Path: filepath.Join(dir, tombstonesFile)}
}
