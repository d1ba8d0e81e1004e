package cover

import (
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/transport/wire"
)

const (
	// fetchAfter is how long a listed write may take to come from its coordinator.
	fetchAfter = time.Millisecond
	// askAgainAfter is how long a peer has to answer a query or a fetch.
	askAgainAfter = 20 * time.Millisecond
	mostFetched   = 256
	// A stream that is held up for so many frames is dropped. Its next start names the log in their place.
	mostWaiting = 1 << 16
)

// incoming is one peer's notices, less those that have been counted.
type incoming struct {
	from         cluster.NodeID
	stream, next uint64 // stream is zero while there is none
	heardOf      uint64 // the stream of the latest notice, followed or not
	notices      []waitingNotice
	frames       []listed // theirs, in order
	held         int      // how many at the front of a start were found not to be lacking
	latest       uint64   // the highest position that this replica gave to anything in the notices that are done
	logged       logCover

	heardAt, queriedAt, fetchedAt time.Duration
}

type waitingNotice struct {
	notice
	frames    int // that are left
	arrivedAt time.Duration
}

// A logCover says that a peer has listed all the frames of the log up to an index.
type logCover struct {
	index, latest uint64
	voice         wire.Voice
}

func (t *Tracker[T]) streamFrom(node cluster.NodeID) *incoming {
	for _, s := range t.in {
		if s.from == node {
			return s
		}
	}
	t.in = append(t.in, &incoming{from: node})
	return t.in[len(t.in)-1]
}

// replace forgets a stream, and all that was counted of it.
func (s *incoming) replace(stream uint64) {
	*s = incoming{from: s.from, stream: stream, heardOf: s.heardOf, queriedAt: s.queriedAt}
}

// TakeNotice takes what follows a NoticeKind. Follow should come soon.
func (t *Tracker[T]) TakeNotice(from cluster.NodeID, in *codec.Reader, now time.Duration) {
	s, n := t.streamFrom(from), waitingNotice{notice: readNotice(in), arrivedAt: now}
	if s.heardOf == 0 {
		s.queriedAt = 0 // its first query could name no stream
	}
	if s.heardOf = n.stream; n.number == 0 {
		s.replace(n.stream)
	}
	for ; in.Len() > 0; n.frames++ {
		write := in.Bool()
		s.frames = append(s.frames, listed{wire.ReadFrameID(in), write})
	}
	s.notices = append(s.notices, n)
	waiting := len(s.notices) + len(s.frames) - s.notices[0].frames // a start may be of any size
	if n.stream != s.stream || n.number != s.next || in.Err() != nil || waiting > mostWaiting {
		s.replace(0)
		t.query(s, now)
		return
	}
	s.next, s.heardAt = s.next+1, now
}

// Query asks a peer for a stream, or whether any of its notices were lost, unless it has been heard or asked since a time.
func (t *Tracker[T]) Query(node cluster.NodeID, since, now time.Duration) {
	if s := t.streamFrom(node); s.stream == 0 || s.heardAt < since {
		t.query(s, now)
	}
}

func (t *Tracker[T]) query(s *incoming, now time.Duration) {
	if s.queriedAt == 0 || now-s.queriedAt >= askAgainAfter {
		s.queriedAt = now
		t.owner.Send(s.from, appendQuery(nil, s.heardOf, s.stream != 0))
	}
}

// DropStreams stops following some peers.
func (t *Tracker[T]) DropStreams(drops func(cluster.NodeID) bool) {
	t.in = slices.DeleteFunc(t.in, func(s *incoming) bool { return drops(s.from) })
}

// Follow goes through each peer's notices for as long as this replica has counted what they list.
// It reports whether any is left waiting.
func (t *Tracker[T]) Follow(now time.Duration) (waiting bool) {
	for _, s := range t.in {
		notices, frames := s.notices, s.frames
		for len(s.notices) > 0 && t.followFirst(s, now) {
			s.notices = s.notices[1:]
		}
		if len(s.notices) == 0 {
			s.notices, s.frames = notices[:0], frames[:0]
		}
		waiting = waiting || len(s.notices) > 0
	}
	return waiting
}

// followFirst reports whether it got through a stream's first notice.
func (t *Tracker[T]) followFirst(s *incoming, now time.Duration) bool {
	n := &s.notices[0]
	if t.owner.Applied() < n.logged {
		return false
	}
	if n.number == 0 || n.logged > s.logged.index {
		t.position++ // whatever the log brought since a frame was read has it read again
		s.latest = t.position
	}
	if n.number == 0 && !t.holdsAll(s, s.frames[:n.frames]) {
		return false
	}
	for ; n.frames > 0; n.frames, s.frames = n.frames-1, s.frames[1:] {
		if t.lacks(s.frames[0]) {
			return false
		}
		f, isNew := t.get(s.frames[0].id)
		if isNew {
			remember(&t.reads, f, now)
		} else if f.write {
			s.latest = max(s.latest, f.Position)
		}
		if !slices.Contains(f.covers, n.voice) {
			f.covers, f.latest = append(f.covers, n.voice), max(f.latest, s.latest)
		}
		if f.Waiter != nil {
			f.Waiter()
		}
	}
	if n.logged > s.logged.index {
		s.logged = logCover{n.logged, s.latest, n.voice}
		t.LogCovers()
	}
	return true
}

// holdsAll reports whether the replica holds every write that a stream's start lists. A start may list a long backlog, so the
// search goes on from where it last stopped. It then checks from the beginning once more, since writes may have been forgotten
// meanwhile.
func (t *Tracker[T]) holdsAll(s *incoming, start []listed) bool {
	for _, from := range [...]int{s.held, 0} {
		if at := slices.IndexFunc(start[from:], t.lacks); at >= 0 {
			s.held = from + at
			return false
		}
	}
	s.held = 0
	return true
}

// lacks reports a listed write that the replica doesn't hold. No read is ever lacking, since a read adds nothing to the
// counts.
func (t *Tracker[T]) lacks(l listed) bool {
	if !l.write {
		return false
	}
	f := t.known(l.id)
	return f == nil || !f.write
}

// Missing calls fetch with the listed writes that each peer should now be asked for, and the stream that listed them.
func (t *Tracker[T]) Missing(now time.Duration, fetch func(from cluster.NodeID, stream uint64, ids []wire.FrameID)) {
	for _, s := range t.in {
		if len(s.notices) == 0 || now-s.fetchedAt < askAgainAfter || t.owner.Applied() < s.notices[0].logged {
			continue
		}
		var ids []wire.FrameID
		frames, held := s.frames, s.held
		for _, n := range s.notices {
			if now-n.arrivedAt < fetchAfter || len(ids) >= mostFetched {
				break
			}
			for i := held; i < n.frames && len(ids) < mostFetched; i++ {
				if t.lacks(frames[i]) {
					ids = append(ids, frames[i].id)
				}
			}
			frames, held = frames[n.frames:], 0
		}
		if ids != nil {
			s.fetchedAt = now
			fetch(s.from, s.stream, ids)
		}
	}
}

// Fetched says that a peer has answered a fetch, so that it may be asked for more at once.
func (t *Tracker[T]) Fetched(from cluster.NodeID) { t.streamFrom(from).fetchedAt = 0 }
