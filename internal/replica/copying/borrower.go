package copying

import (
	"cmp"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/storage/space"
)

const (
	// Once no peer lends, the next try waits for restFor.
	restFor      = 5 * time.Second
	answerWithin = 200 * time.Millisecond
	// A silent lender is given up after leastPatience, and the time that what has been gathered from it would take at slowRate.
	leastPatience, mostPatience = 3 * time.Second, 10 * time.Minute
	slowRate                    = 400 << 20 // bytes a second
	// A replica that lacks fewer entries than this doesn't ask.
	leastLacking = 32
	// One with unlogged writes first follows the log, whose next entries should have them. Otherwise they would be logged twice.
	followsFor = 2 * time.Second
)

// A Borrower copies a peer's files for a replica that doesn't serve. Each opening of the files has a new one.
type Borrower struct {
	source // the lender
	helper helper
	member membership.View
	owner  Owner

	failed    []cluster.NodeID // the peers that it has given up since it last rested
	restsTo   time.Duration
	leaderHas uint64
	ledSince  time.Duration // when the first entries came
	hasFolder bool
	former    int64 // the bytes that the last whole round fetched, or zero
}

// NewBorrower takes what files.Set.Gathered has found.
func NewBorrower(c *core.Core, member membership.View, owner Owner, from cluster.NodeID, hasFolder bool) *Borrower {
	b := &Borrower{member: member, owner: owner, hasFolder: hasFolder}
	b.init(c, b)
	b.helper.init(c, &b.helper)
	b.from, b.helper.lender, b.helper.peers = from, &b.source, b.possibleHelpers
	return b
}

// Copying reports that a copy is under way, so that the leader's entries would be of no use. An empty log first awaits the peer's answer.
func (b *Borrower) Copying() bool {
	return b.from != 0 && (b.round != nil || b.offered != nil || b.gathered > 0 || b.Host.Now()-b.heardAt < answerWithin && b.Files.Log.Last() == 0)
}

// LeaderHas takes an entry that the leader's log has.
func (b *Borrower) LeaderHas(index uint64) {
	b.leaderHas, b.ledSince = index, cmp.Or(b.ledSince, b.Host.Now())
	if b.from == 0 && b.HasCounters() && !b.member.Serving() {
		b.chooseLender(b.Host.Now())
	}
}

// HasFiles reports that some of a peer's may be on the disk. It may be called on nil, as may Progress and Closed.
func (b *Borrower) HasFiles() bool { return b != nil && b.hasFolder }

// Progress returns whose files are being copied, or zero, and how much of them it has.
func (b *Borrower) Progress() (from cluster.NodeID, percent int64) {
	if b == nil || b.round == nil {
		return 0, 0
	}
	return b.from, min(100*(b.gathered+b.helped())/max(b.round.total, 1), 100)
}

// Tick does whatever is due.
func (b *Borrower) Tick() {
	now := b.Host.Now()
	switch {
	case !b.HasCounters():
	case b.member.Serving():
		b.stop()
	case b.from == 0:
		b.chooseLender(now)
	case b.round != nil && b.round.isComplete():
		b.heardAt = now
		b.helper.tick(now)
		b.completed(b.round)
	case now-b.heardAt > b.patience() && b.jobs == 0:
		b.giveUp()
	default:
		b.askAgain(now)
		b.helper.tick(now)
	}
}

func (b *Borrower) patience() time.Duration {
	return min(leastPatience+time.Duration((b.gathered+b.helped())/slowRate)*time.Second, mostPatience)
}

// chooseLender prefers the leader, since that need not serve. It waits for one to be known, which has then checked this replica's history.
func (b *Borrower) chooseLender(now time.Duration) {
	leader := core.NodeOf(b.Raft.Leader())
	if now < b.restsTo || leader == 0 || leader == b.Self || !b.AllLogged() && now-b.ledSince < followsFor {
		return
	}
	for _, node := range append([]cluster.NodeID{leader}, b.member.Others()...) {
		if b.leaderHas >= b.Files.Log.Last()+leastLacking && !slices.Contains(b.failed, node) {
			b.gathered, b.former = 0, 0
			b.turnTo(node)
			return
		}
	}
	if b.failed != nil {
		b.stop()
	}
}

// giveUp turns to another peer.
func (b *Borrower) giveUp() {
	b.failed = append(b.failed, b.from)
	b.leave()
	b.chooseLender(b.Host.Now())
}

