package door

import (
	"math"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/model/limits"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/transport/wire"
)

// A part usually gets one message, with the replies that show it to be stored and give all its values. The door holds them
// until then, and leaves out values that the part has already. Once anything is unusual, it passes every reply back as it comes.

const (
	// listenFor is how long a frame's replies are awaited. A replica that reads the frame any later declines it.
	listenFor = limits.MaxBehind
	// lastWordsWithin is how long an unusual frame is kept once it has failed, or had all that it seems to need.
	lastWordsWithin = 100 * time.Millisecond

	never = time.Duration(math.MaxInt64)
)

// terms are what the parts of one frame must have in common, besides the frames' own heads.
type terms struct {
	// head has each replica check the rows against the map and the tombstones that their coordinators had.
	head    wire.RequestHead
	targets wire.Targets
	// late puts the parts of coordinators that confirm late in frames of their own. Otherwise their frames would stay
	// unconfirmed, and the others' rows would be delivered too.
	late bool
	// light puts light callers' parts in frames of their own, so that they aren't declined with a flood's.
	light bool
}

// A joined is a frame that a door has made, and what has come back for it.
type joined struct {
	wire.Frame
	terms
	defs       *feature.Set
	seats      int
	latestAsOf int64
	parts      []part
	rows       []row
	debt       *debt // nil if no part needs confirming

	synced     []wire.Voice
	stored     bool
	declined   []cluster.NodeID
	known      [cluster.MaxSeats]uint64 // by the first voice, if there has been one
	hasVoice   bool
	unusual    bool
	unanswered int // parts
	lacking    int // values of all rows, by key

	impatientAt, forgetAt time.Duration
	ended                 bool
}

type part struct {
	from     *Origin
	firstRow int
	lacking  int // values, by key
	dueAt    time.Duration
	answered bool
	message  []byte // the replies that are held, behind a head of headSize
	headSize int
	values   []byte // its share of the reply that is being divided
}

type row struct {
	part    int
	lacking event.GroupMask
}

// begin keeps the memory of an earlier frame.
func (j *joined) begin(shared terms, first *wire.Frame, id wire.FrameID, m *cluster.Map) {
	head := *first
	head.ID, head.Rows, head.Windows = id, j.Rows[:0], j.Windows[:0]
	head.StampClock = 0 // the door has judged each part's
	*j = joined{
		Frame: head, terms: shared, defs: m.Features, seats: len(m.Shard(head.Shard).Seats), latestAsOf: head.AsOf,
		parts: j.parts[:0], rows: j.rows[:0], synced: j.synced[:0], declined: j.declined[:0], stored: head.Kind != wire.Write, impatientAt: never,
	}
}

func (j *joined) add(p *Part) {
	index := len(j.parts)
	j.parts = slices.Grow(j.parts, 1)[:index+1]
	added := &j.parts[index]
	*added = part{
		from: p.From, firstRow: len(j.rows), dueAt: p.Now + p.Patience,
		message: wire.BeginPassedBack(added.message[:0], p.ID.Number), values: added.values[:0],
	}
	added.headSize = len(added.message)
	for groups := range event.RowGroups(p.Rows) {
		j.rows, added.lacking = append(j.rows, row{index, groups}), added.lacking+groups.Count()
	}
	for _, w := range p.Windows {
		w.Row += added.firstRow
		j.Windows = append(j.Windows, w)
	}
	j.Rows = append(j.Rows, p.Rows...)
	j.Flags &= p.Flags
	j.AsOf, j.latestAsOf = min(j.AsOf, p.AsOf), max(j.latestAsOf, p.AsOf)
	j.unanswered, j.lacking, j.impatientAt = j.unanswered+1, j.lacking+added.lacking, min(j.impatientAt, added.dueAt)
}

