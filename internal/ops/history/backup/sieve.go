package backup

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"example.com/velocity/internal/model/event"
)

// sieveBytes is how much a sieve holds before it looks through the backup.
const sieveBytes = 64 << 20

// A sieve drops the events that a source has restored, if they repeat a round of its backup which the cluster has loaded.
// So a backup brings each such event once, and none can go round between regions, whatever is known of its origin.
type sieve struct {
	*loader
	keep func(encoded []byte)

	mu   sync.Mutex
	held heldEvents
}

// heldEvents are as translatePart encodes them, stamps included.
type heldEvents struct {
	inOrder []string
	unseen  map[string]bool
	bytes   int
	times   span
	// firstRounds has the earliest round of their origins, by backup.
	firstRounds map[uint64]int64
}

func (h *heldEvents) add(e translated) {
	if h.unseen == nil {
		h.unseen, h.firstRounds = map[string]bool{}, map[uint64]int64{}
	}
	encoded, o := string(e.encoded), e.origin
	h.inOrder, h.unseen[encoded], h.bytes = append(h.inOrder, encoded), true, h.bytes+len(encoded)
	h.times.add(1, e.time, e.time)
	h.firstRounds[o.Backup] = min(cmp.Or(h.firstRounds[o.Backup], o.Round), o.Round)
}

func (h *heldEvents) mayBeIn(f file) bool {
	return len(h.unseen) > 0 && f.Earliest <= h.times.Latest && f.Latest >= h.times.Earliest && slices.ContainsFunc(f.Origins, func(o event.Origin) bool {
		first, found := h.firstRounds[o.Backup]
		return found && o.Round >= first
	})
}

func (s *sieve) add(ctx context.Context, e translated) error {
	if !e.restored || s.from == 0 || s.from < s.backup.ReadAgain { // logs that were read again also bring what it passed over before
		s.keep(e.encoded)
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held.add(e); s.held.bytes < sieveBytes {
		return nil
	}
	return s.flush(ctx)
}

func (s *sieve) flush(ctx context.Context) error {
	if err := s.dropRepeats(ctx, s.backup.Parts); err != nil {
		return err
	}
	for _, encoded := range s.held.inOrder {
		if s.held.unseen[encoded] {
			delete(s.held.unseen, encoded)
			s.keep([]byte(encoded))
		}
	}
	s.held = heldEvents{}
	return nil
}

// dropRepeats passes over a file that is lost or damaged, which costs only another copy of its events.
func (s *sieve) dropRepeats(ctx context.Context, files []file) error {
	for _, f := range files {
		var err error
		switch {
		case !s.held.mayBeIn(f):
		case f.Level > 0:
			var listed []file
			if listed, err = s.readList(ctx, f); err == nil {
				err = s.dropRepeats(ctx, listed)
			}
		case f.Round <= s.from:
			err = s.translatePart(ctx, f, func(e translated) error {
				delete(s.held.unseen, string(e.encoded))
				return nil
			})
		}
		if unlessDamaged(err) != nil {
			return err
		}
	}
	return nil
}
