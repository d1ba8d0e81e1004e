package counts

import (
	"example.com/velocity/internal/counts/batch"
	"example.com/velocity/internal/counts/inline"
	"example.com/velocity/internal/counts/tally"
	"example.com/velocity/internal/event"
	"example.com/velocity/internal/feature"
	"example.com/velocity/internal/host"
	"example.com/velocity/internal/machine/prefetch"
)

// backlogStep is how many unresolved copies a job takes on between two holds of the lock.
const backlogStep = 32

// A liveKey is where a key is in each generation, if it is. It is valid while the lock is held.
type liveKey struct {
	family *feature.Family
	refs   [2]inline.KeyRef
}

func (k *liveKey) absent() bool { return k.refs[0]|k.refs[1] == 0 }

func (s *Store) findLive(family *feature.Family, key event.Hash) liveKey {
	live := liveKey{family: family}
	for i, g := range s.generations {
		live.refs[i] = g.inline.Find(key)
	}
	return live
}

func (s *Store) busy(live *liveKey) bool {
	for i, k := range live.refs {
		if k != 0 && s.generations[i].inline.Busy(k) != 0 {
			return true
		}
	}
	return false
}

// oldestUnresolved returns a key's next copy to resolve and the number of its generation, or -1.
func (s *Store) oldestUnresolved(live *liveKey) (int, inline.CopyRef) {
	for i, k := range live.refs {
		if k == 0 {
			continue
		}
		if c := s.generations[i].inline.Unresolved(k); c != 0 {
			return i, c
		}
	}
	return -1, 0
}

// observeLive adds what the key's resolved live copies mean for a fact to its prior. It appends those of its id to dst.
func (s *Store) observeLive(dst []tally.Copy, live *liveKey, fact *feature.Fact, prior *tally.Prior) []tally.Copy {
	for i, k := range live.refs {
		if k == 0 {
			continue
		}
		g := s.generations[i].inline
		dst = g.AppendCopies(dst, k, fact.ID)
		for m := fact.Counts; m != 0; m &= m - 1 {
			if f := tally.First(live.family, m); f.Kind == feature.Distinct {
				prior.Latest[f.Bit] = max(prior.Latest[f.Bit], g.Latest(k, f, fact.Member(f)))
			}
		}
	}
	prior.Observe(fact, dst, s.cfg.Defs.IDMemory)
	return dst
}

// resolve resolves a key's oldest unresolved copy, given a prior that covers the batch view. It returns scratch.
func (s *Store) resolve(scratch []tally.Copy, live *liveKey, generation int, fact *feature.Fact, prior *tally.Prior) []tally.Copy {
	scratch = s.observeLive(scratch[:0], live, fact, prior)
	horizon := s.horizons.At(live.family, s.horizon)
	s.generations[generation].inline.Resolve(live.refs[generation], prior, horizon, s.cfg.Defs.IDMemory)
	return scratch
}

// A backlog is some unresolved copies of one generation, in log order, that a job probes the batch view for.
type backlog struct {
	items  []backlogItem
	record batch.Record
	copies []tally.Copy
}

type backlogItem struct {
	copy   inline.CopyRef
	family *feature.Family
	key    event.Hash
	fact   feature.Fact
	prior  tally.Prior
}

func (b *backlog) add(g *inline.Generation, c inline.CopyRef) {
	k := g.KeyOf(c)
	b.items = append(b.items, backlogItem{copy: c, family: g.Family(k), key: g.Hash(k), fact: g.Fact(c)})
}

// addFrom adds a step's worth of one key's copies.
func (b *backlog) addFrom(g *inline.Generation, c inline.CopyRef) {
	for ; c != 0 && len(b.items) < backlogStep; c = g.Next(c) {
		b.add(g, c)
	}
}

func (b *backlog) probe(version *batch.Version, idMemory int64) (err error) {
	var lines prefetch.List
	for i := range b.items {
		version.Prefetch(&lines, b.items[i].key)
	}
	lines.Issue()
	for i := range b.items {
		item := &b.items[i]
		if i == 0 || item.key != b.items[i-1].key {
			if err := b.record.Load(version, item.family, item.key); err != nil {
				return err
			}
		}
		if b.copies, err = b.record.Probe(b.copies[:0], &item.fact, &item.prior, idMemory); err != nil {
			return err
		}
	}
	return nil
}

// resolveBacklog probes without the lock, and then resolves the copies that are still next on their keys.
// It empties the backlog, and reports whether the job may go on.
func (s *Store) resolveBacklog(g *generation, b *backlog, priority host.Priority) bool {
	defer func() { b.items = b.items[:0] }()
	version, epoch, idMemory := s.batch.Retain(), s.epoch, s.cfg.Defs.IDMemory
	_, err := s.attempt(func() error {
		defer version.Release()
		if priority != host.Urgent {
			s.cfg.Host.Pace(priority)
		}
		return b.probe(version, idMemory)
	})
	if err != nil || s.closed {
		return false
	}
	if epoch != s.epoch {
		return true
	}
	for i := range b.items {
		item := &b.items[i]
		live := s.findLive(item.family, item.key)
		if number, c := s.oldestUnresolved(&live); c == item.copy && s.generations[number] == g {
			b.copies = s.resolve(b.copies, &live, number, &item.fact, &item.prior)
		}
	}
	return true
}

// resolveKey is the job that resolves a key's copies for a read that found too many.
func (s *Store) resolveKey(family *feature.Family, key event.Hash) {
	var b backlog
	for more := true; more && !s.closed; {
		live := s.findLive(family, key)
		number, c := s.oldestUnresolved(&live)
		if number < 0 {
			return
		}
		g := s.generations[number]
		b.addFrom(g.inline, c)
		// After a short step the read can do the rest, however fast copies keep coming.
		more = len(b.items) == backlogStep
		more = s.resolveBacklog(g, &b, host.Urgent) && more
	}
}
