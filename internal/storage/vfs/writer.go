package vfs

import (
	"sync/atomic"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/thread"
)

// A Writer writes and syncs for a loop, which never waits for it. Both methods need the last write to have ended.
type Writer interface {
	// Write starts a write to a file from OpenDirect, and allocates nothing. p must not change until it has ended.
	Write(f File, p []byte, offset int64)
	Close()
}

// WriteSynced writes, and waits until that is durable.
func WriteSynced(f File, p []byte, offset int64) error {
	if _, err := f.WriteAt(p, offset); err != nil {
		return err
	}
	return f.Sync()
}

// A write goes from the loop to whatever may block, and back.
type write struct {
	file   File
	data   []byte
	offset int64
	err    error
	ended  host.Task
}

func newWrite(loop host.Loop, done func(error)) *write {
	w := &write{}
	w.ended = loop.NewTask(host.OnLoop, func() { done(w.err) })
	return w
}

func (w *write) set(f File, p []byte, offset int64) { w.file, w.data, w.offset = f, p, offset }

func (w *write) run() {
	w.err = WriteSynced(w.file, w.data, w.offset)
	w.ended.Wake()
}

// A jobWriter makes each write an Urgent job.
type jobWriter struct {
	write *write
	loop  host.Loop
	job   func()
}

// NewJobWriter returns a Writer that needs nothing but its host, so that a simulator decides when each write happens.
func NewJobWriter(loop host.Loop, done func(error)) Writer {
	write := newWrite(loop, done)
	return &jobWriter{write, loop, write.run}
}

func (w *jobWriter) Write(f File, p []byte, offset int64) {
	w.write.set(f, p, offset)
	w.loop.Go(host.Urgent, w.job)
}

func (*jobWriter) Close() {}

// A threadWriter has a thread of its own.
type threadWriter struct {
	write       *write
	bell        *thread.Bell
	due, closed atomic.Bool
}

func newThreadWriter(loop host.Loop, done func(error)) *threadWriter {
	w := &threadWriter{write: newWrite(loop, done), bell: thread.NewBell()}
	thread.Reserve(1)
	thread.Start("wal", thread.Prompt, w.run)
	return w
}

func (w *threadWriter) run() {
	defer thread.Reserve(-1)
	for {
		w.bell.Await(w.due.Load, func() {})
		if w.closed.Load() {
			return
		}
		w.due.Store(false)
		w.write.run()
	}
}

func (w *threadWriter) Write(f File, p []byte, offset int64) {
	w.write.set(f, p, offset)
	w.wake()
}

func (w *threadWriter) Close() {
	w.closed.Store(true)
	w.wake()
}

func (w *threadWriter) wake() {
	w.due.Store(true)
	w.bell.Ring()
}
