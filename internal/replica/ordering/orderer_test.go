package ordering

import (
	"slices"
	"testing"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/model/event"
	"example.com/velocity/internal/model/feature"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/platform/host/simhost"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/entry"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/replica/message"
	"example.com/velocity/internal/replica/raft"
	"example.com/velocity/internal/storage/shardlog"
	"example.com/velocity/internal/storage/simfs"
	"example.com/velocity/internal/testing/must"
	"example.com/velocity/internal/transport/wire"
)

// commitWithin is ample for an entry to be synced and applied.
const commitWithin = 250 * time.Millisecond

// A replica is an Orderer on a real Raft group of two, and all that either needs.
type replica struct {
	*Orderer
	raft.Machine // for the methods that are never called
	*simhost.Scheduler
	peer *replica

	held    map[wire.FrameID]*Write
	indexOf map[wire.FrameID]uint64
	entries [][]uint64 // the numbers of their frames
	pushes  int
	deaf    bool // to Raft
}

func newPair(t *testing.T) (leader, follower *replica) {
	t.Helper()
	return newPairOn(t, func(h *simhost.Host) host.Loop { return h })
}

func newPairOn(t *testing.T, loop func(*simhost.Host) host.Loop) (leader, follower *replica) {
	t.Helper()
	scheduler := simhost.New(1)
	leader, follower = new(replica), new(replica)
	leader.peer, follower.peer = follower, leader
	for i, r := range []*replica{leader, follower} {
		h := loop(scheduler.NewHost())
		r.Scheduler, r.held, r.indexOf = scheduler, map[wire.FrameID]*Write{}, map[wire.FrameID]uint64{}
		r.Orderer = New(&core.Core{Shard: cluster.Control, Self: cluster.NodeID(i + 1), Host: h, Node: node{r}, Defs: new(feature.Set)}, r)
		log := must.Get(shardlog.Open(simfs.New(1), "log", shardlog.Options{}))
		r.Enter(core.Opening)
		r.Files = new(files.Set)
		r.Enter(core.Replaying)
		r.Raft = must.Get(raft.Open(raft.Config{Host: h, Log: log, Machine: r, Pacer: &raft.Pacer{Host: h}}))
		r.Enter(core.Running)
		r.Raft.Restart(r.ID(), raft.Members{Voters: []uint64{1 << core.NodeShift, 2 << core.NodeShift}})
		h.After(core.TickEvery, r.tick)
	}
	leader.Raft.Campaign()
	scheduler.Run(time.Second)
	return leader, follower
}

func (r *replica) tick() {
	r.Tick()
	r.Raft.Heartbeat()
	r.Host.After(core.TickEvery, r.tick)
}

func (r *replica) ID() uint64                              { return uint64(r.Self) << core.NodeShift }
func (r *replica) AgreedTime() int64                       { return 0 }
func (r *replica) AppliedBy(cluster.NodeID) uint64         { return r.peer.Applied }
func (r *replica) Checkpoint(*shardlog.State) func() error { return nil }
func (r *replica) Saved(shardlog.State)                    {}
func (r *replica) CanWait([]byte) bool                     { return false }
func (r *replica) Stalled() bool                           { return false }
func (r *replica) ShortOfCPU() bool                        { return false }

func (r *replica) SendRaft(_ uint64, m raft.Message) {
	if !r.peer.deaf {
		r.Host.After(time.Millisecond, func() { r.peer.Raft.Step(m) })
	}
}

func (r *replica) Apply(e raft.Entry) bool {
	var numbers []uint64
	must.Get(entry.EachFrame(e.Data, func(f *entry.Frame) error {
		if w := r.held[f.ID]; w != nil && r.indexOf[f.ID] == 0 {
			r.Logged(w, e.Index)
		}
		r.indexOf[f.ID], numbers = e.Index, append(numbers, f.ID.Number)
		return nil
	}))
	if r.Applied = e.Index; numbers != nil {
		r.entries = append(r.entries, numbers)
	}
	r.Advance()
	return true
}

type node struct{ r *replica }

func (node) Map() *cluster.Map                   { return new(cluster.Map) }
func (node) UndoneDefinitions() *feature.Set     { return nil }
func (node) RequestChange(cluster.ChangeRequest) {}

func (n node) Send(_ cluster.NodeID, _ cluster.ShardID, m message.Message) {
	in, leader := codec.NewReader(m.Append(nil)[1:]), n.r.peer
	n.r.pushes++
	leader.Receive(DecodePush(&in), 0, func(id wire.FrameID) (uint64, bool) {
		return leader.indexOf[id], leader.held[id] != nil || leader.indexOf[id] != 0
	})
}

var row = event.AppendRow(nil, 0, 1, new(event.Builder).Append(nil, event.NewHasher([]byte("secret")), event.Head{ID: "id"}))

func (r *replica) hold(number uint64) *Write {
	id := wire.FrameID{Coordinator: 1, Number: number}
	w := &Write{Frame: entry.Frame{ID: id, Delivered: true, Rows: row}, Count: 1, Arrived: r.Now()}
	r.held[id], r.indexOf[id] = w, 0
	r.Add(w)
	return w
}

func (r *replica) expectLog(t *testing.T, after time.Duration, want ...[]uint64) {
	t.Helper()
	if r.Run(after); !slices.EqualFunc(r.entries, want, slices.Equal) {
		t.Fatalf("the log has %v, want %v", r.entries, want)
	}
}

