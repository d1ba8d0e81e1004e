package realhost

import (
	"sync/atomic"

	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/thread"
)

const (
	coresPerFront   = 3
	mostFronts      = 8
	frontsPerHelper = 2
)

// Fronts are the threads that serve callers' connections. They share one clock.
type Fronts struct {
	threads []*Thread
	helpers []*helper
	turn    atomic.Uint32
}

// StartFronts starts as many as suit the process's cores.
func StartFronts() (*Fronts, error) {
	return startFronts(min(max(thread.Cores()/coresPerFront, 1), mostFronts))
}

func startFronts(count int) (*Fronts, error) {
	f, clock := new(Fronts), New()
	bells := make([]*thread.Bell, max(count/frontsPerHelper, 1))
	for i := range count / frontsPerHelper {
		bells[i] = thread.NewBell()
	}
	for i := range count {
		t, err := startThread("front", clock, bells[i%len(bells)])
		if err != nil {
			f.Close()
			return nil, err
		}
		f.threads = append(f.threads, t)
	}
	for _, bell := range bells[:count/frontsPerHelper] {
		f.helpers = append(f.helpers, startHelper(bell, f.threads))
	}
	return f, nil
}

// All returns the threads.
func (f *Fronts) All() (threads []host.Rounds) {
	for _, t := range f.threads {
		threads = append(threads, t)
	}
	return threads
}

// Next returns the thread for a new connection.
func (f *Fronts) Next() host.Rounds { return f.threads[f.turn.Add(1)%uint32(len(f.threads))] }

// Close ends the threads. Their connections must be closed first.
func (f *Fronts) Close() {
	for _, t := range f.threads {
		t.Close()
	}
	for _, h := range f.helpers {
		h.stop()
	}
}
