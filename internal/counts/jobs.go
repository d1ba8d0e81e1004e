package counts

import "example.com/velocity/internal/host"

// A job holds the lock, except while it does slow work. The store may have changed, or closed, when it has it again.

// goLocked runs a job with the lock held, unless the store closes first.
func (s *Store) goLocked(priority host.Priority, job func()) { s.cfg.Host.Go(priority, s.locked(job)) }

// locked wraps f so that it runs with the lock held, and not at all once the store is closed.
func (s *Store) locked(f func()) func() {
	return func() {
		s.cfg.Lock.Lock()
		defer s.cfg.Lock.Unlock()
		if !s.closed {
			f()
		}
	}
}

func (s *Store) progress() {
	if !s.closed {
		s.cfg.Progress()
	}
}

// withLock runs f under the lock, for a caller that doesn't hold it.
func (s *Store) withLock(f func()) error {
	err := ErrClosed
	s.locked(func() {
		err = nil
		f()
	})()
	return err
}

func (s *Store) withoutLock(f func()) {
	s.cfg.Lock.Unlock()
	defer s.cfg.Lock.Lock()
	f()
}

// attempt runs slow work on the batch view without the lock, and reports its failure. If the store closed or a
// repair replaced the view meanwhile, the outcome no longer matters, and it returns false and no error.
func (s *Store) attempt(work func() error) (ok bool, err error) {
	view := s.view
	s.withoutLock(func() { err = work() })
	if s.closed || view != s.view {
		return false, nil
	}
	if err != nil {
		s.cfg.Failed(err)
	}
	return err == nil, err
}