func TestALeaderGathersWritesIntoAnEntryAndAFollowerOffersNone(t *testing.T) {
	leader, follower := newPair(t)
	for number := range uint64(3) {
		leader.hold(number)
		follower.hold(number)
		leader.Run(gatherPerShard / 4)
	}
	follower.expectLog(t, 2*overdueAfter, []uint64{0, 1, 2})
	if _, unlogged := follower.Oldest(); unlogged || follower.Bytes()+follower.Rows()+follower.pushes != 0 {
		t.Errorf("the follower has %d rows of %d bytes, and pushed %d times", follower.Rows(), follower.Bytes(), follower.pushes)
	}
}

func TestABurstIsCutIntoEntries(t *testing.T) {
	leader, _ := newPair(t)
	each := entryBytes/(len(row)+frameRoom) + 1
	for number := range 3 * each {
		leader.hold(uint64(number))
	}
	if leader.Run(commitWithin); len(leader.entries) < 3 || leader.Rows() != 0 {
		t.Errorf("%d entries, and %d rows are left", len(leader.entries), leader.Rows())
	}
}

func TestAWriteWaitsForItsConfirmationButNotForGood(t *testing.T) {
	leader, _ := newPair(t)
	leader.hold(1).Delivered = false
	leader.expectLog(t, wire.ConfirmationWait(new(cluster.Map))-time.Millisecond)
	leader.expectLog(t, commitWithin, []uint64{1})
}

func TestNoOtherWriteWaitsForThatConfirmation(t *testing.T) {
	leader, _ := newPair(t)
	leader.hold(1).Delivered = false
	leader.hold(2)
	leader.expectLog(t, 2*commitWithin, []uint64{2}, []uint64{1})
}

func TestAFollowerOffersAWriteThatIsOverdue(t *testing.T) {
	_, follower := newPair(t)
	follower.hold(1)
	follower.expectLog(t, overdueAfter-time.Millisecond)
	follower.expectLog(t, 2*pushAgainAfter, []uint64{1})
}

func TestAFollowerThatIsBehindOffersNothing(t *testing.T) {
	leader, follower := newPair(t)
	leader.hold(1)
	follower.hold(1)
	leader.RunUntil(func() bool { return leader.entries != nil }, commitWithin)
	follower.deaf = true
	if follower.Run(3 * overdueAfter); follower.pushes > 0 {
		t.Errorf("it pushed %d times", follower.pushes)
	}
}

func TestAWriteThatCameAfterItsEntryIsLoggedAgain(t *testing.T) {
	leader, follower := newPair(t)
	leader.hold(1)
	follower.expectLog(t, commitWithin, []uint64{1})
	follower.hold(1)
	follower.expectLog(t, overdueAfter+commitWithin, []uint64{1}, []uint64{1})
}

func TestANewLeaderProposesWhatItHolds(t *testing.T) {
	_, follower := newPair(t)
	follower.hold(1)
	follower.Raft.TakeOver()
	follower.expectLog(t, commitWithin, []uint64{1})
}

func TestAWaitEndsWithTheWritesBeforeItOrExpires(t *testing.T) {
	_, follower := newPair(t)
	var ended []string
	wait := func(name string, urgent bool, expires time.Duration) {
		follower.WhenApplied(urgent, expires, func() { ended = append(ended, name) })
	}
	wait("at once", false, 0)
	follower.hold(1)
	wait("expired", false, follower.Now()+time.Millisecond)
	follower.Run(2 * core.TickEvery)
	wait("urgent", true, 0)
	follower.hold(2)
	wait("later", false, 0)
	if follower.Run(commitWithin); !slices.Equal(ended, []string{"at once", "urgent"}) {
		t.Errorf("these ended: %q", ended)
	}
}

func TestANewLeaderDoesNotProposeWhatItsLogHas(t *testing.T) {
	leader, follower := newPair(t)
	leader.hold(1)
	follower.hold(1)
	leader.deaf = true // so the entry reaches the follower, and isn't committed
	follower.expectLog(t, commitWithin)
	leader.deaf = false
	follower.Raft.TakeOver()
	follower.RunUntil(follower.Raft.Leading, commitWithin)
	follower.Tick()
	follower.expectLog(t, commitWithin, []uint64{1})
}

// A slowLoop has long rounds. What an entry costs in them is that each look at the clock takes a while.
type slowLoop struct {
	*simhost.Host
	spent time.Duration // in this turn
}

const slowRound = 100 * time.Millisecond

func (l *slowLoop) Now() time.Duration {
	l.spent += 200 * time.Microsecond
	return l.Host.Now() + l.spent
}

func (l *slowLoop) TurnEnds() time.Duration { return l.Host.Now() + slowRound/2 }

func (l *slowLoop) NewTask(_ int, run func()) host.Task { return &slowTask{loop: l, run: run} }

type slowTask struct {
	loop  *slowLoop
	run   func()
	woken bool
}

func (t *slowTask) Wake() {
	if !t.woken {
		t.woken = true
		t.loop.After(slowRound, func() {
			t.woken, t.loop.spent = false, 0
			t.run()
		})
	}
}

func TestALongRoundLogsMoreThanOneEntry(t *testing.T) {
	const entries = 60
	leader, _ := newPairOn(t, func(h *simhost.Host) host.Loop { return &slowLoop{Host: h} })
	for number := range entries * entryBytes / (len(row) + frameRoom) {
		leader.hold(uint64(number))
	}
	if leader.Run(entries * slowRound / 3); leader.Rows() != 0 {
		t.Errorf("%d entries are logged, and %d rows are left", len(leader.entries), leader.Rows())
	}
}
