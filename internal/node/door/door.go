// Package door joins the thin frames of many coordinators into full ones, at one node of their shard.
//
// A frame costs each replica as much as three rows, and in a large cluster a coordinator's frames have only a row or two.
// So while a shard gets very many, its nodes open their doors. A coordinator then sends each frame to one of them, and that
// node sends one frame to the replicas for all that came together. The frames that it has joined are that one's parts.
//
// A door decides no outcome. It sends a part's rows to exactly the replicas that the coordinator has named, and passes back
// what each of them said of those rows. The coordinator judges those replies as it would any others. Nothing here outlasts
// the process: a part that is lost is sent again, and a frame that is never confirmed is delivered to the other shards.
//
//	door.go      taking parts, and sending the joined frames
//	joined.go    dividing the replies among the parts
//	confirm.go   confirming a joined frame once all its parts are
//	opening.go   when a door is open, and telling coordinators so
//
// All of it runs on the loop. See journal/doors.md.
package door

import (
	"cmp"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/shares"
	"example.com/velocity/internal/transport/wire"
)

const (
	// defaultGap is the least time from one flush to the next. A lone part doesn't wait.
	defaultGap = 200 * time.Microsecond
	// A joined frame of fullBytes leaves at once, and so do mostFilling frames that can't be joined with each other.
	fullBytes, mostFilling = 16 << 10, 32
	// mostPartBytes keeps a joined frame well within what a replica takes.
	mostPartBytes = 4 * fullBytes
	// mostRows may wait for their replies. That bounds the memory.
	mostRows = 1 << 16
	// patrolEvery is how often the frames that lack replies are looked at.
	patrolEvery = time.Millisecond
	crowdedFor  = 2 * time.Second
)

// Config says what a Door runs on.
type Config struct {
	Self cluster.NodeID
	Host host.Loop
	Map  func() *cluster.Map
	Mode Mode
	// Send has a node's replicas serve a request, and their replies come to Receive. It must copy the request, and may lose it.
	Send func(to cluster.NodeID, request *Request)
	// Gap is for tests.
	Gap time.Duration
}

// A Door is one node's, for all its shards.
type Door struct {
	config      Config
	lastID      wire.FrameID
	filling     []*joined
	sent        map[uint64]*joined // by number
	awaited     []*joined          // the same, and those that have ended since the last patrol
	unused      []*joined
	rows        int // in all that haven't ended
	confirmer   confirmer
	meters      []*meter
	noted       []*meter // by the request that is being read
	flushTask   host.Task
	flushedAt   time.Duration
	flushIsDue  bool
	patrolling  bool
	patrolTimer func()
	totals      Totals

	crowdedUntil time.Duration // crowdedFor after a replica last warned of overload, or declined for it
	shares       shares.Shares // of the parts since

	// Scratch:
	request Request
	reply   wire.Reply
	message []byte
}

// Totals count what has gone through a door.
type Totals struct {
	Parts  uint64 `json:"parts"`
	Frames uint64 `json:"frames"` // that it has made of them
}

// New returns a door that is shut for every shard.
func New(config Config) *Door {
	config.Gap = cmp.Or(config.Gap, defaultGap)
	d := &Door{config: config, sent: map[uint64]*joined{}, confirmer: confirmer{owed: map[wire.FrameID]owedPart{}}}
	d.flushTask, d.patrolTimer = config.Host.NewTask(host.OnLoop, d.flush), d.patrol
	return d
}

// Totals returns what has gone through the door so far.
func (d *Door) Totals() Totals { return d.totals }

// An Origin is a coordinator's connection.
type Origin struct {
	// Send must copy the message, and must not block.
	Send func(message []byte)

	told []wire.DoorState
	late bool // its last confirmation didn't come in time
}

// A Part is a frame that a coordinator has asked the door to pass on. Its rows are well formed, and valid during Pass.
type Part struct {
	*wire.Frame
	wire.Passage
	From  *Origin
	Head  wire.RequestHead
	Count int // of the rows
	Now   time.Duration
	Wall  int64
}

// Pass adds a part to a frame for its replicas, or turns it away.
func (d *Door) Pass(p *Part) {
	m := d.config.Map()
	if !d.canPass(m, p) {
		d.message = wire.BeginPassedBack(d.message[:0], p.ID.Number)
		p.From.Send(d.message)
		return
	}
	j := d.frameFor(m, p)
	j.add(p)
	d.confirmer.expect(j, p)
	d.rows += p.Count
	d.totals.Parts++
	if len(j.Rows) >= fullBytes || len(d.filling) >= mostFilling {
		d.flush()
	} else {
		d.flushSoon(p.Now)
	}
}

// canPass keeps out a part that the door can't vouch for, or that would spoil a frame for the others.
func (d *Door) canPass(m *cluster.Map, p *Part) bool {
	placement := m.Shard(p.Shard)
	switch {
	case placement == nil || p.Head.MapVersion > m.Version: // the door's links to its peers say nothing of a later map's history
		return false
	case p.Definitions != m.Features.Version: // it couldn't read the values
		return false
	case !wire.InTime(p.AsOf, p.Wall) || p.HasWrongStamp(p.Wall) || !p.hasOrderlyWindows():
		return false
	case len(p.Rows) > mostPartBytes || d.rows+p.Count > mostRows:
		return false
	}
	targets, holders := p.Targets.List(), placement.Nodes()
	for i, id := range targets {
		if !slices.Contains(holders, id) || slices.Contains(targets[:i], id) {
			return false
		}
	}
	return len(targets) >= cluster.Majority(len(placement.Seats))
}