// take gives each part its share of a reply.
func (j *joined) take(from cluster.NodeID, reply *wire.Reply, clock host.Host) {
	failed := j.noteHead(from, reply)
	if j.lacking > 0 || j.unusual {
		j.divide(reply)
	}
	for i := range j.parts {
		p := &j.parts[i]
		if p.answered {
			continue
		}
		p.hold(from, reply)
		if p.answered = !j.unusual && j.stored && p.lacking == 0; p.answered {
			j.unanswered--
		}
		if p.answered || j.unusual {
			p.passBack()
		}
	}
	if j.unusual && (failed || j.stored && j.lacking == 0) {
		j.forgetAt = min(j.forgetAt, clock.Now()+lastWordsWithin)
	}
}

// noteHead takes all of a reply but its values. It reports whether too few replicas are left to answer the frame.
func (j *joined) noteHead(from cluster.NodeID, reply *wire.Reply) (failed bool) {
	if reply.Refusal != wire.NotRefused && !slices.Contains(j.declined, from) {
		j.declined = append(j.declined, from)
	}
	if reply.Synced {
		j.noteVoice(reply.Voice)
		j.synced = append(j.synced, reply.Voice)
		j.stored = j.stored || wire.HasMajority(j.synced)
	}
	for _, v := range reply.Cover.Voices() {
		j.noteVoice(v)
	}
	failed = len(j.targets.List())-len(j.declined) < cluster.Majority(j.seats)
	j.unusual = j.unusual || failed || reply.Doubts()
	return failed
}

// noteVoice marks the frame as unusual if its replies show that a seat has changed hands. The door then passes them all back,
// and leaves it to the coordinators to work out which go together.
func (j *joined) noteVoice(v wire.Voice) {
	if !j.hasVoice {
		j.hasVoice, j.known = true, v.Known
	}
	j.unusual = j.unusual || v.Known != j.known
}

// divide puts a reply's values with the parts that may need them, each under its own numbers for its rows.
func (j *joined) divide(reply *wire.Reply) {
	var figures wire.Figures
	covered := len(reply.Cover.Voices()) > 0
	for in := codec.NewReader(reply.Values); in.Len() > 0; {
		rest := figures.Cut(&in, j.defs)
		if in.Err() != nil || figures.Row >= len(j.rows) {
			return
		}
		r, slot := &j.rows[figures.Row], event.GroupMask(1)<<figures.Slot
		p := &j.parts[r.part]
		if p.answered || r.lacking&slot == 0 && !j.unusual {
			continue
		}
		if p.values = wire.AppendCut(p.values, figures.Row-p.firstRow, rest); covered && r.lacking&slot != 0 {
			r.lacking, p.lacking, j.lacking = r.lacking&^slot, p.lacking-1, j.lacking-1
		}
	}
}

// hold adds the part's share of a reply to its message, if that says anything.
func (p *part) hold(from cluster.NodeID, whole *wire.Reply) {
	share := wire.Reply{Refusal: whole.Refusal, Synced: whole.Synced, Voice: whole.Voice, Crowded: whole.Crowded}
	if len(p.values) > 0 {
		share.Values, share.Cover, share.Age = p.values, whole.Cover, whole.Age
	} else if whole.Doubts() { // the age of other parts' stale values would pass for a doubt
		share.Age = whole.Age
	}
	if len(share.Values) > 0 || share.Synced || share.Refusal != wire.NotRefused || share.Age != 0 {
		p.message = wire.AppendPassedBack(p.message, from, &share)
	}
	p.values = p.values[:0]
}

// passBack sends the replies that are held, if there are any.
func (p *part) passBack() {
	if len(p.message) > p.headSize {
		p.from.Send(p.message)
		p.message = p.message[:p.headSize]
	}
}

// passBackIfDue gives a call that is about to end whatever there is, such as stale values.
func (j *joined) passBackIfDue(now time.Duration) {
	if now < j.impatientAt {
		return
	}
	j.impatientAt = never
	for i := range j.parts {
		if p := &j.parts[i]; p.dueAt <= now {
			p.passBack()
			p.dueAt = never
		} else {
			j.impatientAt = min(j.impatientAt, p.dueAt)
		}
	}
}
