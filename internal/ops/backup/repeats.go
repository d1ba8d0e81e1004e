package backup

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
)

// A round may read copies that the backup has: when it reads the logs again, when a retiring shard's events have moved, and when the
// cluster has restored its own. It holds those that may be such, looks for them in the parts of the same times, and adds only the rest.
// A restore loads every part whose events it lacks, so one copy is as good as two.

const (
	// suspectBytes is how much a round holds before it looks.
	suspectBytes = 32 << 20
	// A new event is logged within loggedWithin of its arrival, unless a shard was down.
	loggedWithin = 10 * feature.Second

	// A look ends once it has read mostReadForEach events for each that is held, and leastRead more. So a backup keeps up
	// even if its parts are tiny, or in no order of time. Fetching a file takes about as long as reading eventsInAFetch.
	mostReadForEach, leastRead, eventsInAFetch = 16, 1 << 20, 4096
)

// suspects are the events that a round holds.
type suspects struct {
	// These say which it holds. It holds all if it reads the logs again.
	all           bool
	arrivedBefore int64
	origins       []event.Origin // the latest of each that the backup has

	seeds [2]maphash.Seed

	mu      sync.Mutex
	held    []suspect
	byCopy  map[copyDigest]int // their places
	encoded []byte
	scratch []byte
}

// A copyDigest stands for a copy's id, content and arrival, and for the lifetime features that were added after it was logged.
// A restore may keep it out of those (orphans.go), so it doesn't stand for an equal copy that was logged later.
type copyDigest [2]uint64

type suspect struct {
	start, end int // in encoded
	time       int64
	// lasting says that a lifetime feature may rest on it. Those need each row in a round from when it was logged (lifetimes.go).
	lasting bool
}

// suspect decides what a round holds, once it knows where it starts.
func (r *round) suspect(last *manifest) {
	s := &r.suspects
	s.all = r.readsAgain(last) && (last.Whole != nil || r.defs.RenewedIn != 0) // after a risk, each of an event's shards has it whole
	s.arrivedBefore, s.origins = last.hadUntil()-loggedWithin, spanOf(last.Parts).Origins
	s.seeds, s.byCopy = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}, map[copyDigest]int{}
}

// mayRepeat reports whether the backup may have an event with some stamp.
func (r *round) mayRepeat(stamp event.Stamp) bool {
	s, from := &r.suspects, stamp.Origin
	switch {
	case s.all:
		return true
	case from.Backup == r.origin.Backup:
		return true
	case from == event.Origin{}:
		return stamp.Arrived < s.arrivedBefore
	}
	return slices.ContainsFunc(s.origins, func(o event.Origin) bool { return o.Backup == from.Backup && o.Round > from.Round })
}

func (r *round) digestOf(e *event.Event, scratch *[]byte) copyDigest {
	s := &r.suspects
	stamp, _ := e.Stamp()
	text := codec.AppendBool(binary.AppendVarint(e.Copy.ID().Append((*scratch)[:0]), stamp.Arrived), stamp.Imported)
	var addedLater event.GroupMask
	for _, g := range r.defs.Groups {
		if g.IsLifetime && e.Version < g.Since && g.Applies(e) {
			addedLater |= 1 << g.Slot
		}
	}
	text = binary.AppendUvarint(text, uint64(addedLater))
	*scratch = append(codec.AppendBytes(text, e.ID()), e.Content()...)
	return copyDigest{maphash.Bytes(s.seeds[0], *scratch), maphash.Bytes(s.seeds[1], *scratch)}
}

// hold takes an event that may repeat one.
func (r *round) hold(ctx context.Context, e *event.Event) error {
	s := &r.suspects
	s.mu.Lock()
	defer s.mu.Unlock()
	digest := r.digestOf(e, &s.scratch)
	if _, isHeld := s.byCopy[digest]; isHeld {
		return nil
	}
	s.byCopy[digest] = len(s.held)
	s.held = append(s.held, suspect{len(s.encoded), len(s.encoded) + len(e.Bytes()), e.Time, r.defs.LifetimeAppliesTo(e) || e.IsCarried()})
	if s.encoded = append(s.encoded, e.Bytes()...); len(s.encoded) < suspectBytes {
		return nil
	}
	return r.addNewSuspects(ctx)
}

// addNewSuspects adds the held events that it doesn't find in the backup. Nothing else may use the suspects meanwhile.
func (r *round) addNewSuspects(ctx context.Context) error {
	s := &r.suspects
	if len(s.held) == 0 {
		return nil
	}
	found, err := r.findSuspects(ctx)
	if err != nil {
		return err
	}
	var filling part
	var e event.Event
	for i, one := range s.held {
		if !found[i].Load() {
			_ = e.Decode(s.encoded[one.start:one.end]) // it has been decoded before
			r.add(ctx, &filling, &e)
		}
	}
	s.held, s.encoded = s.held[:0], s.encoded[:0]
	clear(s.byCopy)
	r.filling.Lock()
	defer r.filling.Unlock()
	r.addRest(ctx, &filling)
	return nil
}

// A look is one search of the backup for the suspects.
type look struct {
	*round
	times []int64 // of the suspects that an earlier round may stand for, sorted
	left  int64   // that it may still read
	found []atomic.Bool
	reads errgroup.Group
}

func (r *round) findSuspects(ctx context.Context) ([]atomic.Bool, error) {
	held := r.suspects.held
	l := &look{round: r, left: int64(leastRead + mostReadForEach*len(held)), found: make([]atomic.Bool, len(held))}
	for _, one := range held {
		if !one.lasting {
			l.times = append(l.times, one.time)
		}
	}
	slices.Sort(l.times)
	r.mu.Lock()
	files := slices.Clone(r.Parts)
	r.mu.Unlock()
	l.reads.SetLimit(transfers)
	err := l.through(ctx, files)
	if failed := l.reads.Wait(); err == nil {
		err = failed
	}
	return l.found, err
}

// through passes over a file that is lost or damaged, so the round makes up for it.
func (l *look) through(ctx context.Context, files []file) error {
	for _, f := range files {
		next, _ := slices.BinarySearch(l.times, f.Earliest)
		if overlaps := next < len(l.times) && l.times[next] <= f.Latest; l.left <= 0 || !overlaps && (f.Round != l.Round || len(l.times) == len(l.found)) {
			continue
		}
		if l.left -= eventsInAFetch; f.Level == 0 {
			l.left -= f.Events
			l.reads.Go(func() error { return unlessDamaged(l.inPart(ctx, f)) })
			continue
		}
		listed, err := f.readList(ctx, l.store)
		if err == nil {
			err = l.through(ctx, listed)
		}
		if unlessDamaged(err) != nil {
			return err
		}
	}
	return nil
}

func (l *look) inPart(ctx context.Context, part file) error {
	content, err := part.read(ctx, l.store)
	if err != nil {
		return err
	}
	text, records := cutHead(content)
	var head partHead
	if err := json.Unmarshal(text, &head); err != nil {
		return err
	}
	if !beginsWith(l.defs.Fields, head.Fields) || !beginsWith(l.defs.Types, head.Types) { // its numbers may mean other names
		return nil
	}
	var scratch []byte
	return decodeEvents(records, func(e *event.Event) error {
		s := &l.suspects
		if i, isHeld := s.byCopy[l.digestOf(e, &scratch)]; isHeld && (!s.held[i].lasting || part.Round == l.Round) {
			l.found[i].Store(true)
		}
		return nil
	})
}

func beginsWith[T comparable](list, start []T) bool {
	return len(start) <= len(list) && slices.Equal(list[:len(start)], start)
}
