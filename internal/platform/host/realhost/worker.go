package realhost

import "example.com/velocity/internal/platform/thread"

// A worker is a thread that runs tasks.
type worker struct {
	tasks   inbox
	bell    *thread.Bell
	stopped bool
	ended   <-chan struct{}
}

func startWorker() *worker {
	w := &worker{bell: thread.NewBell()}
	w.ended = thread.Start("worker", thread.Prompt, func() {
		for !w.stopped {
			w.bell.Await(w.tasks.filled)
			w.tasks.drain(runTask)
		}
	})
	return w
}

func (w *worker) newTask(run func()) *task { return newTask(&w.tasks, w.bell.Ring, run) }

func (w *worker) stop() {
	w.newTask(func() { w.stopped = true }).Wake()
	<-w.ended
}
