package membership

import (
	"slices"
	"time"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/replica/core"
	"example.com/velocity/internal/replica/message"
	"example.com/velocity/internal/replica/raft"
	"example.com/velocity/internal/storage/trust"
)

// BeatEvery is how often a replica describes itself to its peers.
const BeatEvery = 100 * time.Millisecond

// logEnd is the last entry of a log. A later term, or the same and a higher index, is the more complete.
type logEnd struct{ term, index uint64 }

func endOf(p raft.Position) logEnd { return logEnd{p.LastTerm, p.Last} }

func (a logEnd) before(b logEnd) bool {
	return a.term < b.term || a.term == b.term && a.index < b.index
}

// A beat describes a replica to a peer, ten times a second. Liveness, clocks, stale ages, joins and resumes all rest on it.
type beat struct {
	id          uint64
	stamp, echo uint64 // the sender's monotonic time, and the latest that it has from the receiver
	wall        int64
	term        uint64

	applied, appliedTerm   uint64
	saved                  uint64
	end                    logEnd
	seat                   uint8
	reach                  uint8 // how many of the shard's other nodes answer it
	shed                   uint8 // as in a Condition
	known                  [cluster.MaxSeats]uint64
	proven                 proof
	reminders              []trust.Reminder
	mapVersion, tombstones uint64 // of its node's map
	recounted              uint64 // the tombstones that its counts have been amended for
	latestResume           uint64 // see history.go
	history                trust.History

	held                   bool // by its log, its disk has all that the seat has acknowledged, even if it has since taken a new Raft id
	handedOver             bool // its disk is that of the seat's former keeper, which still votes for the seat
	seated, serving, voter bool
	leading                bool // and able to: its disk works
	follows                bool // it knows who leads
	led                    bool // it has seen a working leader lately
	blank                  bool // it has never taken part in the shard, or knows that it has lost data
	damaged                bool // it has set a damaged log aside, or is about to
	releases               bool // the shard is whole without the receiver
	prompt                 bool // answer at once
	shortOfMemory          bool // its counters have no room for an import
	asksForReplica         bool // the shard can't resume until the receiver has a replica that answers
	accepted               bool // it has an operator's acceptance of risk
	unconfirmed            bool // it has restarted, and neither votes nor serves until its peers have answered
	unwitnessed            bool // its disk may be an older copy, as after a reboot
	unobserved             bool // its disk may be an older copy, and its observers may be about to answer
	missesObservers        bool // its disk may be an older copy, and it needs an observer's answer however long that takes
	timely                 bool // a majority agrees with its clock
	storesNothing          bool // as in a Condition
	givesNoValues          bool // likewise
	aside                  bool // that is because it has stepped aside, so it takes writes only while it finds itself needed
	slowDisk               bool // a write of its log has lately taken long
	keepsUp                bool // nothing of its own holds its log back. Release 0.6 neither sets nor reads it
	retiredFlag            bool // ignored. The last release always sets it, so its bit can't be used again

	needsReminders bool // not sent; see NeedsReminders
}

func (b *beat) flags() []*bool {
	return []*bool{
		&b.held, &b.seated, &b.serving, &b.voter, &b.leading, &b.follows, &b.led, &b.blank, &b.damaged, &b.releases, &b.prompt,
		&b.shortOfMemory, &b.asksForReplica, &b.handedOver, &b.accepted, &b.unconfirmed, &b.timely, &b.storesNothing, &b.unobserved,
		&b.slowDisk, &b.retiredFlag, &b.unwitnessed, &b.missesObservers, &b.givesNoValues, &b.aside, &b.keepsUp,
	}
}

