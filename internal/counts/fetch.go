package counts

import (
	"cmp"
	"errors"
	"time"

	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/host"
)

// keepFetchedFor is the least time that a fetched value waits for the read that asked for it.
const keepFetchedFor = time.Second

// A fetcher is the batch.Source of reads. It never waits: it gives vfs.ErrWouldBlock and starts a job instead.
// It keeps what the job read, because the cache may not.
type fetcher struct {
	store          *Store
	fresh, earlier map[event.Hash]*fetch
	running        int // jobs
	freshSince     time.Duration
	resolving      map[event.Hash]struct{} // the keys that have a resolveKey job
}

type fetch struct {
	done, found bool
	value       []byte
}

// Get implements batch.Source.
func (f *fetcher) Get(key event.Hash, buf []byte) (value []byte, found bool, err error) {
	if f.running > 0 { // spares the reads that wait from asking the disk again at each Progress
		if kept := f.fresh[key]; kept != nil && !kept.done {
			return nil, false, vfs.ErrWouldBlock
		}
	}
	if value, found, err = f.store.batch.GetCached(key, buf); err == nil || !errors.Is(err, vfs.ErrWouldBlock) {
		return value, found, err
	}
	kept := cmp.Or(f.fresh[key], f.earlier[key])
	if kept == nil {
		kept = f.start(key)
	}
	if !kept.done {
		return nil, false, vfs.ErrWouldBlock
	}
	return append(buf[:0], kept.value...), kept.found, nil
}

// Marker implements batch.Source.
func (f *fetcher) Marker() event.Marker { return f.store.cfg.Marker }

func (f *fetcher) start(key event.Hash) *fetch {
	s, kept := f.store, new(fetch)
	if now := s.cfg.Host.Now(); f.fresh == nil || now-f.freshSince > keepFetchedFor {
		f.earlier, f.fresh, f.freshSince = f.fresh, map[event.Hash]*fetch{}, now
	}
	f.fresh[key] = kept
	f.running++
	version := s.batch.Retain()
	s.cfg.Host.Go(host.Urgent, func() {
		value, found, err := version.Get(key, nil)
		version.Release()
		s.cfg.Lock.Lock()
		defer s.cfg.Lock.Unlock()
		*kept = fetch{true, found, value}
		f.running--
		if err != nil && !s.closed && (f.fresh[key] == kept || f.earlier[key] == kept) {
			f.forget()
			s.cfg.Failed(err)
			return
		}
		s.progress()
	})
	return kept
}

// forget drops what was fetched from a batch version that is no longer the current one.
func (f *fetcher) forget() { f.fresh, f.earlier = nil, nil }

// resolveLater starts a resolveKey job, unless the key has one.
func (f *fetcher) resolveLater(family *feature.Family, key event.Hash) {
	if _, running := f.resolving[key]; running {
		return
	}
	if f.resolving == nil {
		f.resolving = map[event.Hash]struct{}{}
	}
	f.resolving[key] = struct{}{}
	f.store.goLocked(host.Urgent, func() {
		f.store.resolveKey(family, key)
		delete(f.resolving, key)
		f.store.progress()
	})
}
