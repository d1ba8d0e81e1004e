package copying

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/platform/host"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/files"
	"example.com/velocity/internal/replica/membership"
	"example.com/velocity/internal/storage/vfs"
)

const (
	// A message that has had no answer is sent again after askAgainAfter. Once no peer lends, the next try waits for restFor.
	askAgainAfter = time.Second
	restFor       = 5 * time.Second
	answerWithin  = 200 * time.Millisecond
	// A silent lender is given up after leastPatience, and the time that what has been gathered from it would take at slowRate.
	leastPatience, mostPatience = 3 * time.Second, 10 * time.Minute
	slowRate                    = 400 << 20 // bytes a second
	// A replica that lacks fewer entries than this doesn't ask.
	leastLacking = 32
	// One with unlogged writes first follows the log, whose next entries should have them. Otherwise they would be logged twice.
	followsFor = 2 * time.Second
	// freshFor is how long a loan is used if a new one would do as well. The lender keeps its runs meanwhile.
	freshFor = 30 * time.Second
)

// A Borrower copies a peer's files for a replica that doesn't serve. Each opening of the files has a new one.
type Borrower struct {
	*core.Core
	member membership.View
	owner  Owner
	open   *files.Set

	from      cluster.NodeID   // zero while it rests
	failed    []cluster.NodeID // the peers that it has given up since it last rested
	asked     head             // for the latest loan
	askedAt   time.Duration
	heardAt   time.Duration // of the lender's last answer
	restsTo   time.Duration
	leaderHas uint64
	ledSince  time.Duration // when the first entries came
	loans     uint64        // the number of the latest, which starts from the time

	hasFolder bool
	gathered  int64       // bytes, as far as it knows
	round     *round      // nil while it asks for a loan
	offered   *files.Copy // while the jobs of the round before are ending
	former    int64       // the bytes that the last whole round lacked, or zero
	jobs      int         // that use the folder, of any round
}

// NewBorrower takes what files.Set.Gathered has found.
func NewBorrower(c *core.Core, member membership.View, owner Owner, from cluster.NodeID, hasFolder bool) *Borrower {
	return &Borrower{Core: c, member: member, owner: owner, open: c.Files, from: from, hasFolder: hasFolder, heardAt: c.Host.Now(), loans: uint64(c.Host.Wall()) << 10}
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
	return b.from, 100 * b.gathered / max(b.round.total, 1)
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
	case now-b.heardAt > min(leastPatience+time.Duration(b.gathered/slowRate)*time.Second, mostPatience) && b.jobs == 0:
		b.giveUp()
	case b.round != nil:
		b.round.wantAgain(now)
	case b.askedAt == 0 || now-b.askedAt > askAgainAfter:
		b.ask()
	}
}

// chooseLender prefers the leader, since that need not serve. It waits for one to be known, which has then checked this replica's history.
func (b *Borrower) chooseLender(now time.Duration) {
	leader := core.NodeOf(b.Raft.Leader())
	if now < b.restsTo || leader == 0 || leader == b.Self || !b.AllLogged() && now-b.ledSince < followsFor {
		return
	}
	for _, node := range append([]cluster.NodeID{leader}, b.member.Others()...) {
		if b.leaderHas >= b.Files.Log.Last()+leastLacking && !slices.Contains(b.failed, node) {
			b.from, b.heardAt, b.gathered, b.former = node, now, 0, 0
			b.renew()
			return
		}
	}
	if b.failed != nil {
		b.stop()
	}
}

// renew asks for a new loan.
func (b *Borrower) renew() {
	b.endRound()
	b.asked = head{}
	b.ask()
}

func (b *Borrower) ask() {
	if b.asked == (head{}) {
		b.loans++
		b.asked.number = b.loans
	}
	position := b.Raft.Position()
	b.askedAt = b.Host.Now()
	b.Send(b.from, ask{b.asked, position.Last, position.LastTerm})
}

func (b *Borrower) endRound() {
	b.offered = nil
	if b.round != nil {
		b.round.end()
		b.round = nil
	}
}

// giveUp turns to another peer.
func (b *Borrower) giveUp() {
	b.failed = append(b.failed, b.from)
	b.leaveLender()
	b.chooseLender(b.Host.Now())
}

func (b *Borrower) leaveLender() {
	if b.from != 0 && b.asked != (head{}) {
		b.Send(b.from, returned{b.asked})
	}
	b.endRound()
	b.from, b.asked = 0, head{}
}

// stop leaves the replica to follow the log, and removes what has been gathered.
func (b *Borrower) stop() {
	b.leaveLender()
	b.failed, b.restsTo = nil, b.Host.Now()+restFor
	if b.hasFolder && b.jobs == 0 {
		b.run(b.open.RemoveCopy, func(err error) { b.hasFolder = err != nil })
	}
}

func (b *Borrower) run(work func() error, done func(error)) {
	b.jobs++
	b.open.Jobs.Run(host.Stream, work, func(err error) {
		b.jobs--
		done(err)
		b.beginRoundIfDue()
	})
}

// Closed follows the closing of the files.
func (b *Borrower) Closed() {
	if b != nil {
		b.endRound()
	}
}

// Receive takes a peer's message, and passes over a borrower's.
func (b *Borrower) Receive(from cluster.NodeID, m Message) {
	if from != b.from {
		return
	}
	switch m := m.(type) {
	case offer:
		if m.head == b.asked && b.round == nil {
			b.heardAt, b.offered = b.Host.Now(), m.Copy
			b.beginRoundIfDue()
		}
	case chunk:
		if m.head == b.asked && b.round != nil {
			b.heardAt = b.Host.Now()
			b.round.take(m)
		}
	case refusal:
		if m.head == b.asked {
			b.refused(m.why)
		}
	}
}

func (b *Borrower) refused(why reason) {
	switch why {
	case outdated:
		b.heardAt = b.Host.Now()
		b.renew()
	case needless:
		b.stop()
	default: // it may only be starting, so it is given up once that has gone on for as long as a silence would
		if b.round != nil || b.gathered == 0 && !b.hasFolder {
			b.giveUp()
		}
	}
}

// completed follows a round that has every file. Copying gains on the log faster than following it does,
// so a long round is followed by another, while those get shorter.
func (b *Borrower) completed(r *round) {
	position, state := b.Raft.Position(), r.files.Log.State()
	lastTerm, _ := r.files.Log.Term(state.Commit)
	// The leader's log has every entry of its term, and all before.
	isLeaders := lastTerm == position.Term || state.Term == position.Term && b.from == core.NodeOf(position.Leader)
	gaining := b.former == 0 || r.lacked < b.former/2
	b.former = max(r.lacked, 1)
	switch {
	case b.member.Serving() || !r.files.Log.Extends(position.Last, position.LastTerm):
		b.stop()
	case !isLeaders:
		b.endRound()
		b.asked, b.askedAt = head{}, b.Host.Now() // it asks again in time
	case gaining && b.Host.Now()-r.began > freshFor:
		b.renew()
	default:
		b.Log.Info("copied a peer's files, and follows the log from there", "node", b.from, "bytes", r.total, "entry", state.Commit)
		b.Send(b.from, returned{b.asked})
		b.owner.Install(r.files)
	}
}

// failedAt follows an error in one of a round's files.
func (b *Borrower) failedAt(file int, err error) {
	b.Log.Warn("can't copy a peer's file", "node", b.from, "error", err)
	if errors.Is(err, vfs.ErrDamaged) {
		b.Send(b.from, complaint{b.asked, file})
		b.asked = head{} // the lender needs the loan for its own check
		b.giveUp()
	} else {
		b.stop()
	}
}