func (p *Part) hasOrderlyWindows() bool {
	byRow := func(a, b wire.Window) int { return cmp.Compare(a.Row, b.Row) }
	return len(p.Windows) == 0 || slices.IsSortedFunc(p.Windows, byRow) && p.Windows[len(p.Windows)-1].Row < p.Count
}

// frameFor returns the unsent frame that takes a part's rows.
func (d *Door) frameFor(m *cluster.Map, p *Part) *joined {
	shared := terms{
		head: wire.RequestHead{MapVersion: p.Head.MapVersion, Checked: p.Head.Checked}, targets: p.Targets,
		late: p.From.late, light: d.isLight(p),
	}
	for _, j := range d.filling {
		if j.terms == shared && j.Joins(p.Frame) {
			return j
		}
	}
	j := d.takeUnused()
	if j.begin(shared, p.Frame, d.nextID(), m); shared.light {
		j.ID.Coordinator-- // which replicas take for another caller
	}
	d.filling = append(d.filling, j)
	return j
}

// isLight reports a part from a light caller, while the replicas are short of room. Such parts get frames of their own, which
// the replicas spare while they decline a flood's.
func (d *Door) isLight(p *Part) bool {
	if p.Now >= d.crowdedUntil || p.Kind != wire.Write {
		return false
	}
	d.shares.Fade(p.Now)
	light := d.shares.Light(p.ID.Coordinator, len(p.Rows), 0)
	d.shares.Note(p.ID.Coordinator, len(p.Rows), false)
	return light
}

// nextID returns the id for a new frame. Numbers begin at random, since replies name only the number, and some may still come
// for the node's last process.
func (d *Door) nextID() wire.FrameID {
	if h := d.config.Host; d.lastID.Coordinator == 0 {
		d.lastID = wire.FrameID{Coordinator: h.Rand() | 1, Number: h.Rand() >> 16}
	}
	d.lastID.Number++
	return d.lastID
}

func (d *Door) takeUnused() *joined {
	last := len(d.unused) - 1
	if last < 0 {
		return new(joined)
	}
	j := d.unused[last]
	d.unused = d.unused[:last]
	return j
}

func (d *Door) flushSoon(now time.Duration) {
	if d.flushIsDue {
		return
	}
	d.flushIsDue = true
	if wait := d.flushedAt + d.config.Gap - now; wait > 0 {
		d.config.Host.After(wait, d.flushTask.Wake)
	} else {
		d.flushTask.Wake()
	}
}

// flush sends the joined frames, and the confirmations that are ready.
func (d *Door) flush() {
	now := d.config.Host.Now()
	if d.flushIsDue = false; len(d.filling) > 0 {
		d.flushedAt = now
	}
	for _, j := range d.filling {
		j.forgetAt = now + listenFor
		d.sent[j.ID.Number], d.awaited = j, append(d.awaited, j)
		d.totals.Frames++
		d.request = Request{Senders: d.takeUnreported(j.Shard), LatestAsOf: j.latestAsOf, Encoded: j.Append(j.head.Append(d.request.Encoded[:0]))}
		d.send(&j.targets)
	}
	clear(d.filling)
	d.filling = d.filling[:0]
	d.sendConfirmations(now)
	d.startPatrol()
}

// send serves the node's own replica last, so that the frame is ahead of that one's notice on the way to each peer.
func (d *Door) send(targets *wire.Targets) {
	self := d.config.Self
	for _, id := range targets.List() {
		if id != self {
			d.config.Send(id, &d.request)
		}
	}
	if slices.Contains(targets.List(), self) {
		d.config.Send(self, &d.request)
	}
}

// Receive takes a replica's message, and has finished with it on return. One that is malformed is as good as lost.
func (d *Door) Receive(from cluster.NodeID, message []byte) {
	if len(message) == 0 || message[0] != wire.ReplyMessage || d.reply.Decode(message[1:]) != nil {
		return
	}
	if d.reply.Crowded || d.reply.Refusal == wire.Overloaded {
		d.crowdedUntil = d.config.Host.Now() + crowdedFor
	}
	if j := d.sent[d.reply.Number]; j != nil {
		if j.take(from, &d.reply, d.config.Host); j.unanswered == 0 {
			d.end(j)
		}
	}
}

func (d *Door) end(j *joined) {
	delete(d.sent, j.ID.Number)
	d.rows, j.ended = d.rows-len(j.rows), true
}

func (d *Door) startPatrol() {
	if !d.patrolling && len(d.awaited) > 0 {
		d.patrolling = true
		d.config.Host.After(patrolEvery, d.patrolTimer)
	}
}

// patrol passes back the replies so far to the parts whose patience has run out, and frees the frames that have ended.
func (d *Door) patrol() {
	const mostUnused = 256
	now := d.config.Host.Now()
	d.awaited = slices.DeleteFunc(d.awaited, func(j *joined) bool {
		if !j.ended {
			if j.passBackIfDue(now); now >= j.forgetAt {
				d.end(j)
			}
		}
		if j.ended && len(d.unused) < mostUnused {
			d.unused = append(d.unused, j)
		}
		return j.ended
	})
	d.patrolling = false
	d.startPatrol()
}
