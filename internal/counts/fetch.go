package counts

import (
	"cmp"
	"errors"
	"time"

	"example.com/velocity/internal/counts/batch"
	"example.com/velocity/internal/disk/vfs"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/host"
)

// keepFetchedFor is the least time that a fetched value waits for the read that asked for it.
const keepFetchedFor = time.Second

// A fetcher is the batch.Source of reads. It never waits: it gives vfs.ErrWouldBlock and leaves the key to a job.
// That reads all the keys that are waiting side by side, because each Progress has every waiting request ask again.
// The fetcher keeps what the job read, because the cache may not.
type fetcher struct {
	store          *Store
	fresh, earlier map[event.Hash]*fetch
	waiting        []*fetch // for the job
	running        bool
	freshSince     time.Duration
	resolving      map[event.Hash]struct{} // the keys that have a resolveKey job
}

type fetch struct {
	key         event.Hash
	done, found bool
	value       []byte
}

// Get implements batch.Source.
func (f *fetcher) Get(key event.Hash, buf []byte) (value []byte, found bool, err error) {
	var kept *fetch
	if f.running { // spares the reads that ask again from going to the file again
		kept = f.fresh[key]
	}
	if kept == nil {
		if value, found, err = f.store.batch.GetCached(key, buf); err == nil || !errors.Is(err, vfs.ErrWouldBlock) {
			return value, found, err
		}
		if kept = cmp.Or(f.fresh[key], f.earlier[key]); kept == nil {
			kept = f.start(key)
		}
	}
	if !kept.done {
		return nil, false, vfs.ErrWouldBlock
	}
	return append(buf[:0], kept.value...), kept.found, nil
}

// Marker implements batch.Source.
func (f *fetcher) Marker() event.Marker { return f.store.cfg.Marker }

func (f *fetcher) start(key event.Hash) *fetch {
	s, kept := f.store, &fetch{key: key}
	if now := s.cfg.Host.Now(); f.fresh == nil || now-f.freshSince > keepFetchedFor {
		f.earlier, f.fresh, f.freshSince = f.fresh, map[event.Hash]*fetch{}, now
	}
	f.fresh[key], f.waiting = kept, append(f.waiting, kept)
	if !f.running {
		f.running = true
		s.goLocked(host.Urgent, f.run)
	}
	return kept
}

// run is the job. If it fails, or the batch version changes meanwhile, reads that ask again start their fetches anew.
func (f *fetcher) run() {
	s, fetches, version := f.store, f.waiting, f.store.batch.Retain()
	f.waiting = nil
	ok, err := s.attempt(func() error {
		defer version.Release()
		return fetchAll(version, fetches)
	})
	for _, kept := range fetches {
		kept.done = ok
	}
	if !ok {
		f.forget()
	}
	if err == nil {
		s.progress()
	}
	if f.running = len(f.waiting) > 0; f.running {
		s.goLocked(host.Urgent, f.run)
	}
}

func fetchAll(version *batch.Version, fetches []*fetch) (err error) {
	for i := 1; i < len(fetches); i++ {
		version.ReadSoon(fetches[i].key)
	}
	for i := 0; i < len(fetches) && err == nil; i++ {
		fetches[i].value, fetches[i].found, err = version.Get(fetches[i].key, nil)
	}
	return err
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