func (b *beat) Append(dst []byte) []byte {
	var flags uint64
	for i, flag := range b.flags() {
		if *flag {
			flags |= 1 << i
		}
	}
	dst = message.Append(dst, message.BeatKind, flags, b.id, b.stamp, b.echo, uint64(b.wall), b.term, b.applied, b.appliedTerm,
		b.saved, b.end.term, b.end.index, uint64(b.seat), uint64(b.reach), uint64(b.shed), b.proven.stamp, b.proven.index,
		b.mapVersion, b.tombstones, b.recounted)
	dst = codec.AppendUvarints(dst, b.known[:]...)
	dst = AppendReminders(dst, b.reminders)
	return b.appendHistory(append(dst, unused))
}

// unused fills a field that has lost its meaning. The fields are positional, so the last release still expects it.
const unused = 0

func appendReminder(dst []byte, r trust.Reminder) []byte {
	dst = codec.AppendUvarints(dst, uint64(r.Shard), r.Holder, unused, r.Term, r.Index)
	dst = codec.AppendUvarints(dst, r.Known[:]...)
	return codec.AppendUvarints(dst, unused, unused, unused, r.Promise.ID, r.Promise.Term)
}

func readReminder(in *codec.Reader) (r trust.Reminder) {
	r.Shard, r.Holder, _, r.Term, r.Index = cluster.ShardID(in.Uvarint()), in.Uvarint(), in.Uvarint(), in.Uvarint(), in.Uvarint()
	r.Known = readIncarnations(in)
	_, _, _, r.Promise = in.Uvarint(), in.Uvarint(), in.Uvarint(), readPromise(in)
	return r
}

func decodeBeat(r *codec.Reader) *beat {
	flags := r.Uvarint()
	b := &beat{
		id: r.Uvarint(), stamp: r.Uvarint(), echo: r.Uvarint(), wall: int64(r.Uvarint()), term: message.ReadTerm(r),
		applied: r.Uvarint(), appliedTerm: r.Uvarint(), saved: r.Uvarint(), end: logEnd{r.Uvarint(), r.Uvarint()},
		seat: uint8(r.Uvarint()), reach: uint8(r.Uvarint()), shed: uint8(r.Uvarint()), proven: proof{r.Uvarint(), r.Uvarint()},
		mapVersion: r.Uvarint(), tombstones: r.Uvarint(), recounted: r.Uvarint(), known: readIncarnations(r),
	}
	for i, flag := range b.flags() {
		*flag = flags>>i&1 != 0
	}
	b.reminders = ReadReminders(r)
	r.Uvarint() // unused
	b.readHistory(r)
	if b.seat >= cluster.MaxSeats {
		r.Fail()
	}
	return b
}

// readPromise passes over the bare tag that a note of release 0.4 has in this place.
func readPromise(r *codec.Reader) trust.Promise {
	if p := (trust.Promise{ID: r.Uvarint(), Term: r.Uvarint()}); p.ID != trust.Tag(p.ID) {
		return p
	}
	return trust.Promise{}
}

func readIncarnations(r *codec.Reader) (known [cluster.MaxSeats]uint64) {
	for seat := range known {
		known[seat] = r.Uvarint()
	}
	return known
}

// beats sends this replica's beats.
type beats struct {
	*self
	peers     *peers
	elections *elections
	sentAt    time.Duration
}

// due reports whether it is time for the next beat, and if so takes it as sent.
func (b *beats) due() bool {
	now := b.Host.Now()
	if now-b.sentAt <= BeatEvery-core.TickEvery/2 {
		return false
	}
	b.sentAt = now
	return true
}

