package node

import (
	"sync"
	"time"

	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/disk/wal"
	"example.com/velocity/internal/host"
)

// A sharedLog puts the write-ahead log behind a lock, for replicas' jobs, and gives each record a callback.
type sharedLog struct {
	mu      sync.Mutex
	log     *wal.Log
	synced  uint64
	waiting []waitingRecord // in order
	report  host.Task
}

type waitingRecord struct {
	end  uint64
	done func()
}

// A lockingLoop holds a lock whenever it runs the log's code.
type lockingLoop struct {
	host.Loop
	mu *sync.Mutex
}

func (l lockingLoop) locking(f func()) func() {
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		f()
	}
}

func (l lockingLoop) After(d time.Duration, f func()) { l.Loop.After(d, l.locking(f)) }

func (l lockingLoop) NewTask(thread int, run func()) host.Task {
	return l.Loop.NewTask(thread, l.locking(run))
}

// A lockingFS does the same for the ends of writes, whose Writer needs the loop as it is.
type lockingFS struct {
	vfs.FS
	loop lockingLoop
}

func (fs lockingFS) NewWriter(_ host.Loop, done func(error)) vfs.Writer {
	return fs.FS.NewWriter(fs.loop.Loop, func(err error) { fs.loop.locking(func() { done(err) })() })
}

func openSharedLog(config wal.Config, replay func(int, []byte)) (s *sharedLog, found wal.Recovery, err error) {
	s, synced := &sharedLog{}, config.Synced
	s.report = config.Host.NewTask(host.OnLoop, s.runCallbacks)
	loop := lockingLoop{config.Host, &s.mu}
	config.Host, config.FS = loop, lockingFS{config.FS, loop}
	config.Synced = func(pos uint64) {
		synced(pos)
		s.synced = pos
		s.report.Wake()
	}
	s.log, found, err = wal.Open(config, replay)
	s.synced = found.End
	return s, found, err
}

func (s *sharedLog) runCallbacks() {
	s.mu.Lock()
	count := 0
	for count < len(s.waiting) && s.waiting[count].end <= s.synced {
		count++
	}
	due := s.waiting[:count]
	s.waiting = s.waiting[count:]
	s.mu.Unlock()
	for _, record := range due {
		record.done()
	}
	clear(due)
}

// Append calls done, which may be nil, on the loop if the record and all before it become durable.
func (s *sharedLog) Append(record []byte, done func()) {
	defer s.lock()()
	if s.log.Err() != nil {
		return
	}
	if end := s.log.Append(record); done != nil {
		s.waiting = append(s.waiting, waitingRecord{end, done})
		if end <= s.synced {
			s.report.Wake()
		}
	}
}

func (s *sharedLog) lock() (unlock func()) {
	s.mu.Lock()
	return s.mu.Unlock
}

func (s *sharedLog) End() uint64                   { defer s.lock()(); return s.log.End() }
func (s *sharedLog) Release(pos uint64)            { defer s.lock()(); s.log.Release(pos) }
func (s *sharedLog) Backlog() (int, time.Duration) { defer s.lock()(); return s.log.Backlog() }
func (s *sharedLog) Size() int64                   { defer s.lock()(); return s.log.Size() }
func (s *sharedLog) Err() error                    { defer s.lock()(); return s.log.Err() }
func (s *sharedLog) Purge()                        { defer s.lock()(); s.log.Purge() }
func (s *sharedLog) Purged() bool                  { defer s.lock()(); return s.log.Purged() }

// Close calls done with the lock held.
func (s *sharedLog) Close(done func(error)) { defer s.lock()(); s.log.Close(done) }
