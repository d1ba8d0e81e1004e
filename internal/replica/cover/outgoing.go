package cover

import (
	"slices"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/transport/wire"
)

// outgoing is the notices that a replica sends. A peer asks for its stream, so one that is down costs nothing.
type outgoing struct {
	streams    []outStream
	lastStream uint64
	vouched    uint64 // notices name this log index
	listed     []byte // the frames since the last notice
	due        bool
	message    []byte
}

type outStream struct {
	to       cluster.NodeID
	id, sent uint64
}

func (o *outgoing) list(id wire.FrameID, write bool) {
	if len(o.streams) > 0 {
		o.listed, o.due = appendListed(o.listed, id, write), true
	}
}

// Vouch has notices say that the replica has counted the log up to an index. Peers' values then wait until they have too.
func (t *Tracker[T]) Vouch(index uint64) {
	if index > t.out.vouched {
		t.out.vouched, t.out.due = index, len(t.out.streams) > 0
	}
}

// Flush sends each stream a notice of what is new. Only a replica that serves may call it. One that has stopped serving and
// begun again must first end its old streams, with EndStreams.
func (t *Tracker[T]) Flush(own wire.Voice) {
	o := &t.out
	for i := 0; o.due && i < len(o.streams); i++ {
		t.notify(&o.streams[i], own, o.vouched, o.listed)
	}
	o.listed, o.due = o.listed[:0], false
}

func (t *Tracker[T]) notify(s *outStream, own wire.Voice, logged uint64, frames []byte) {
	t.out.message = (&notice{s.id, s.sent, own, logged}).append(t.out.message[:0], frames)
	s.sent++
	t.owner.Send(s.to, t.out.message)
}

// mostListed frames fit in one message of a link, whatever their ids.
const mostListed = 800_000

// Restart starts a peer's stream afresh, with all that the replica holds. It is under the same conditions as Flush.
// If that is too much for one message, the peer has no stream until it asks again once the log has taken more.
// Sending it would break the link, which the log needs for that.
func (t *Tracker[T]) Restart(to cluster.NodeID, own wire.Voice) {
	t.Flush(own)
	t.EndStreams(func(node cluster.NodeID) bool { return node == to })
	if t.owner.Backlog()+t.reads.Len() > mostListed {
		return
	}
	var frames []byte
	for _, id := range t.owner.Unlogged() {
		frames = appendListed(frames, id, true)
	}
	for i := range t.reads.Len() {
		if f := t.reads.At(i).frame; f.Position != 0 && !f.write {
			frames = appendListed(frames, f.ID, false)
		}
	}
	o := &t.out
	o.lastStream++
	o.streams = append(o.streams, outStream{to: to, id: o.lastStream})
	t.notify(&o.streams[len(o.streams)-1], own, t.owner.Applied(), frames)
}

// AnswerQuery takes what follows a QueryKind, under the same conditions as Flush. An empty notice shows up any that were lost,
// a start too. A query that names an earlier stream may only have crossed that start, so it doesn't cause another.
func (t *Tracker[T]) AnswerQuery(from cluster.NodeID, in *codec.Reader, own wire.Voice) {
	t.Flush(own)
	heardOf, follows := in.Uint64(), in.Bool()
	if s := t.streamTo(from); s != nil && (follows || heardOf != s.id) {
		t.notify(s, own, t.out.vouched, nil)
	} else {
		t.Restart(from, own)
	}
}

// HasReplaced reports that a peer has been sent a later stream than this one.
func (t *Tracker[T]) HasReplaced(to cluster.NodeID, stream uint64) bool {
	s := t.streamTo(to)
	return s != nil && s.id != stream
}

func (t *Tracker[T]) streamTo(node cluster.NodeID) *outStream {
	if i := slices.IndexFunc(t.out.streams, func(s outStream) bool { return s.to == node }); i >= 0 {
		return &t.out.streams[i]
	}
	return nil
}

// EndStreams stops notifying some peers.
func (t *Tracker[T]) EndStreams(ends func(cluster.NodeID) bool) {
	t.out.streams = slices.DeleteFunc(t.out.streams, func(s outStream) bool { return ends(s.to) })
}
