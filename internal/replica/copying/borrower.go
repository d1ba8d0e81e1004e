package copying

import (
	"cmp"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/replica/membership"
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
	*core.Core
	open   *files.Set
	member membership.View
	owner  Owner

	from    cluster.NodeID // the lender, or zero while it rests
	asked   head           // for the latest loan
	askedAt time.Duration
	heardAt time.Duration // of the lender's last answer
	loans   uint64        // the number of the latest, which starts from the time

	gathered int64       // bytes, as far as it knows
	round    *round      // nil while it asks for a loan
	offered  *files.Copy // while the jobs of the round before are ending
	jobs     int         // that use its folder, of any round

	failed    []cluster.NodeID // the peers that it has given up since it last rested
	restsTo   time.Duration
	leaderHas uint64
	ledSince  time.Duration // when the first entries came
	hasFolder bool
	former    int64 // the bytes that the last whole round fetched, or zero
}

// NewBorrower takes what files.Set.Gathered has found.
func NewBorrower(c *core.Core, member membership.View, owner Owner, from cluster.NodeID, hasFolder bool) *Borrower {
	return &Borrower{
		Core: c, open: c.Files, member: member, owner: owner,
		from: from, hasFolder: hasFolder, heardAt: c.Host.Now(), loans: uint64(c.Host.Wall()) << 10,
	}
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
	return b.from, min(100*b.gathered/max(b.round.total, 1), 100)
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
	case now-b.heardAt > b.patience() && b.jobs == 0:
		b.giveUp()
	default:
		b.askAgain(now)
	}
}

func (b *Borrower) patience() time.Duration {
	return min(leastPatience+time.Duration(b.gathered/slowRate)*time.Second, mostPatience)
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
	b.leaveLender()
	b.chooseLender(b.Host.Now())
}

// stop leaves the replica to follow the log, and removes what has been gathered.
func (b *Borrower) stop() {
	b.leaveLender()
	b.failed, b.restsTo = nil, b.Host.Now()+restFor
	if b.hasFolder && b.jobs == 0 {
		b.run(b.open.RemoveCopy, func(err error) { b.hasFolder = err != nil })
	}
}

// Closed follows the closing of the files.
func (b *Borrower) Closed() {
	if b != nil {
		b.endRound()
	}
}

func (b *Borrower) refused(why reason) {
	if why == needless {
		b.stop()
	} else if b.round != nil || b.gathered == 0 && !b.hasFolder { // it may only be starting, so it is given up once that has gone on for as long as a silence would
		b.giveUp()
	}
}

// completed follows a round that has every file. Copying gains on the log faster than
// following it does, so a long round is followed by another, while those get shorter.
func (b *Borrower) completed(r *round) {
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
	default:
		b.Log.Info("copied a peer's files, and follows the log from there", "node", b.from, "bytes", r.total, "entry", state.Commit)
		b.leaveLender()
		b.owner.Install(r.files)
	}
}