// describe returns this replica's beat, but for what differs between receivers.
func (b *beats) describe() beat {
	now, position, condition := b.Host.Now(), b.Raft.Position(), b.owner.Condition()
	keeps := func(s Seat) bool { return sameDisk(s.keeper(), b.id) }
	handedOver := func(s Seat) bool { return sameDisk(s.Former, b.id) && sameDisk(s.Voter, b.id) }
	seat := b.seat
	if seat == noSeat {
		seat = slices.IndexFunc(b.state.Seats, keeps)
	}
	if seat == noSeat {
		seat = slices.IndexFunc(b.state.Seats, handedOver)
	}
	saved := b.Saved
	if b.seat != noSeat { // its word then helps to acknowledge imports
		saved = b.InEffect()
	}
	return beat{
		id: b.id, stamp: b.peers.stampOrigin + uint64(now), wall: b.Host.Wall(), term: position.Term,
		applied: position.Applied, appliedTerm: position.AppliedTerm, saved: saved, end: endOf(position),
		seat: uint8(max(seat, 0)), reach: b.peers.reach(now), known: b.state.Known(),
		held: seat != noSeat && keeps(b.state.Seats[seat]), handedOver: seat != noSeat && handedOver(b.state.Seats[seat]),
		seated: b.seat != noSeat, serving: b.serving, voter: b.isVoter(),
		leading: position.Leader == b.id && b.elections.healthy(),
		follows: position.Leader != 0, led: b.elections.led(now),
		blank: position.Term == 0 || condition.LogSetAside || b.disk.State() == trust.Lost, damaged: condition.LogSetAside || condition.LogDamaged,
		shortOfMemory: condition.ShortOfMemory, shed: condition.Shed, accepted: b.acceptedWith != nil, unconfirmed: b.unconfirmed(),
		timely: b.elections.clock.trusted(now, b.Host.Wall()), storesNothing: condition.StoresNothing,
		unwitnessed: b.disk.MayBeOlder(), unobserved: b.disk.MayBeOlder() && b.owner.AwaitsObservers(), slowDisk: b.elections.diskIsSlow(),
		mapVersion: b.Node.Map().Version, tombstones: uint64(b.Node.Map().Erased.Count), recounted: uint64(b.Amended),

		missesObservers: b.disk.MayBeOlder() && len(b.owner.MissingObservers()) > 0,
		givesNoValues:   condition.GivesNoValues,
		aside:           condition.GivesNoValues && b.elections.lag.aside,
		keepsUp:         b.elections.keepsUp(condition),
	}
}

// announce sends a beat to every peer.
func (b *beats) announce(findUnplaced func(now time.Duration) []cluster.NodeID, canRelease func(cluster.NodeID) bool) {
	now, involved := b.Host.Now(), b.peers.involved()
	b.peers.list = slices.DeleteFunc(b.peers.list, func(p *peer) bool {
		return now-p.heardAt > forgetAfter && !slices.Contains(involved, p.node)
	})
	for _, node := range involved {
		b.peers.get(node)
	}
	own, unplaced := b.describe(), findUnplaced(now)
	for _, p := range b.peers.list {
		own.prompt = b.peers.awaitsAnswer(p, now)
		own.asksForReplica = slices.Contains(unplaced, p.node)
		if own.releases = !slices.Contains(involved, p.node) && canRelease(p.node); own.releases && p.mapVersion <= own.mapVersion {
			b.disk.Compare(p.history)
		}
		b.send(own, p)
	}
}

// askForProofs has every peer answer at once. That saves waiting for the next two beats, which adds up in an export of many
// shards.
func (b *beats) askForProofs() {
	own := b.describe()
	own.prompt = true
	for _, p := range b.peers.list {
		b.send(own, p)
	}
}

// send sends a peer a beat. Unless both serve, the frame begins with reminders from all of this node's logs, and not only this
// shard's. So the peer learns whatever is known against its folder no later than it can count on this replica.
func (b *beats) send(own beat, to *peer) {
	own.echo, own.proven = to.stamp, to.proof
	now := b.Host.Now()
	own.reminders = b.peers.remindersFor(to.node)
	own.needsReminders = !b.peers.servesInMajority(now) || !to.serving && now-to.heardAt < aliveFor
	if own.latestResume = b.History().Latest(); own.latestResume != to.latestResume {
		own.history = b.History()
	}
	b.Send(to.node, &own)
}
