package backup

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/ops/rpc"
)

// sieveBytes is how much a sieve holds before it looks through the backup.
const sieveBytes = 64 << 20

// A sieve drops the events that a source has restored, if they repeat a round of its backup which the cluster has loaded.
// So a backup brings each such event once, and none can go round between regions, whatever is known of its origin.
// Of the events that a rewind has it load again, it likewise keeps only the first copy.
type sieve struct {
	*loader
	keep func(encoded []byte)

	mu   sync.Mutex
	held heldEvents
}

// heldEvents are as translatePart encodes them, stamps included.
type heldEvents struct {
	inOrder   []string
	unseen    map[string]*file // the first part that each came in
	bytes     int
	times     span
	lastRound int64 // of their parts
	// firstRounds has the earliest round of their origins, by backup.
	firstRounds map[uint64]int64
}

func (h *heldEvents) add(e translated, part *file) {
	if h.unseen == nil {
		h.unseen, h.firstRounds = map[string]*file{}, map[uint64]int64{}
	}
	encoded, o := string(e.encoded), e.origin
	if first := h.unseen[encoded]; first == nil || part.precedes(first) {
		h.unseen[encoded] = part
	}
	h.inOrder, h.bytes, h.lastRound = append(h.inOrder, encoded), h.bytes+len(encoded), max(h.lastRound, part.Round)
	h.times.add(1, e.time, e.time)
	h.firstRounds[o.Backup] = min(cmp.Or(h.firstRounds[o.Backup], o.Round), o.Round)
}

// precedes may put one round's parts in any order, since no position passes only some of them.
func (f file) precedes(other *file) bool {
	return f.Round < other.Round || f.Round == other.Round && f.Name < other.Name
}

func (h *heldEvents) mayBeIn(f file) bool {
	return len(h.unseen) > 0 && f.Earliest <= h.times.Latest && f.Latest >= h.times.Earliest && slices.ContainsFunc(f.Origins, func(o event.Origin) bool {
		first, found := h.firstRounds[o.Backup]
		return found && o.Round >= first
	})
}

// hasEarlierRounds is false for logs that were read again, which also bring what the cluster passed over before.
func (s *sieve) hasEarlierRounds() bool { return s.from != 0 && s.from >= s.backup.ReadAgain }

func (s *sieve) add(ctx context.Context, e translated, part *file) error {
	if !e.restored || !s.hasEarlierRounds() && e.time >= s.had.From {
		s.keep(e.encoded)
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held.add(e, part); s.held.bytes < sieveBytes {
		return nil
	}
	return s.flush(ctx)
}

func (s *sieve) flush(ctx context.Context) error {
	if err := s.dropRepeats(ctx, s.backup.Parts); err != nil {
		return err
	}
	for _, encoded := range s.held.inOrder {
		if s.held.unseen[encoded] != nil {
			delete(s.held.unseen, encoded)
			s.keep([]byte(encoded))
		}
	}
	s.held = heldEvents{}
	return nil
}

// reloads reports that this pass loads a part for a rewind, and that held events may repeat it.
func (s *sieve) reloads(f file) bool {
	return s.from < f.Round && f.Round <= s.held.lastRound && max(f.Earliest, s.held.times.Earliest) < s.had.From && s.lacksAnOriginOf(f)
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
		case f.Round <= s.from && s.hasEarlierRounds(), s.reloads(f):
			err = s.translatePart(ctx, f, func(e translated) error {
				if part := s.held.unseen[string(e.encoded)]; part != nil && f.precedes(part) {
					delete(s.held.unseen, string(e.encoded))
				}
				return nil
			})
		}
		if unlessDamaged(err) != nil {
			return err
		}
	}
	return nil
}

// unlessDamaged passes over a file that is lost or damaged.
func unlessDamaged(err error) error {
	if rpc.ClassOf(err) == rpc.Damaged {
		return nil
	}
	return err
}
