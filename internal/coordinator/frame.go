package coordinator

import (
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/timeline"
	"example.com/velocity/internal/transport/wire"
)

// A frame is some of one caller's rows for one shard, and what has come back for them. It lasts until all their calls have left it.
type frame struct {
	wire.Frame
	caller  int
	defs    *feature.Set
	rows    []row
	madeAt  time.Duration
	waiting int // the rows whose calls haven't left

	sent     bool
	seats    int
	targets  []target
	synced   []wire.Voice
	stored   bool
	doubters int
	covered  []coveredValues   // replies that are kept until a majority has synced, or shares their doubt
	salvaged int               // how many of those have been taken as stale ones
	lacking  []cluster.ShardID // the shards that haven't stored some call that has left
	failed   bool              // too few of its targets are left to answer it
	refusal  wire.Refusal

	direct    bool           // it may take no door
	door      cluster.NodeID // through which it went, or zero
	lateAt    time.Duration  // when that door's answer counts as late
	timed     bool           // the time of that door's answer has been noted
	confirmed bool
}

type row struct {
	call *Call // nil once it has left
	part *part
	// early says that its values come before a strict write is stored, and so are no better than stale ones.
	early bool
}

type target struct {
	node           cluster.NodeID
	declined, lost bool
	doubts         bool // it isn't sure that its cluster is still the active one
}

type coveredValues struct {
	cover  wire.Majority
	values []byte
	doubt  time.Duration // for how long another cluster may have been active
}

// frames are all of one coordinator's frames, and the numbers that name them.
type frames struct {
	coordinator, lastNumber uint64
	unsent                  []*frame
	sent                    map[uint64]*frame // by number
	unused                  []*frame
}

// mostUnused is how many ended frames are kept, so that their memory can be reused.
const mostUnused = 256

func (fs *frames) begin(head wire.Frame, first *Call, now time.Duration) (f *frame) {
	if last := len(fs.unused) - 1; last >= 0 {
		f, fs.unused = fs.unused[last], fs.unused[:last]
	} else {
		f = new(frame)
	}
	fs.lastNumber++
	head.ID, head.Rows = wire.FrameID{Coordinator: fs.coordinator + 2*uint64(first.Caller), Number: fs.lastNumber}, f.Rows[:0]
	head.Windows = f.Windows[:0]
	*f = frame{
		Frame: head, caller: first.Caller, defs: first.Map.Features, madeAt: now,
		rows: f.rows[:0], targets: f.targets[:0], synced: f.synced[:0], covered: f.covered[:0],
	}
	fs.unsent = append(fs.unsent, f)
	return f
}

func (fs *frames) end(f *frame) {
	f.door = 0
	if delete(fs.sent, f.ID.Number); len(fs.unused) < mostUnused {
		fs.unused = append(fs.unused, f)
	}
}

func (f *frame) target(node cluster.NodeID) *target {
	if i := slices.IndexFunc(f.targets, func(t target) bool { return t.node == node }); i >= 0 {
		return &f.targets[i]
	}
	return nil
}

// count returns how many targets have declined the frame, and how many may yet answer it.
func (f *frame) count() (declined, left int) {
	for _, t := range f.targets {
		if t.declined {
			declined++
		} else if !t.lost {
			left++
		}
	}
	return declined, left
}

// confirms reports whether a majority has synced the write. It leaves out any replica which knows that one of the cover's
// replicas has been replaced, since that cover may miss writes which the new replica has acknowledged.
func (f *frame) confirms(cover *wire.Majority) bool {
	var room [cluster.MaxSeats + 1]wire.Voice
	voices := room[:0]
	for _, v := range f.synced {
		if !slices.ContainsFunc(cover.Voices(), v.Outdates) {
			voices = append(voices, v)
		}
	}
	return wire.HasMajority(voices)
}

// noteDoubt records that a node doubts whether its cluster is still the active one. It reports whether that has just made a
// majority of doubters.
func (f *frame) noteDoubt(node cluster.NodeID) bool {
	t := f.target(node)
	if t == nil || t.doubts {
		return false
	}
	t.doubts, f.doubters = true, f.doubters+1
	return f.doubters == cluster.Majority(f.seats)
}

// canUse reports whether to take a reply's covered values now, because no later reply can be better. A write's values wait
// until it is stored. Values that come with a doubt wait until a majority doubts, since a lone doubter may only have been away
// itself.
func (f *frame) canUse(cover *wire.Majority, doubt time.Duration) bool {
	return (f.Kind != wire.Write || f.stored && f.confirms(cover)) && (doubt == 0 || f.doubters >= cluster.Majority(f.seats))
}

func (f *frame) keep(reply *wire.Reply) {
	f.covered = slices.Grow(f.covered, 1)[:len(f.covered)+1]
	last := &f.covered[len(f.covered)-1]
	last.cover, last.values, last.doubt = reply.Cover, append(last.values[:0], reply.Values...), reply.Age
}

// leaveFrames takes a call out of its frames, so that later replies no longer reach it.
func (c *Coordinator) leaveFrames(call *Call, now time.Duration) {
	for _, s := range call.seats {
		f := s.frame
		f.rows[s.row] = row{}
		if f.AwaitsConfirmation() {
			f.noteLacking(call)
		}
		if f.waiting--; f.waiting == 0 && f.sent {
			c.retire(f, now)
		}
	}
	clear(call.seats)
	call.seats = call.seats[:0]
}

func (f *frame) noteLacking(call *Call) {
	for i := range call.parts {
		if p := &call.parts[i]; !p.stored && !slices.Contains(f.lacking, p.Shard) {
			f.lacking = append(f.lacking, p.Shard)
		}
	}
}

// retire ends a frame whose last call has left, and confirms it if its replicas wait for that.
func (c *Coordinator) retire(f *frame, now time.Duration) {
	timeline.Note(timeline.Ended, f.ID.Coordinator+f.ID.Number)
	if f.AwaitsConfirmation() && !f.confirmed {
		c.confirm(f, now+confirmWithin)
		c.setTimer(now+confirmWithin, now)
	}
	c.outbox.frames.end(f)
}

// confirm tells the replicas which shards may lack the frame's events, so that they deliver them to no others.
// If the frame went through a door, the replicas know it under the door's id, so the confirmation goes to the door.
func (c *Coordinator) confirm(f *frame, sendBy time.Duration) {
	confirmation := wire.Frame{Kind: wire.Confirm, Shard: f.Shard, ID: f.ID, Lacking: f.lacking}
	for _, t := range f.targets {
		if n := c.view.nodes.get(t.node); !n.down && (f.door == 0 || f.door == t.node) {
			c.view.nodes.add(n, nil, &confirmation, sendBy)
		}
	}
	f.confirmed = true
}