// stop leaves the replica to follow the log, and removes what has been gathered.
func (b *Borrower) stop() {
	b.leave()
	b.failed, b.restsTo = nil, b.Host.Now()+restFor
	if b.hasFolder && b.jobs+b.helper.jobs == 0 {
		b.run(b.open.RemoveCopy, func(err error) { b.hasFolder = err != nil })
	}
}

func (b *Borrower) leave() {
	b.leaveLender()
	b.helper.forget()
}

// Closed follows the closing of the files.
func (b *Borrower) Closed() {
	if b != nil {
		b.endRound()
		b.helper.endRound()
	}
}

// Receive takes a peer's message, and passes over a borrower's.
func (b *Borrower) Receive(from cluster.NodeID, m Message) {
	b.receive(from, m)
	b.helper.receive(from, m)
}

// possibleHelpers returns the other peers that serve.
func (b *Borrower) possibleHelpers() []cluster.NodeID {
	return slices.DeleteFunc(slices.Collect(b.member.ServingPeers()), func(node cluster.NodeID) bool {
		return node == b.from || slices.Contains(b.failed, node)
	})
}

// plan takes the newest segment first.
func (b *Borrower) plan(c *files.Copy) (order []int) {
	c.Dir, b.hasFolder = b.open.CopyDir(b.from), true
	for i := range c.Len() {
		order = append(order, i)
	}
	slices.Reverse(order[:c.Log.Segments()])
	return order
}

func (b *Borrower) started(r *round) bool {
	if !b.open.Space.Fits(r.lacked-r.helpers, space.Floor) {
		b.stop()
		return false
	}
	b.helper.tick(b.Host.Now())
	return true
}

// helped returns the bytes that the helper has gathered.
func (b *Borrower) helped() int64 {
	if b.helper.reach == 0 {
		return 0
	}
	return b.helper.gathered
}

func (b *Borrower) spares(r *round, file int) bool {
	return file < r.segments && b.helper.covers(r.files.Log.Span(file))
}

func (b *Borrower) refused(why reason) {
	if why == needless {
		b.stop()
	} else if b.round != nil || b.gathered == 0 && !b.hasFolder { // it may only be starting, so it is given up once that has gone on for as long as a silence would
		b.giveUp()
	}
}

func (b *Borrower) failedFile(damage bool) {
	if damage {
		b.giveUp()
	} else {
		b.stop()
	}
}

// completed is called again at each tick, for as long as it leaves the round as it is. Copying gains on the log faster than
// following it does, so a long round is followed by another, while those get shorter.
func (b *Borrower) completed(r *round) {
	from, to := r.unfinishedFiles()
	helped := from < to
	if helped && b.helper.from != 0 {
		return
	}
	position, state := b.Raft.Position(), r.files.Log.State()
	lastTerm, _ := r.files.Log.Term(state.Commit)
	// The leader's log has every entry of its term, and all before.
	isLeaders := lastTerm == position.Term || state.Term == position.Term && b.from == core.NodeOf(position.Leader)
	fetched := b.gathered - (r.total - r.lacked)
	gaining := b.former == 0 || fetched < b.former/2
	b.former = max(fetched, 1)
	switch {
	case b.member.Serving() || !r.files.Log.Extends(position.Last, position.LastTerm):
		b.stop()
	case !isLeaders:
		b.renewSoon()
	case gaining && b.Host.Now()-r.began > freshFor:
		b.renew()
	case !helped || b.takeHelp(r, from, to):
		b.Log.Info("copied a peer's files, and follows the log from there", "node", b.from, "bytes", r.total, "from_another", b.helped(), "entry", state.Commit)
		b.leave()
		b.owner.Install(r.files)
	}
}

// takeHelp puts the helper's files in the place of those that a round was spared. If they don't go with that loan, it asks for another.
func (b *Borrower) takeHelp(r *round, from, to int) (taken bool) {
	switch h := &b.helper; {
	case !b.spares(r, from) || !b.spares(r, to-1): // the helper has failed since
	case h.mayBeOutdated(r.files) && slices.Contains(b.possibleHelpers(), h.peer) && b.Host.Now() >= h.restsTo: // one that has just refused may do so for good
		h.turnTo(h.peer)
	case h.isAheadOf(r.files) && r.began <= h.latest.began:
	case h.isAheadOf(r.files) && r.began-h.heardAt < b.patience(): // an amendment takes a while
		b.renewSoon()
		return false
	case !h.mayBeOutdated(r.files) && !h.isAheadOf(r.files) && h.splice(r.files, from, to):
		return true
	default:
		h.forget()
		h.done = true
	}
	b.renew()
	return false
}
